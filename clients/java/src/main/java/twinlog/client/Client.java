package twinlog.client;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import twinlog.client.Binding.Command;
import twinlog.client.Binding.Completion;
import twinlog.client.Binding.ListHolds;
import twinlog.v1.LogOuterClass.AppendReply;
import twinlog.v1.LogOuterClass.AppendRequest;
import twinlog.v1.LogOuterClass.BalancesReply;
import twinlog.v1.LogOuterClass.BalancesRequest;
import twinlog.v1.LogOuterClass.Call;
import twinlog.v1.LogOuterClass.CallReply;
import twinlog.v1.LogOuterClass.CommitCursorReply;
import twinlog.v1.LogOuterClass.CommitCursorRequest;
import twinlog.v1.LogOuterClass.ConsumeRequest;
import twinlog.v1.LogOuterClass.DeleteCursorReply;
import twinlog.v1.LogOuterClass.DeleteCursorRequest;
import twinlog.v1.LogOuterClass.GetReply;
import twinlog.v1.LogOuterClass.GetRequest;
import twinlog.v1.LogOuterClass.GroupPosition;
import twinlog.v1.LogOuterClass.HistoryReply;
import twinlog.v1.LogOuterClass.HistoryRequest;
import twinlog.v1.LogOuterClass.Hold;
import twinlog.v1.LogOuterClass.ListCreditsReply;
import twinlog.v1.LogOuterClass.ListCursorsReply;
import twinlog.v1.LogOuterClass.ListCursorsRequest;
import twinlog.v1.LogOuterClass.ReadReply;
import twinlog.v1.LogOuterClass.ReadRequest;
import twinlog.v1.LogOuterClass.RequestOutcome;
import twinlog.v1.LogOuterClass.ScanReply;
import twinlog.v1.LogOuterClass.ScanRequest;
import twinlog.v1.LogOuterClass.StatementReply;
import twinlog.v1.LogOuterClass.StatementRequest;
import twinlog.v1.LogOuterClass.SubscribeRequest;
import twinlog.v1.LogOuterClass.TrimReply;
import twinlog.v1.LogOuterClass.TrimRequest;

/**
 * A client of one cluster, which any number of threads can share. It sends each call to its group's leader, and retries
 * through failovers. A failed call's future has a {@link TwinlogException}. Cancelling it does not cancel the call.
 */
public final class Client implements AutoCloseable {
  private final Connection connection;
  /** Has the timeout of this instance, if that differs from the connection's. */
  private final Command commandTemplate;

  private Client(Connection connection, Command commandTemplate) {
    this.connection = connection;
    this.commandTemplate = commandTemplate;
  }

  /** Connects with the default options. */
  public static Client connect(List<String> endpoints) {
    return connect(endpoints, new ClientOptions());
  }

  /** Fetches the cluster metadata from the first of {@code endpoints} (HOST:PORT) that answers. This blocks. */
  public static Client connect(List<String> endpoints, ClientOptions options) {
    return new Client(options.openConnection(endpoints), Command.getDefaultInstance());
  }

  /** Returns a view of this client whose calls have {@code timeout}. */
  public Client withTimeout(Duration timeout) {
    return new Client(connection, Command.newBuilder().setTimeoutMs(Messages.convertTimeout(timeout)).build());
  }

  /** Atomically appends records or a transfer to one group. The future completes when they are durable. */
  public CompletableFuture<AppendReply> append(AppendRequest request) {
    return submitCall(Call.newBuilder().setAppend(request), CallReply::getAppend);
  }

  /** Returns the latest record of each key, or hold, of one group at one point in time. */
  public CompletableFuture<GetReply> get(GetRequest request) {
    return submitCall(Call.newBuilder().setGet(request), CallReply::getGet);
  }

  /** Returns records from an offset. */
  public CompletableFuture<ReadReply> read(ReadRequest request) {
    return submitCall(Call.newBuilder().setRead(request), CallReply::getRead);
  }

  /** Returns one page of the latest record of every key of a group. Its {@code next_cursor} selects the next page. */
  public CompletableFuture<ScanReply> scan(ScanRequest request) {
    return submitCall(Call.newBuilder().setScan(request), CallReply::getScan);
  }

  /** Returns one page of the changes of a key, newest first. Its {@code next_cursor} selects the next page. */
  public CompletableFuture<HistoryReply> getHistory(HistoryRequest request) {
    return submitCall(Call.newBuilder().setHistory(request), CallReply::getHistory);
  }

  /** Drops the history of a group before an offset. With TLS, this needs the role {@code operator}. */
  public CompletableFuture<TrimReply> trim(TrimRequest request) {
    return submitCall(Call.newBuilder().setTrim(request), CallReply::getTrim);
  }

  /** Follows the committed records of a group from an offset. */
  public Subscription subscribe(SubscribeRequest request) {
    return new Subscription(connection, request);
  }

  /** Follows the committed records of many groups. */
  public RecordConsumer consume(ConsumeRequest request) {
    return new RecordConsumer(connection, request);
  }

