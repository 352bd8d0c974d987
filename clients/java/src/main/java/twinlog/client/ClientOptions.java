package twinlog.client;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import twinlog.client.Binding.ConnectOptions;

/** The settings of a {@link Client}. */
public final class ClientOptions {
  /** With at most two CPUs, the default executor of CompletableFuture starts a thread for each task. */
  private static final Executor DEFAULT_EXECUTOR = new DefaultExecutor(ForkJoinPool.defaultForkJoinWorkerThreadFactory);

  private final ConnectOptions.Builder options = ConnectOptions.newBuilder();
  private Executor executor = DEFAULT_EXECUTOR;

  /** Sets the time limit of a call, with all its retries. Default: 5 s. */
  public ClientOptions setTimeout(Duration timeout) {
    options.setTimeoutMs(Messages.convertTimeout(timeout));
    return this;
  }

  /** Sets the PEM files of the trusted CAs, the client's certificate and its key. Default: no TLS. */
  public ClientOptions setTls(Path ca, Path certificate, Path key) {
    options.setTlsCa(ca.toString()).setTlsCert(certificate.toString()).setTlsKey(key.toString());
    return this;
  }

  /** Sets the memory of calls without a result, beyond which a call fails with OVERLOADED. Default: 128 MiB. */
  public ClientOptions setMaxPendingBytes(int maxPendingBytes) {
    options.setMaxPendingBytes((int) Messages.requirePositive("maxPendingBytes", maxPendingBytes));
    return this;
  }

  /**
   * Sets what completes the futures, and so runs their dependent actions. Default: a pool that all clients share.
   * {@code Runnable::run} saves a thread switch, but then no action may block.
   */
  public ClientOptions setExecutor(Executor executor) {
    this.executor = Objects.requireNonNull(executor, "executor");
    return this;
  }

  Connection openConnection(Iterable<String> endpoints) {
    return new Connection(options.clone().addAllEndpoints(endpoints).build(), executor);
  }
}
