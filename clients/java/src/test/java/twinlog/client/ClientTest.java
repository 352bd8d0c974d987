package twinlog.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static twinlog.client.Messages.createAppend;
import static twinlog.client.Messages.createBalanceChange;
import static twinlog.client.Messages.createDelete;
import static twinlog.client.Messages.createGet;
import static twinlog.client.Messages.createPut;
import static twinlog.client.Messages.encodeText;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import twinlog.v1.LogOuterClass.AppendReply;
import twinlog.v1.LogOuterClass.AppendRequest;
import twinlog.v1.LogOuterClass.ErrorCode;
import twinlog.v1.LogOuterClass.GroupPosition;
import twinlog.v1.LogOuterClass.ReadRequest;
import twinlog.v1.LogOuterClass.ScanReply;
import twinlog.v1.LogOuterClass.ScanRequest;
import twinlog.v1.LogOuterClass.SubscribeRequest;
import twinlog.v1.LogOuterClass.TrimRequest;

class ClientTest extends ClusterFixture {
  private static AppendRequest createDeposit(String account, int index) {
    return createAppend(account + "-" + index, createBalanceChange(account, 1, 0));
  }

  private Subscription subscribeAtEnd(String key) {
    long endOffset = client.get(createGet(key)).join().getEndOffset();
    return client.subscribe(
        SubscribeRequest.newBuilder().setGroup(client.findGroup(key)).setFromOffset(endOffset).build());
  }

  @Test
  void paymentThatManyThreadsRepeatAppliesOnce() {
    List<AppendReply> replies =
        IntStream.range(0, 8).parallel().mapToObj(index -> client.append(createDeposit("alice", 0)).join()).toList();
    assertTrue(replies.stream().filter(AppendReply::getDeduplicated).count() >= 7);
    assertEquals(1, getBalance("alice"));
  }

  @Test
  void errorsNameTheirCause() {
    TwinlogException overdraft = getRefusal(client.append(createAppend("p", createBalanceChange("bob", -1, 0))));
    assertEquals(ErrorCode.ERROR_CODE_OVERDRAFT, overdraft.getCode());
    assertTrue(overdraft.getError().getLogged());
    assertEquals(ErrorCode.ERROR_CODE_INVALID_ARGUMENT, getRefusal(client.append(createAppend("p"))).getCode());
    AppendRequest large = createAppend("p", createPut("bob", ByteString.copyFrom(new byte[64 << 20])));
    assertEquals(ErrorCode.ERROR_CODE_INVALID_ARGUMENT, getRefusal(client.append(large)).getCode());
    ReadRequest read = ReadRequest.newBuilder().setGroup(client.getGroupCount()).build();
    assertEquals(ErrorCode.ERROR_CODE_UNKNOWN_GROUP, getRefusal(client.read(read)).getCode());
    assertThrows(IllegalArgumentException.class, () -> createAppend(""));
    assertThrows(IllegalArgumentException.class, () -> createGet("a" + Character.MIN_SURROGATE));
    assertEquals(4, encodeText(Character.toString(0x1F4B6)).size());
    Path absentFile = Path.of("absent.pem");
    ClientOptions options = new ClientOptions().setTls(absentFile, absentFile, absentFile);
    String message = assertThrows(TwinlogException.class, () -> Client.connect(endpoints, options)).getMessage();
    assertTrue(message.contains("absent.pem"), message);
  }

  @Test
  void scanReturnsLatestRecordsAfterTrim() {
    int group = client.findGroup("scanned");
    AppendRequest.Builder request = AppendRequest.newBuilder().setGroup(group);
    List.of("s/1", "s/2", "s/3").forEach(key -> request.addRecords(createPut(key, encodeText(key))));
    long endOffset = client.append(request.addRecords(createDelete("s/2")).build()).join().getFirstOffset() + 4;
    TrimRequest trim = TrimRequest.newBuilder().setGroup(group).setBeforeOffset(endOffset).build();
    assertEquals(endOffset, client.trim(trim).join().getStartOffset());
    List<String> values = new ArrayList<>();
    ScanRequest.Builder scan = ScanRequest.newBuilder().setGroup(group).setPrefix(encodeText("s/")).setMaxRecords(1);
    ScanReply page;
    do {
      page = client.scan(scan.build()).join();
      page.getRecordsList().forEach(record -> values.add(record.getValue().toStringUtf8()));
      scan.setCursor(page.getNextCursor());
    } while (page.hasNextCursor());
    assertEquals(List.of("s/1", "s/3"), values);
    try (Subscription subscription = client.subscribe(SubscribeRequest.newBuilder().setGroup(group).build())) {
      for (int attempt = 0; attempt < 2; attempt++) {
        TwinlogException error = assertThrows(TwinlogException.class, () -> subscription.pollRecords(TIMEOUT));
        assertEquals(ErrorCode.ERROR_CODE_OFFSET_OUT_OF_RANGE, error.getCode());
      }
    }
  }

