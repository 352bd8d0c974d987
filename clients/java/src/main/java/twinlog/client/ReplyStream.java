package twinlog.client;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import twinlog.client.Binding.Command;
import twinlog.client.Binding.Completion;
import twinlog.client.Binding.NextRecords;

/** The replies of a subscription or a consumer, in order. Neither a timeout nor a cancellation loses one. */
public abstract class ReplyStream<T> implements AutoCloseable {
  private final Connection connection;
  private final NextRecords.Builder command;
  private final Function<Completion, T> getReply;
  /** The latest read. It outlives a cancellation of {@code delivery}, which gets its result. */
  private CompletableFuture<T> read = CompletableFuture.completedFuture(null);
  private CompletableFuture<T> delivery = read;
  private boolean isClosed;
  /** Private, because a program may wait for a reply while it holds the monitor of the stream. */
  private final Object lock = new Object();

  ReplyStream(Connection connection, NextRecords.Builder command, Function<Completion, T> getReply) {
    this.connection = connection;
    this.command = command.setSubscriptionId(Connection.createId());
    this.getReply = getReply;
  }

  /**
   * Returns the next reply. The previous future must be done. If {@code cancel}, {@code orTimeout} or
   * {@code completeOnTimeout} has ended it, this one gets its reply.
   */
  public CompletableFuture<T> receiveRecords() {
    synchronized (lock) {
      if (isClosed || !delivery.isDone()) {
        throw new IllegalStateException(isClosed ? "the subscription is closed" : "the previous future is not done");
      }
      boolean isDelivered = read.isDone() && !read.isCompletedExceptionally()
          && !delivery.isCompletedExceptionally() && delivery.join() == read.join();
      if (isDelivered || read.isCompletedExceptionally()) {
        command.setReplyCount(command.getReplyCount() + (isDelivered ? 1 : 0));
        read = connection.submitCommand(Command.newBuilder().setNextRecords(command), getReply);
        // A dependent action for each delivery would stay in memory until the read completes.
        read.whenComplete((reply, error) -> deliverReply());
      }
      delivery = new CompletableFuture<>();
      deliverReply();
      return delivery;
    }
  }

  /** Passes the result of {@code read}, if it has one, to {@code delivery}. */
  private void deliverReply() {
    CompletableFuture<T> source;
    CompletableFuture<T> target;
    synchronized (lock) {
      source = read;
      target = delivery;
    }
    if (source.isDone()) {
      source.copy()
          .handle((reply, error) -> error == null ? target.complete(reply) : target.completeExceptionally(error));
    }
  }

  /** Waits up to {@code timeout} for the next reply. Neither a timeout nor an interrupt loses one. */
  public Optional<T> pollRecords(Duration timeout) throws InterruptedException {
    CompletableFuture<T> future = receiveRecords();
    try {
      try {
        return Optional.of(future.get(TimeUnit.NANOSECONDS.convert(timeout), TimeUnit.NANOSECONDS));
      } catch (TimeoutException timeoutError) {
        return future.cancel(false) ? Optional.empty() : Optional.of(future.get());
      } catch (InterruptedException interrupt) {
        // Unlike cancel, this also marks a reply that has just arrived as not delivered.
        future.obtrudeException(interrupt);
        throw interrupt;
      }
    } catch (ExecutionException error) {
      throw (RuntimeException) error.getCause();
    }
  }

  /** Ends the subscription, and fails a future that still waits. */
  @Override
  public void close() {
    synchronized (lock) {
      isClosed = true;
      var closeCommand = Command.newBuilder().setCloseSubscription(command.getSubscriptionId());
      connection.submitCommand(closeCommand, result -> result);
    }
  }
}
