package twinlog.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static twinlog.client.Messages.allowTopUp;
import static twinlog.client.Messages.createAccountOpening;
import static twinlog.client.Messages.createAppend;
import static twinlog.client.Messages.createCapture;
import static twinlog.client.Messages.createCredit;
import static twinlog.client.Messages.createExternalPayer;
import static twinlog.client.Messages.createGet;
import static twinlog.client.Messages.createHold;
import static twinlog.client.Messages.createMinimumChange;
import static twinlog.client.Messages.createPayer;
import static twinlog.client.Messages.createStateChange;
import static twinlog.client.Messages.createTransfer;
import static twinlog.client.Messages.encodeText;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import twinlog.v1.LogOuterClass.AccountState;
import twinlog.v1.LogOuterClass.BalancesRequest;
import twinlog.v1.LogOuterClass.ErrorCode;
import twinlog.v1.LogOuterClass.HistoryRequest;
import twinlog.v1.LogOuterClass.ReadRequest;
import twinlog.v1.LogOuterClass.StatementRequest;

class LedgerTest extends ClusterFixture {
  @Test
  void paymentsFollowTheRulesAndHaveOneEventEach() {
    int group = client.findGroup("eur/alice");
    client.declareLedger(encodeText("eur/")).join();
    assertEquals(List.of(Ledger.newBuilder().setPrefix(encodeText("eur/")).build()), client.listLedgers().join());
    client.append(createAppend("open/shop", createAccountOpening("eur/shop", 0))).join();
    client.append(createAppend("open/alice", createAccountOpening("eur/alice", 0))).join();
    client.append(createAppend("limit/alice", createMinimumChange("eur/alice", -100))).join();
    client.append(createHold("authorize", createPayer("eur/alice"), "h", 50, Duration.ofHours(1))).join();
    assertEquals(50, client.get(createGet("eur/alice")).join().getResults(0).getRecord().getAccount().getHeld());
    var capture = allowTopUp(createCapture("capture", group, "h", createCredit("eur/shop", 57)));
    client.append(capture.toBuilder().setCreditWaitMs(50_000).build()).join();
    client.append(createAppend("freeze", createStateChange("eur/alice", AccountState.ACCOUNT_STATE_FROZEN))).join();
    var payment = createTransfer("blocked", createPayer("eur/alice"), createCredit("eur/shop", 1));
    assertEquals(ErrorCode.ERROR_CODE_ACCOUNT_BLOCKED, getRefusal(client.append(payment)).getCode());

    var outcome = client.getOutcome(group, encodeText("blocked")).join();
    assertEquals(ErrorCode.ERROR_CODE_ACCOUNT_BLOCKED, outcome.getDecline());
    var records = client.read(ReadRequest.newBuilder().setGroup(group).build()).join().getRecordsList();
    var amounts = records.stream().filter(record -> record.hasPayment()).map(record -> record.getPayment().getAmount());
    assertEquals(List.of(0L, 57L, 1L), amounts.toList());
    var history = client.getHistory(HistoryRequest.newBuilder().setKey(encodeText("eur/shop")).build()).join();
    assertEquals(encodeText("eur/alice"), history.getChanges(0).getRecord().getDebit().getPayer());
    client.removeLedger(encodeText("eur/")).join();
    assertEquals(List.of(), client.listLedgers().join());
  }

  @Test
  void closeAndStatementAgree() throws InterruptedException {
    client.append(createTransfer("close/1", createExternalPayer("chf/bank"), createCredit("chf/bob", 5))).join();
    // The leaders' estimates of the time differ from this clock by less than the delay.
    Thread.sleep(100);
    long midnight = System.currentTimeMillis();
    Thread.sleep(100);
    var refund = createTransfer("close/2", createExternalPayer("chf/bob"), createCredit("chf/bank", 5));
    client.append(refund.toBuilder().setCreditWaitMs(50_000).build()).join();

    var request = BalancesRequest.newBuilder().setTime(midnight).addPrefixes(encodeText("chf/"));
    var close = client.readBalances(request.build()).join();
    var amounts = close.getAccountsList().stream().map(account -> account.getBalance() + account.getInTransit());
    assertEquals(List.of(-5L, 5L), amounts.sorted().toList());
    assertEquals("0", close.getTotals(0).getTotal());
    var selection = StatementRequest.newBuilder().setKey(encodeText("chf/bank")).setFromTime(midnight);
    var statement = client.readStatement(selection.build()).join();
    assertEquals(List.of(-5L, 0L), List.of(statement.getOpeningBalance(), statement.getClosingBalance()));
    assertEquals(List.of(encodeText("chf/bob")), statement.getLines(0).getCounterpartiesList());
    var refusal = getRefusal(client.readBalances(request.setTime(2 * midnight).build()));
    assertEquals(ErrorCode.ERROR_CODE_INVALID_ARGUMENT, refusal.getCode());
  }
}
