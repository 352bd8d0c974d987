import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import twinlog.client.Client;
import twinlog.client.Messages;
import twinlog.v1.LogOuterClass.AppendRequest;
import twinlog.v1.LogOuterClass.Credit;

/** Sends payments or transfers from one process at a mean rate, and prints their latency from the scheduled time. */
public final class Benchmark {
  private static final int ACCOUNT_COUNT = 10_000;
  private static final int RECEIPT_BYTES = 200;
  /** The rate rises from a twentieth over so many payments, while the VM compiles the code. They are not measured. */
  private static final int WARMUP_COUNT = 200_000;

  private Benchmark() {}

  /** The arguments are the endpoints (HOST:PORT,...), the calls per second, the duration in seconds, and the kind. */
  public static void main(String[] arguments) throws InterruptedException {
    boolean usesTransfers = arguments.length == 4 && arguments[3].equals("--transfers");
    if (arguments.length != 3 && !usesTransfers) {
      System.err.println("usage: Benchmark.java ENDPOINTS RATE DURATION_S [--transfers]");
      System.exit(2);
    }
    int rate = Integer.parseInt(arguments[1]);
    int paymentCount = Math.multiplyExact(rate, Integer.parseInt(arguments[2]));
    try (Client client = Client.connect(List.of(arguments[0].split(",")))) {
      Measurement measurement = sendPayments(client, rate, WARMUP_COUNT + paymentCount, usesTransfers);
      long[] latenciesNs = measurement.latenciesNs();
      Arrays.sort(latenciesNs, WARMUP_COUNT, latenciesNs.length);
      double p50Ms = latenciesNs[WARMUP_COUNT + paymentCount / 2] / 1e6;
      double p99Ms = latenciesNs[WARMUP_COUNT + (int) (paymentCount * 0.99)] / 1e6;
      double cpuUs = measurement.cpuTimeNs() / 1e3 / paymentCount;
      String format = "%d %s/s: p50 %.1f ms, p99 %.1f ms, %.1f us of the process for each%n";
      System.out.printf(format, rate, usesTransfers ? "transfers" : "payments", p50Ms, p99Ms, cpuUs);
    }
  }

  /** {@code cpuTimeNs} is that of the process after the warm-up. */
  private record Measurement(long[] latenciesNs, long cpuTimeNs) {}

  private static long getCpuTimeNs() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  private static Measurement sendPayments(Client client, int rate, int paymentCount, boolean usesTransfers)
      throws InterruptedException {
    String runId = UUID.randomUUID().toString().substring(0, 8);
    Random random = new Random();
    byte[] receipt = new byte[RECEIPT_BYTES];
    random.nextBytes(receipt);
    long[] expectedBalances = new long[ACCOUNT_COUNT];
    long[] latenciesNs = new long[paymentCount];
    CountDownLatch pendingCount = new CountDownLatch(paymentCount);
    AtomicReference<Throwable> firstError = new AtomicReference<>();
    long nextTimeNs = System.nanoTime();
    long startCpuTimeNs = 0;
    for (int index = 0; index < paymentCount; index++) {
      if (index == WARMUP_COUNT) {
        startCpuTimeNs = getCpuTimeNs();
      }
      nextTimeNs += (long) (random.nextExponential() * 1e9 / rate / Math.min(1, 0.05 + (double) index / WARMUP_COUNT));
      while (nextTimeNs - System.nanoTime() > 0) {
        LockSupport.parkNanos(nextTimeNs - System.nanoTime());
      }
      int accountIndex = random.nextInt(ACCOUNT_COUNT);
      expectedBalances[accountIndex] += usesTransfers ? -1 : 1;
      String account = runId + "/" + accountIndex;
      ByteString paymentId = Messages.encodeText(runId + "-" + index);
      AppendRequest.Builder request = AppendRequest.newBuilder().setIdempotencyKey(paymentId);
      request.setGroup(client.findGroup(account));
      if (usesTransfers) {
        Credit credit = Messages.createCredit("payee-" + runId + "/" + random.nextInt(ACCOUNT_COUNT), 1);
        request.getTransferBuilder().setPayer(Messages.createExternalPayer(account)).addCredits(credit);
      } else {
        request.addRecords(Messages.createBalanceChange(account, 1, 0));
      }
      request.addRecordsBuilder().setKey(paymentId).setValue(ByteString.copyFrom(receipt)).setExpires(true);
      int paymentIndex = index;
      long scheduledTimeNs = nextTimeNs;
      client.append(request.build()).whenComplete((reply, error) -> {
        latenciesNs[paymentIndex] = System.nanoTime() - scheduledTimeNs;
        firstError.compareAndSet(null, error);
        pendingCount.countDown();
      });
    }
    pendingCount.await();
    long cpuTimeNs = getCpuTimeNs() - startCpuTimeNs;
    if (firstError.get() != null) {
      throw new IllegalStateException("a payment has failed", firstError.get());
    }
    var gets = IntStream.range(0, ACCOUNT_COUNT).mapToObj(index -> client.get(Messages.createGet(runId + "/" + index)));
    var balances = gets.toList().stream().mapToLong(reply -> Messages.parseBalance(reply.join().getResults(0)));
    int wrongIndex = Arrays.mismatch(expectedBalances, balances.toArray());
    if (wrongIndex >= 0) {
      throw new IllegalStateException("account " + runId + "/" + wrongIndex + " has a wrong balance");
    }
    return new Measurement(latenciesNs, cpuTimeNs);
  }
}
