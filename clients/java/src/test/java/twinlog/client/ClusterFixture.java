package twinlog.client;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.AfterEach;

/** A client of the local cluster with TLS that {@code .ci/test-java-client} describes in the environment. */
abstract class ClusterFixture {
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  final List<String> endpoints = List.of(System.getenv("TWINLOG_ENDPOINTS").split(","));
  final Client client = Client.connect(endpoints, createOptions());

  static ClientOptions createOptions() {
    return new ClientOptions().setTimeout(TIMEOUT).setTls(getTlsPath("CA"), getTlsPath("CERT"), getTlsPath("KEY"));
  }

  private static Path getTlsPath(String name) {
    return Path.of(System.getenv("TWINLOG_TLS_" + name));
  }

  static void runLocalCommand(String... arguments) {
    List<String> command = new ArrayList<>(List.of(System.getenv("TWINLOG"), "local"));
    command.addAll(List.of(arguments));
    command.add("--dir=" + System.getenv("CLUSTER_DIRECTORY"));
    ProcessBuilder builder = new ProcessBuilder(command).inheritIO().redirectOutput(ProcessBuilder.Redirect.DISCARD);
    assertEquals(0, assertDoesNotThrow(() -> builder.start().waitFor()), command.toString());
  }

  static Throwable getFailure(CompletableFuture<?> future) {
    return assertThrows(CompletionException.class, future::join).getCause();
  }

  static TwinlogException getRefusal(CompletableFuture<?> future) {
    return assertInstanceOf(TwinlogException.NotApplied.class, getFailure(future));
  }

  long getBalance(String key) {
    return Messages.parseBalance(client.get(Messages.createGet(key)).join().getResults(0));
  }

  @AfterEach
  void closeClient() {
    client.close();
  }
}
