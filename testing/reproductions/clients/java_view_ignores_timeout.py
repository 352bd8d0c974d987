"""`Client.withTimeout` of the Java client has no effect on four methods.

Steps:
1. Connect with a timeout of 1 s, and create a view with `withTimeout` of 60 s. --control passes 60 s to `setTimeout`.
2. Pause both nodes for 5 s.
3. Call `get`, `readSnapshot`, `listHolds`, `listPendingCredits` and `commitPositions` on the view.

Expected: all five calls succeed after the pause. Needs twinlog-client.jar beside $TWINLOG. Duration: about 15 s.
"""

import os
import subprocess
import sys
from pathlib import Path

from support import TWINLOG, LocalCluster, report_result

SOURCE = """
import static twinlog.client.Messages.*;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.*;
import twinlog.client.*;
import twinlog.v1.LogOuterClass.GroupPosition;

public class CallView {
  public static void main(String[] arguments) throws Exception {
    var options = new ClientOptions().setTimeout(Duration.ofSeconds(Long.parseLong(arguments[1])));
    try (Client client = Client.connect(List.of(arguments[0].split(",")), options)) {
      Client view = client.withTimeout(Duration.ofSeconds(60));
      System.out.println("connected");
      System.in.read();
      var futures = Map.of(
          "get", view.get(createGet("alice")),
          "readSnapshot", view.readSnapshot(ByteString.EMPTY),
          "listHolds", view.listHolds(0, ByteString.EMPTY),
          "listPendingCredits", view.listPendingCredits(0),
          "commitPositions", view.commitPositions("billing", List.of(GroupPosition.getDefaultInstance())));
      futures.forEach((name, future) ->
          System.out.println(name + " " + future.handle((reply, error) -> error == null ? "OK" : error).join()));
    }
  }
}
"""

with LocalCluster(2, 1) as cluster:
    cluster.wait_until_paired()
    source_path = cluster.directory / "CallView.java"
    source_path.write_text(SOURCE)
    jar_paths = Path(TWINLOG).with_name("twinlog-client.jar"), os.getenv("PROTOBUF_JAR", "/usr/share/java/protobuf.jar")
    command = ["java", f"-Djava.io.tmpdir={cluster.directory}", "-cp", ":".join(map(str, jar_paths)), source_path]
    command += [",".join(cluster.endpoints), "60" if "--control" in sys.argv else "1"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout.readline() == "connected\n", "the Java program has not connected"
        cluster.inject_fault("pause", "--target", "nodes", "--duration-s", 5)
        results = dict(line.split(" ", 1) for line in process.communicate("\n", timeout=90)[0].splitlines())
assert len(results) == 5 and results["get"] == "OK", f"the results are {results}"
failed_names = sorted(name for name, result in results.items() if result != "OK")
print(results)
report_result("no call fails", f"the calls {failed_names} have failed", not failed_names)
