package twinlog.client;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import twinlog.client.Binding.Command;
import twinlog.client.Binding.Completion;
import twinlog.client.Binding.CompletionBatch;
import twinlog.client.Binding.ConnectOptions;
import twinlog.v1.LogOuterClass;

/** Submits commands to the native library, and completes their futures. */
final class Connection {
  private static final AtomicLong LAST_ID = new AtomicLong();

  private final long handle = createId();
  private final Map<Long, PendingCommand<?>> pendingCommands = new ConcurrentHashMap<>();
  /** Only the completion thread uses this. */
  private final Map<Long, Completion.Builder> partialResults = new HashMap<>();
  private final Executor executor;

  Connection(ConnectOptions options, Executor executor) {
    HeapExhaustion.initializeClasses();
    this.executor = executor;
    byte[] error = NativeLibrary.openConnection(handle, options.toByteArray());
    if (error != null) {
      throw TwinlogException.fromError(parseMessage(LogOuterClass.Error.parser(), error));
    }
    try {
      Thread thread = new Thread(this::receiveCompletions, "twinlog-completions");
      thread.setDaemon(true);
      thread.start();
    } catch (OutOfMemoryError startError) {
      // The native connection is freed after its last completion.
      close();
      receiveCompletions();
      throw startError;
    }
  }

  static long createId() {
    return LAST_ID.incrementAndGet();
  }

  <T> CompletableFuture<T> submitCommand(Command.Builder command, Function<Completion, T> getResult) {
    long id = createId();
    byte[] message = command.setId(id).build().toByteArray();
    PendingCommand<T> pendingCommand = new PendingCommand<>(getResult);
    pendingCommands.put(id, pendingCommand);
    if (!NativeLibrary.submitCommand(handle, message)) {
      pendingCommands.remove(id);
      return CompletableFuture.failedFuture(createClosedException());
    }
    return pendingCommand.future;
  }

  int findGroup(byte[] key) {
    return requireOpen(NativeLibrary.findGroup(handle, key));
  }

  int getGroupCount() {
    return requireOpen(NativeLibrary.getGroupCount(handle));
  }

  void close() {
    NativeLibrary.closeConnection(handle);
  }

  private static int requireOpen(int result) {
    if (result < 0) {
      throw createClosedException();
    }
    return result;
  }

  private static IllegalStateException createClosedException() {
    return new IllegalStateException("the client is closed");
  }

  private static <T> T parseMessage(Parser<T> parser, byte[] message) {
    try {
      return parser.parseFrom(message);
    } catch (InvalidProtocolBufferException error) {
      throw new AssertionError("the native library has the same schema", error);
    }
  }

  private void receiveCompletions() {
    Throwable lossCause = null;
    while (true) {
      try {
        if (lossCause != null) {
          failPendingCommands(lossCause);
          lossCause = null;
        }
        byte[] batch = NativeLibrary.receiveCompletions(handle);
        if (batch == null) {
          return;
        }
        parseMessage(CompletionBatch.parser(), batch).getCompletionsList().forEach(this::handleCompletion);
      } catch (Throwable error) {
        // It is unknown which results were in the batch, and their callers must not wait for ever. Failing them needs
        // memory too, so that is repeated until it succeeds.
        partialResults.clear();
        if (lossCause != null) {
          HeapExhaustion.waitForMemory();
        }
        lossCause = error;
      }
    }
  }

  void failPendingCommands(Throwable cause) {
    for (var commands = pendingCommands.values().iterator(); commands.hasNext(); ) {
      PendingCommand<?> command = commands.next();
      commands.remove();
      command.setLossCause(cause);
      executeCommand(command);
    }
  }

  private void handleCompletion(Completion part) {
    Long id = part.getId();
    if (part.getIsPartial()) {
      if (pendingCommands.containsKey(id)) {
        partialResults.computeIfAbsent(id, key -> Completion.newBuilder()).mergeFrom(part);
      }
      return;
    }
    Completion.Builder earlierParts = partialResults.remove(id);
    Completion completion = earlierParts == null ? part : earlierParts.mergeFrom(part).build();
    PendingCommand<?> command = pendingCommands.get(id);
    if (command != null) {
      command.setCompletion(completion);
      executeCommand(command);
      pendingCommands.remove(id);
    }
  }

  private void executeCommand(PendingCommand<?> command) {
    try {
      executor.execute(command);
    } catch (Throwable error) {
      // The result of a payment must reach its future also after the executor's shutdown, and at the thread limit.
      command.run();
    }
  }
}
