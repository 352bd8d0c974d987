"""After one moment at the thread limit, the futures of a Java client stay pending, although its payments are applied.

Steps, in a Java program with the default executor, and in one with Executors.newCachedThreadPool():
1. Connect. The executor has no thread yet, as after an idle period.
2. For 1 s, make pthread_create fail with EAGAIN, as at a reached pids.max or RLIMIT_NPROC, and start a payment.
   --control sets no limit.
3. Without the limit, append 3 more payments, and wait 6 s for each future. The client's timeout is 5 s.

Expected: each future of step 3 completes, with a result or an exception.
Duration: about 45 s.
"""

import subprocess

from java_support import run_java_program
from support import IS_CONTROL, LocalCluster, report_result

LIBRARY_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <unistd.h>
int pthread_create(void *thread, void *attributes, void *function, void *argument) {
    if (access("thread-limit", F_OK) == 0) return EAGAIN;
    return ((int (*)(void *, void *, void *, void *))dlsym(RTLD_NEXT, "pthread_create"))(thread, attributes, function, argument);
}
"""
JAVA_SOURCE = """
import static twinlog.client.Messages.*;

import java.nio.file.*;
import java.util.List;
import java.util.concurrent.*;
import twinlog.client.*;

public class ThreadLimit {
  static Future<?> appendPayment(Client client, int index) {
    return client.append(createAppend(System.nanoTime() + "-" + index, createBalanceChange("alice", 1, 0)));
  }

  public static void main(String[] arguments) throws Exception {
    ClientOptions options = new ClientOptions();
    if (arguments[2].equals("cached")) {
      options.setExecutor(Executors.newCachedThreadPool());
    }
    Client client = Client.connect(List.of(arguments[0]), options);
    Path limitPath = Files.createFile(Path.of(arguments[1]));
    appendPayment(client, 0);
    Thread.sleep(1000);
    Files.delete(limitPath);
    int pendingCount = 0;
    for (int index = 1; index <= 3; index++) {
      try {
        appendPayment(client, index).get(6, TimeUnit.SECONDS);
      } catch (TimeoutException error) {
        pendingCount++;
      } catch (ExecutionException error) {
        System.err.println(error);
      }
    }
    System.out.println(pendingCount);
    System.exit(0);
  }
}
"""

with LocalCluster() as cluster:
    library_path = cluster.directory / "thread_limit.so"
    command = ["cc", "-shared", "-fPIC", "-x", "c", "-o", library_path, "-"]
    subprocess.run(command, input=LIBRARY_SOURCE, text=True, check=True)
    pending_counts, variables = {}, {"LD_PRELOAD": str(library_path)}
    for executor_name in ("default", "cached"):
        arguments = [cluster.endpoints[0], "no-limit" if IS_CONTROL else "thread-limit", executor_name]
        result = run_java_program(cluster.directory, "ThreadLimit", JAVA_SOURCE, arguments, variables)
        print(result.stderr[:300])
        result.check_returncode()
        pending_counts[executor_name] = int(result.stdout.split()[-1])
    balance = cluster.run_command("get", "--group", 0, "--raw", "alice").strip()

report_result(
    "no pending future",
    f"pending futures, of 3 each: {pending_counts}; {balance} of 8 payments are applied",
    not any(pending_counts.values()),
)