  /** Moves the plain cursor {@code name} forward to {@code positions}. After NotApplied, no group has moved. */
  public CompletableFuture<Void> commitPositions(String name, Iterable<GroupPosition> positions) {
    ConsumeRequest.Builder command = ConsumeRequest.newBuilder().setCursor(name).addAllPositions(positions);
    return connection.submitCommand(commandTemplate.toBuilder().setCommitPositions(command), completion -> null);
  }

  /** Creates or moves a cursor of one group. With TLS, a holding one needs the role {@code operator}. */
  public CompletableFuture<CommitCursorReply> commitCursor(CommitCursorRequest request) {
    return submitCall(Call.newBuilder().setCommitCursor(request), CallReply::getCommitCursor);
  }

  /** Returns the cursors of a group, and its offsets. */
  public CompletableFuture<ListCursorsReply> listCursors(ListCursorsRequest request) {
    return submitCall(Call.newBuilder().setListCursors(request), CallReply::getListCursors);
  }

  /** Deletes a cursor of one group. */
  public CompletableFuture<DeleteCursorReply> deleteCursor(DeleteCursorRequest request) {
    return submitCall(Call.newBuilder().setDeleteCursor(request), CallReply::getDeleteCursor);
  }

  /**
   * Returns the keys of all groups that start with {@code keyPrefix}, and their holds and credits in transit, at one
   * logical time. With TLS, this needs the role {@code operator}.
   */
  public CompletableFuture<Snapshot> readSnapshot(ByteString keyPrefix) {
    return connection.submitCommand(commandTemplate.toBuilder().setReadSnapshot(keyPrefix), Completion::getSnapshot);
  }

  /** Returns the accounts and their totals just before a past time. The timeout applies to each of its calls. */
  public CompletableFuture<BalancesReply> readBalances(BalancesRequest request) {
    return connection.submitCommand(commandTemplate.toBuilder().setReadBalances(request), Completion::getBalances);
  }

  /** Returns the changes of an account between two times, oldest first, with its opening and closing balances. */
  public CompletableFuture<StatementReply> readStatement(StatementRequest request) {
    return connection.submitCommand(commandTemplate.toBuilder().setReadStatement(request), Completion::getStatement);
  }

  /**
   * Lets only transfers within {@code prefix} change its keys, in every group. Repeat it after an error. With TLS, this
   * needs the role {@code operator}.
   */
  public CompletableFuture<Void> declareLedger(ByteString prefix) {
    return connection.submitCommand(commandTemplate.toBuilder().setDeclareLedger(prefix), completion -> null);
  }

  /** Makes the accounts with {@code prefix} ordinary keys again. With TLS, this needs the role {@code operator}. */
  public CompletableFuture<Void> removeLedger(ByteString prefix) {
    return connection.submitCommand(commandTemplate.toBuilder().setRemoveLedger(prefix), completion -> null);
  }

  /** Returns the ledgers that any group has declared. */
  public CompletableFuture<List<Ledger>> listLedgers() {
    return connection.submitCommand(commandTemplate.toBuilder().setListLedgers(true), Completion::getLedgersList);
  }

  /** Returns the result of {@code idempotencyKey}. It has no field if the key is unused so far or has expired. */
  public CompletableFuture<RequestOutcome> getOutcome(int group, ByteString idempotencyKey) {
    GetRequest.Builder request = GetRequest.newBuilder().setGroup(group).addIdempotencyKeys(idempotencyKey);
    return submitCall(Call.newBuilder().setGet(request), reply -> reply.getGet().getOutcomes(0));
  }

  /** Returns the open holds of {@code group} whose ID starts with {@code idPrefix}. This scans the group. */
  public CompletableFuture<List<Hold>> listHolds(int group, ByteString idPrefix) {
    ListHolds.Builder command = ListHolds.newBuilder().setGroup(group).setIdPrefix(idPrefix);
    return connection.submitCommand(commandTemplate.toBuilder().setListHolds(command), Completion::getHoldsList);
  }

  /** Returns the credits that {@code group} has debited, and whose outcome it does not know yet. */
  public CompletableFuture<ListCreditsReply> listPendingCredits(int group) {
    return connection.submitCommand(
        commandTemplate.toBuilder().setListPendingCredits(group), completion -> completion.getReply().getListCredits());
  }

  /** Returns the group of a call that names {@code key} and no group. */
  public int findGroup(ByteString key) {
    return connection.findGroup(key.toByteArray());
  }

  /** Returns the group of the UTF-8 encoding of {@code key}. */
  public int findGroup(String key) {
    return findGroup(Messages.encodeText(key));
  }

  /** Returns the number of groups. Their IDs start at 0. */
  public int getGroupCount() {
    return connection.getGroupCount();
  }

  /** Closes the connections of this client and all its views. Calls in progress fail, some with an unknown outcome. */
  @Override
  public void close() {
    connection.close();
  }

  private <T> CompletableFuture<T> submitCall(Call.Builder call, Function<CallReply, T> getReply) {
    return connection.submitCommand(
        commandTemplate.toBuilder().setCall(call), completion -> getReply.apply(completion.getReply()));
  }
}
