"""`Client.close` of the Java client fails a pending `commitPositions` with NotApplied, although the cursor moves.

Steps:
1. Append one record.
2. 60 times: connect, read once, send a payment and a `commitPositions` of a new cursor in one group, and close the
   client 0 to 3 ms later. --control waits for both futures before it closes the client.
3. Compare each result with the stored cursors and keys.

Expected: the JVM does not crash, every future completes, and no call with NotApplied has an effect. Duration: about 10 s.
"""

from collections import Counter

from java_support import compile_java, get_java_class_path, run_java
from ledger_support import create_stubs, get_balance
from support import IS_CONTROL, LocalCluster, append_with_retries, create_payment, log_pb2, report_result

SOURCE = """
import static twinlog.client.Messages.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;
import twinlog.client.Client;
import twinlog.v1.LogOuterClass.GroupPosition;

public class CloseDuringCalls {
  static String describeResult(CompletableFuture<?> future) throws Exception {
    try {
      future.get(10, TimeUnit.SECONDS);
      return "Success";
    } catch (ExecutionException error) {
      return error.getCause().getClass().getSimpleName();
    }
  }

  public static void main(String[] arguments) throws Exception {
    var positions = List.of(GroupPosition.newBuilder().setGroup(0).setOffset(1).setGeneration(1).build());
    for (int index = 0; index < 60; index++) {
      String name = "name-" + index;
      Client client = Client.connect(List.of(arguments[0].split(",")));
      client.get(createGet(name)).join();
      var append = client.append(createAppend(name, createBalanceChange(name, 1, 0)));
      var commit = client.commitPositions(name, positions);
      if (Boolean.parseBoolean(arguments[1])) CompletableFuture.allOf(append, commit).join();
      LockSupport.parkNanos(index * 50_000L);
      client.close();
      System.out.println(name + " " + describeResult(append) + " " + describeResult(commit));
    }
  }
}
"""

with LocalCluster(2, 1) as cluster:
    stubs = create_stubs(cluster)
    append_with_retries(stubs, create_payment(0))
    class_directory = cluster.directory / "classes"
    compile_java(class_directory, "CloseDuringCalls", SOURCE)
    class_path = f"{class_directory}:{get_java_class_path()}"
    result = run_java(cluster.directory, class_path, "CloseDuringCalls", ",".join(cluster.endpoints), IS_CONTROL)
    assert result.returncode == 0, f"the JVM exited with status {result.returncode}: {result.stderr[-400:]}"
    append_with_retries(stubs, create_payment(0))
    cursor_names = {cursor.name for cursor in stubs[0].ListCursors(log_pb2.ListCursorsRequest(), timeout=5).cursors}
    outcomes = Counter()
    for name, append_result, commit_result in map(str.split, result.stdout.splitlines()):
        outcomes["append", append_result, get_balance(stubs[0], 0, name.encode()) == 1] += 1
        outcomes["commit", commit_result, name in cursor_names] += 1
print("(call, result, is_applied):", dict(outcomes))
append_count, commit_count = (outcomes[call, "NotApplied", True] for call in ("append", "commit"))
report_result(
    "no applied call has NotApplied",
    f"{append_count} of 60 appends and {commit_count} of 60 commits are applied and have NotApplied",
    append_count + commit_count == 0,
)
