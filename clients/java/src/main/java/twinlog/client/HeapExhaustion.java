package twinlog.client;

import java.util.List;
import java.util.concurrent.locks.LockSupport;
import twinlog.client.Binding.Completion;
import twinlog.v1.LogOuterClass;

/** Lets the client outlast a heap that is full for some time. */
final class HeapExhaustion {
  private static final long RETRY_DELAY_NANOS = 10_000_000;

  // A class whose initializer has run out of memory throws NoClassDefFoundError for the life of its class loader.
  static {
    List.of(LogOuterClass.class, Binding.class, Snapshot.class, GroupSnapshot.class, TrialBalance.class)
        .forEach(HeapExhaustion::initializeClass);
    // Initializes the classes of the JDK that a result, an error and a retry use.
    PendingCommand<Completion> command = new PendingCommand<>(completion -> completion);
    command.setLossCause(new OutOfMemoryError());
    command.run();
    LockSupport.parkNanos(0);
  }

  private HeapExhaustion() {}

  /** Runs the static initializer, unless an earlier call has. */
  static void initializeClasses() {}

  /** Delays the next attempt of a step that has thrown OutOfMemoryError. This allocates nothing. */
  static void waitForMemory() {
    LockSupport.parkNanos(RETRY_DELAY_NANOS);
  }

  private static void initializeClass(Class<?> type) {
    try {
      Class.forName(type.getName());
    } catch (ClassNotFoundException error) {
      throw new AssertionError("the class is loaded", error);
    }
    List.of(type.getDeclaredClasses()).forEach(HeapExhaustion::initializeClass);
  }
}
