package twinlog.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static twinlog.client.Messages.createAppend;
import static twinlog.client.Messages.createBalanceChange;

import java.io.File;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import twinlog.client.Binding.Completion;
import twinlog.v1.LogOuterClass.SubscribeRequest;

/** The client's threads and memory. */
class ResourceTest extends ClusterFixture {
  private static final OutOfMemoryError THREAD_ERROR = new OutOfMemoryError("unable to create native thread");

  private static int countNativeThreads() {
    int threadCount = 0;
    for (File task : new File("/proc/self/task").listFiles()) {
      try {
        threadCount += Files.readString(task.toPath().resolve("comm")).equals("twinlog\n") ? 1 : 0;
      } catch (IOException threadHasEnded) {
        continue;
      }
    }
    return threadCount;
  }

  @Test
  void resultArrivesWhileExecutorCannotStartThread() throws Exception {
    Executor executor = task -> {
      throw THREAD_ERROR;
    };
    try (Client otherClient = Client.connect(endpoints, createOptions().setExecutor(executor))) {
      for (long balance = 1; balance <= 2; balance++) {
        var future = otherClient.append(createAppend("ivan-" + balance, createBalanceChange("ivan", 1, 0)));
        assertEquals(List.of(balance), future.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS).getBalancesList());
      }
    }
  }

  @Test
  void resultArrivesAfterLackOfMemory() {
    AtomicInteger attemptCount = new AtomicInteger();
    PendingCommand<Integer> command = new PendingCommand<>(completion -> {
      if (attemptCount.incrementAndGet() < 3) {
        throw new OutOfMemoryError("Java heap space");
      }
      return attemptCount.get();
    });
    command.setCompletion(Completion.getDefaultInstance());
    command.run();
    assertEquals(3, command.future.getNow(0));
  }

  @Test
  void resultWhoseClassIsUnusableHasUnknownOutcome() {
    Error cause = new NoClassDefFoundError();
    PendingCommand<Integer> command = new PendingCommand<>(completion -> {
      throw cause;
    });
    command.setCompletion(Completion.getDefaultInstance());
    command.run();
    Throwable error = command.future.handle((result, failure) -> failure).getNow(null);
    assertTrue(error instanceof TwinlogException.OutcomeUnknown, String.valueOf(error));
    assertEquals(cause, error.getCause());
  }

  @Test
  void defaultExecutorRunsEveryTaskWhicheverThreadFailsToStart() throws InterruptedException {
    for (int allowedCount = 0; allowedCount < 8; allowedCount++) {
      AtomicInteger remainingCount = new AtomicInteger(allowedCount);
      Executor executor = new DefaultExecutor(pool -> {
        if (remainingCount.getAndDecrement() == 0) {
          throw THREAD_ERROR;
        }
        return new ForkJoinWorkerThread(pool) {};
      });
      CountDownLatch remainingTasks = new CountDownLatch(1000);
      for (int index = 0; index < 1000; index++) {
        executor.execute(remainingTasks::countDown);
      }
      assertTrue(remainingTasks.await(TIMEOUT.toSeconds(), TimeUnit.SECONDS), "allowedCount " + allowedCount);
    }
  }

  @Test
  void pendingReadKeepsNoCancelledFuture() throws InterruptedException {
    try (Subscription subscription = client.subscribe(SubscribeRequest.newBuilder().setFromTime(1L << 60).build())) {
      var firstFuture = new WeakReference<CompletableFuture<?>>(subscription.receiveRecords());
      assertTrue(firstFuture.get().cancel(false));
      assertTrue(subscription.receiveRecords().cancel(false));
      for (int index = 0; index < 100 && firstFuture.get() != null; index++) {
        System.gc();
        Thread.sleep(50);
      }
      assertEquals(null, firstFuture.get());
    }
  }

  @Test
  void nativeThreadsEndWithLastClientAndStartWithNextOne() throws InterruptedException {
    client.close();
    for (long startTime = System.nanoTime(); countNativeThreads() > 0; Thread.sleep(10)) {
      assertTrue(System.nanoTime() - startTime < TIMEOUT.toNanos(), "native threads remain after the last close");
    }
    try (Client otherClient = Client.connect(endpoints, createOptions())) {
      var reply = otherClient.append(createAppend("judy-0", createBalanceChange("judy", 1, 0))).join();
      assertEquals(List.of(1L), reply.getBalancesList());
    }
  }
}
