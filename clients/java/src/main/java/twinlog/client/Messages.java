package twinlog.client;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import twinlog.v1.LogOuterClass.AccountChange;
import twinlog.v1.LogOuterClass.AccountState;
import twinlog.v1.LogOuterClass.AppendRequest;
import twinlog.v1.LogOuterClass.BalanceChange;
import twinlog.v1.LogOuterClass.Credit;
import twinlog.v1.LogOuterClass.GetRequest;
import twinlog.v1.LogOuterClass.KeyResult;
import twinlog.v1.LogOuterClass.NewHold;
import twinlog.v1.LogOuterClass.NewRecord;
import twinlog.v1.LogOuterClass.Payer;
import twinlog.v1.LogOuterClass.Transfer;

/** Builds the usual messages from text keys. Use {@code toBuilder()} for further fields. */
public final class Messages {
  private Messages() {}

  /** Returns {@code text} as UTF-8. An unpaired surrogate is an error, because its replacement would merge keys. */
  public static ByteString encodeText(String text) {
    for (int index = 0; index < text.length(); index += Character.charCount(text.codePointAt(index))) {
      if (Character.getType(text.codePointAt(index)) == Character.SURROGATE) {
        throw new IllegalArgumentException("text has an unpaired surrogate at index " + index);
      }
    }
    return ByteString.copyFromUtf8(text);
  }

  /** Returns a record that sets the value of {@code key}. */
  public static NewRecord createPut(String key, ByteString value) {
    return NewRecord.newBuilder().setKey(encodeText(key)).setValue(value).build();
  }

  /** Returns a record that deletes {@code key}. */
  public static NewRecord createDelete(String key) {
    return NewRecord.newBuilder().setKey(encodeText(key)).setTombstone(true).build();
  }

  /** Returns a record that adds {@code delta} to a balance, unless the result is below {@code minimum}. */
  public static NewRecord createBalanceChange(String key, long delta, long minimum) {
    BalanceChange.Builder change = BalanceChange.newBuilder().setDelta(delta).setMinimum(minimum);
    return NewRecord.newBuilder().setKey(encodeText(key)).setAdd(change).build();
  }

  /** Returns a record that opens an account in a ledger. No debit may leave less than {@code minimum}. */
  public static NewRecord createAccountOpening(String key, long minimum) {
    return createAccountChange(key, AccountChange.newBuilder().setCreate(true).setMinimum(minimum));
  }

  /** Returns a record that freezes, closes or reopens an account. */
  public static NewRecord createStateChange(String key, AccountState state) {
    return createAccountChange(key, AccountChange.newBuilder().setState(state));
  }

  /** Returns a record that sets the minimum of an account. */
  public static NewRecord createMinimumChange(String key, long minimum) {
    return createAccountChange(key, AccountChange.newBuilder().setMinimum(minimum));
  }

  /** Returns an append that has one outcome for {@code idempotencyKey}, however often it is sent. */
  public static AppendRequest createAppend(String idempotencyKey, NewRecord... records) {
    return startAppend(idempotencyKey).addAllRecords(List.of(records)).build();
  }

  /** Returns a request for the latest record of each of {@code keys}, which are in one group. */
  public static GetRequest createGet(String... keys) {
    GetRequest.Builder request = GetRequest.newBuilder();
    for (String key : keys) {
      request.addKeys(encodeText(key));
    }
    return request.build();
  }

  /** Returns the balance of a key, or 0 if it is absent. Any other value is a {@link NumberFormatException}. */
  public static long parseBalance(KeyResult result) {
    return result.hasRecord() ? Long.parseLong(result.getRecord().getValue().toString(US_ASCII)) : 0;
  }

  /** Returns a payer whose balance must not fall below its account's minimum, or without one below 0. */
  public static Payer createPayer(String key) {
    return Payer.newBuilder().setKey(encodeText(key)).build();
  }

  /** Returns a payer without a minimum balance, through which money enters the ledger. */
  public static Payer createExternalPayer(String key) {
    return createPayer(key).toBuilder().setMinimum(Long.MIN_VALUE).build();
  }

  /** Returns a credit of {@code amount} to the account {@code key}. */
  public static Credit createCredit(String key, long amount) {
    return Credit.newBuilder().setKey(encodeText(key)).setAmount(requirePositive("amount", amount)).build();
  }

  /** Returns an append that debits {@code payer}, and pays each of {@code credits} exactly once. */
  public static AppendRequest createTransfer(String idempotencyKey, Payer payer, Credit... credits) {
    Transfer.Builder transfer = Transfer.newBuilder().setPayer(payer).addAllCredits(List.of(credits));
    return startAppend(idempotencyKey).setTransfer(transfer).build();
  }

  /** Returns an append that reserves {@code amount} in the payer's group, and returns it after {@code timeout}. */
  public static AppendRequest createHold(
      String idempotencyKey, Payer payer, String holdId, long amount, Duration timeout) {
    NewHold.Builder hold = NewHold.newBuilder().setId(encodeText(holdId));
    hold.setAmount(requirePositive("amount", amount)).setTimeoutMs(convertTimeout(timeout));
    return startAppend(idempotencyKey).setTransfer(Transfer.newBuilder().setPayer(payer).setNewHold(hold)).build();
  }

  /** Returns an append that closes a hold, pays {@code credits} from it, and returns the rest to its payer. */
  public static AppendRequest createCapture(String idempotencyKey, int group, String holdId, Credit... credits) {
    Transfer.Builder transfer = Transfer.newBuilder().setHoldId(encodeText(holdId)).addAllCredits(List.of(credits));
    return startAppend(idempotencyKey).setGroup(group).setTransfer(transfer).build();
  }

  /** Returns an append that closes a hold, and returns its amount to its payer. */
  public static AppendRequest createVoid(String idempotencyKey, int group, String holdId) {
    return createCapture(idempotencyKey, group, holdId);
  }

  /** Returns {@code capture}, which may then exceed its hold by a debit of the hold's account. */
  public static AppendRequest allowTopUp(AppendRequest capture) {
    return capture.toBuilder().setTransfer(capture.getTransfer().toBuilder().setTopUp(true)).build();
  }

  static long convertTimeout(Duration timeout) {
    return requirePositive("timeout in milliseconds", timeout.toMillis());
  }

  static long requirePositive(String name, long value) {
    if (value <= 0) {
      throw new IllegalArgumentException(name + " is " + value + ", expected at least 1");
    }
    return value;
  }

  private static NewRecord createAccountChange(String key, AccountChange.Builder change) {
    return NewRecord.newBuilder().setKey(encodeText(key)).setAccount(change).build();
  }

  private static AppendRequest.Builder startAppend(String idempotencyKey) {
    // In the message, an empty key means none, so a repeat would apply again.
    if (idempotencyKey.isEmpty()) {
      throw new IllegalArgumentException("idempotencyKey is empty");
    }
    return AppendRequest.newBuilder().setIdempotencyKey(encodeText(idempotencyKey));
  }
}
