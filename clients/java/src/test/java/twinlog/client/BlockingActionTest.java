package twinlog.client;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Disabled;
import org.junit.jupiter.api.Test;
import twinlog.v1.LogOuterClass.ReadRequest;

/** The whole class is disabled. For a disabled method, JUnit would connect the fixture's client and never close it. */
@Disabled("expected failure: without a further thread, the action blocks the only one that receives results")
class BlockingActionTest extends ClusterFixture {
  @Test
  void actionCanWaitForCallWhileExecutorCannotStartThread() throws Exception {
    Executor executor = task -> {
      throw new OutOfMemoryError("unable to create native thread");
    };
    try (Client otherClient = Client.connect(endpoints, createOptions().setExecutor(executor))) {
      var waitingRead = ReadRequest.newBuilder().setFromTime(1L << 60).setWaitMs(500).build();
      var future = otherClient.read(waitingRead).thenApply(reply -> otherClient.read(waitingRead).join());
      assertEquals(0, future.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS).getRecordsCount());
    }
  }
}