  @Test
  void subscriptionLosesNoReplyToTimeoutOrInterrupt() throws Exception {
    Subscription subscription = subscribeAtEnd("carol");
    assertTrue(subscription.pollRecords(Duration.ofMillis(10)).isEmpty());
    Thread.currentThread().interrupt();
    assertThrows(InterruptedException.class, () -> subscription.pollRecords(TIMEOUT));
    assertTrue(subscription.receiveRecords().cancel(false));
    long offset = client.append(createDeposit("carol", 0)).join().getFirstOffset();
    assertEquals(offset, subscription.receiveRecords().join().getRecords(0).getOffset());
    CompletableFuture<?> future = subscription.receiveRecords();
    subscription.close();
    future.exceptionally(error -> null).join();
    assertThrows(IllegalStateException.class, subscription::receiveRecords);
  }

  @Test
  void subscriptionRepeatsReplyThatWasLostToLackOfMemory() throws Exception {
    AtomicBoolean hasFailed = new AtomicBoolean();
    AtomicReference<Connection> connection = new AtomicReference<>();
    connection.set(createOptions().setExecutor(task -> {
      if (hasFailed.getAndSet(true)) {
        task.run();
      } else {
        connection.get().failPendingCommands(new OutOfMemoryError("Java heap space"));
      }
    }).openConnection(endpoints));
    long offset = client.append(createDeposit("heidi", 0)).join().getFirstOffset();
    var request = SubscribeRequest.newBuilder().setGroup(client.findGroup("heidi")).setFromOffset(offset).build();
    try (Subscription subscription = new Subscription(connection.get(), request)) {
      assertThrows(TwinlogException.OutcomeUnknown.class, () -> subscription.pollRecords(TIMEOUT));
      client.append(createDeposit("heidi", 1)).join();
      assertEquals(offset, subscription.pollRecords(TIMEOUT).orElseThrow().getRecords(0).getOffset());
    } finally {
      connection.get().close();
    }
  }

  @Test
  void replyArrivesWhileProgramHoldsMonitorOfSubscription() throws Exception {
    try (Subscription subscription = subscribeAtEnd("ivan")) {
      synchronized (subscription) {
        var reply = subscription.receiveRecords();
        client.append(createDeposit("ivan", 0));
        assertEquals(client.findGroup("ivan"), reply.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS).getHeader().getGroup());
      }
    }
  }

  @Test
  void paymentsApplyOnceThroughRackCut() throws Exception {
    try (Subscription subscription = subscribeAtEnd("dave")) {
      CompletableFuture<Void> cut = CompletableFuture.runAsync(
          () -> runLocalCommand("fault", "cut", "--from=rack-a", "--to=rack-b", "--duration-s=1"));
      List<CompletableFuture<AppendReply>> payments = new ArrayList<>();
      while (!cut.isDone()) {
        payments.add(client.append(createDeposit("dave", payments.size())));
        Thread.sleep(2);
      }
      cut.join();
      payments.forEach(CompletableFuture::join);
      for (long balance = 0; balance < payments.size(); ) {
        for (var record : subscription.pollRecords(TIMEOUT).orElseThrow().getRecordsList()) {
          assertEquals(Long.toString(++balance), record.getValue().toStringUtf8());
        }
      }
      assertEquals(payments.size(), getBalance("dave"));
    }
  }

  @Test
  void unansweredAppendHasUnknownOutcomeAfterTimeoutOrClose() {
    client.append(createDeposit("erin", 0)).join();
    Subscription subscription = subscribeAtEnd("erin");
    try {
      List.of("rack-a", "rack-b").forEach(rack -> runLocalCommand("fault", "pause", "--target=" + rack));
      CompletableFuture<?> payment = client.append(createDeposit("erin", 1));
      CompletableFuture<?> records = subscription.receiveRecords();
      Throwable timeout = getFailure(client.withTimeout(Duration.ofSeconds(1)).append(createDeposit("erin", 2)));
      assertEquals(
          ErrorCode.ERROR_CODE_DEADLINE_EXCEEDED,
          assertInstanceOf(TwinlogException.OutcomeUnknown.class, timeout).getCode());
      List<GroupPosition> positions = List.of(GroupPosition.getDefaultInstance());
      CompletableFuture<?> commit = client.commitPositions("late", positions);
      getFailure(client.withTimeout(Duration.ofMillis(100)).commitPositions("late", positions));
      getFailure(client.withTimeout(Duration.ofMillis(100)).listHolds(0, ByteString.EMPTY));
      assertFalse(payment.isDone());
      assertThrows(IllegalStateException.class, subscription::receiveRecords);
      client.close();
      assertInstanceOf(TwinlogException.OutcomeUnknown.class, getFailure(payment));
      assertInstanceOf(TwinlogException.OutcomeUnknown.class, getFailure(commit));
      getRefusal(records);
      assertInstanceOf(IllegalStateException.class, getFailure(client.get(createGet("erin"))));
      assertThrows(IllegalStateException.class, client::getGroupCount);
    } finally {
      runLocalCommand("heal");
    }
  }

  @Test
  void dependentActionCanWaitForAnotherCall() {
    assertEquals(1, client.append(createDeposit("frank", 0)).thenApply(reply -> getBalance("frank")).join());
  }

  @Test
  void resultArrivesAfterShutdownOfExecutor() {
    ExecutorService executor = Executors.newSingleThreadExecutor();
    executor.shutdown();
    try (Client otherClient = Client.connect(endpoints, createOptions().setExecutor(executor))) {
      assertEquals(List.of(1L), otherClient.append(createDeposit("grace", 0)).join().getBalancesList());
    }
  }
}
