package twinlog.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static twinlog.client.Messages.createAppend;
import static twinlog.client.Messages.createBalanceChange;
import static twinlog.client.Messages.createCapture;
import static twinlog.client.Messages.createCredit;
import static twinlog.client.Messages.createExternalPayer;
import static twinlog.client.Messages.createHold;
import static twinlog.client.Messages.createPayer;
import static twinlog.client.Messages.createTransfer;
import static twinlog.client.Messages.createVoid;
import static twinlog.client.Messages.encodeText;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import twinlog.v1.LogOuterClass.AppendRequest;
import twinlog.v1.LogOuterClass.CreditState;
import twinlog.v1.LogOuterClass.ErrorCode;
import twinlog.v1.LogOuterClass.FailedBalance;
import twinlog.v1.LogOuterClass.HistoryRequest;
import twinlog.v1.LogOuterClass.Hold;

class TransferTest extends ClusterFixture {
  private void applyCredit(AppendRequest request) {
    AppendRequest waitingRequest = request.toBuilder().setCreditWaitMs(50_000).build();
    assertEquals(List.of(CreditState.CREDIT_STATE_APPLIED), client.append(waitingRequest).join().getCreditStatesList());
  }

  @Test
  void overdraftNamesPayerOrRecord() {
    var refund = createTransfer("refund", createPayer("r/shop"), createCredit("r/alice", 1));
    assertEquals(FailedBalance.FAILED_BALANCE_PAYER, getRefusal(client.append(refund)).getError().getFailedBalance());
    var debit = createAppend("debit", createBalanceChange("r/shop", -1, 0));
    assertEquals(FailedBalance.FAILED_BALANCE_RECORD, getRefusal(client.append(debit)).getError().getFailedBalance());
  }

  @Test
  void transfersAndHoldsConserveMoney() {
    int group = client.findGroup("t/alice");
    assertNotEquals(group, client.findGroup("t/shop"));
    applyCredit(createTransfer("deposit", createExternalPayer("t/bank"), createCredit("t/alice", 100)));
    for (String holdId : List.of("h/captured", "h/voided", "h/open")) {
      client.append(createHold(holdId, createPayer("t/alice"), holdId, 30, Duration.ofHours(1))).join();
    }
    applyCredit(createCapture("capture", group, "h/captured", createCredit("t/shop", 25)));
    client.append(createVoid("void", group, "h/voided")).join();
    TwinlogException error = getRefusal(client.append(createVoid("second void", group, "h/voided")));
    assertEquals(ErrorCode.ERROR_CODE_HOLD_NOT_OPEN, error.getCode());
    assertEquals(List.of(45L, 25L), List.of(getBalance("t/alice"), getBalance("t/shop")));
    var history = client.getHistory(HistoryRequest.newBuilder().setKey(encodeText("t/alice")).build()).join();
    var amounts = history.getChangesList().stream().map(change -> change.getRecord().getDelta()).toList();
    assertEquals(List.of(30L, 5L, -30L, -30L, -30L, 100L), amounts);
    assertThrows(IllegalArgumentException.class, () -> createCredit("t/shop", -1));

    List<Hold> holds = client.listHolds(group, encodeText("h/")).join();
    assertEquals(List.of(encodeText("h/open")), holds.stream().map(Hold::getId).toList());
    Snapshot snapshot = client.readSnapshot(encodeText("t/")).join();
    assertEquals(client.getGroupCount(), snapshot.getGroupsCount());
    assertEquals(holds, snapshot.getGroups(group).getHoldsList());
    TrialBalance sums = snapshot.getTrialBalance();
    assertEquals(List.of("-30", "30", "0"), List.of(sums.getBalanceSum(), sums.getHeldSum(), sums.getTotal()));
    var pendingCredits = client.listPendingCredits(group).join();
    assertEquals(List.of(), pendingCredits.getRecordsList());
    assertNotEquals(0, pendingCredits.getEndOffset());
  }
}
