package twinlog.client;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import twinlog.client.Binding.Completion;
import twinlog.v1.LogOuterClass;

/** The task that completes the future of one command. It never throws, so no error leaves that future pending. */
final class PendingCommand<T> implements Runnable {
  private static final LogOuterClass.Error LOSS_ERROR =
      LogOuterClass.Error.newBuilder().setMessage("the client has lost the result").build();

  final CompletableFuture<T> future = new CompletableFuture<>();
  private final Function<Completion, T> getResult;
  /** The completion thread sets one of these before it passes the task to the executor. */
  private Completion completion;
  private Throwable lossCause;

  PendingCommand(Function<Completion, T> getResult) {
    this.getResult = getResult;
  }

  void setCompletion(Completion completion) {
    this.completion = completion;
  }

  void setLossCause(Throwable lossCause) {
    this.lossCause = lossCause;
  }

  @Override
  public void run() {
    Throwable cause = lossCause;
    while (true) {
      try {
        // On a completed future, these calls run the dependent actions that a lack of memory has interrupted.
        if (cause != null) {
          future.completeExceptionally(TwinlogException.fromError(LOSS_ERROR).initCause(cause));
        } else if (completion.getReply().hasError()) {
          future.completeExceptionally(TwinlogException.fromError(completion.getReply().getError()));
        } else {
          future.complete(getResult.apply(completion));
        }
        return;
      } catch (OutOfMemoryError error) {
        HeapExhaustion.waitForMemory();
      } catch (Throwable error) {
        if (cause != null) {
          future.completeExceptionally(error);
          return;
        }
        cause = error;
      }
    }
  }
}
