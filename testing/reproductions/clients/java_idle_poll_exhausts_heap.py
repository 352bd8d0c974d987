# Expected failure: the bug is open.
"""A Java consumer that polls idle groups must not accumulate memory.

Steps, with default settings and no fault:
1. Start a Java program with a heap of 32 MiB. It calls `pollRecords` of a `RecordConsumer` with a timeout of 0.2 ms,
   which gives in 30 s the polls of 3 hours with a timeout of 100 ms.
2. The cluster gets no append. With --control it gets one every 100 ms.
3. The program prints its live heap after 1,000 and after 100,000 polls.

Expected: the live heap grows by less than 4 MiB. Duration: about 30 s.
Needs a JDK. $TWINLOG_CLIENT_JAR defaults to twinlog-client.jar in the directory of $TWINLOG, and $PROTOBUF_JAR to Debian's.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

from support import TWINLOG, LocalCluster, report_result
from twinlog_client import Client, NewRecord

PROGRAM = """
import java.time.Duration;
import java.util.List;
import twinlog.client.Client;
import twinlog.v1.LogOuterClass.ConsumeRequest;

public class IdlePoll {
  static long measureLiveBytes() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  static int pollCount;

  static String pollGroups(Client client) throws InterruptedException {
    long initialBytes = 0;
    try (var consumer = client.consume(ConsumeRequest.getDefaultInstance())) {
      for (; pollCount < 100_000; pollCount++) {
        consumer.pollRecords(Duration.ofNanos(200_000));
        if (pollCount == 1000) {
          initialBytes = measureLiveBytes();
        }
      }
      return "growth_bytes " + (measureLiveBytes() - initialBytes);
    }
  }

  static byte[] reserve = new byte[1 << 20];

  public static void main(String[] arguments) throws InterruptedException {
    try {
      System.out.println(pollGroups(Client.connect(List.of(arguments))));
    } catch (OutOfMemoryError error) {
      reserve = null;
      System.out.println("OutOfMemoryError after " + pollCount + " polls");
    }
  }
}
"""
CLIENT_JAR = os.environ.get("TWINLOG_CLIENT_JAR") or Path(TWINLOG).with_name("twinlog-client.jar")
CLASSPATH = f"{CLIENT_JAR}:{os.environ.get('PROTOBUF_JAR', '/usr/share/java/protobuf.jar')}"

with LocalCluster(group_count=2) as cluster, Client.connect(cluster.endpoints) as client:
    cluster.wait_until_paired()
    (cluster.directory / "IdlePoll.java").write_text(PROGRAM)
    subprocess.check_call(["javac", "-cp", CLASSPATH, cluster.directory / "IdlePoll.java"])
    flags = ["-Xmx32m", "-XX:+UseSerialGC", f"-Djava.io.tmpdir={cluster.directory}"]
    command = ["java", *flags, "-cp", f"{CLASSPATH}:{cluster.directory}", "IdlePoll", *cluster.endpoints]
    process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    try:
        deadline = time.monotonic() + 100
        while process.poll() is None:
            assert time.monotonic() < deadline, "the Java program has not ended after 100 s"
            if "--control" in sys.argv:
                client.append([NewRecord.put("payment", "1")], group=0)
            time.sleep(0.1)
    finally:
        process.kill()
    output = process.stdout.read().strip()
assert "growth_bytes" in output or "OutOfMemoryError" in output, f"the Java program printed {output!r}"
is_correct = "OutOfMemoryError" not in output and int(output.split()[-1]) < 4 << 20
report_result("the live heap grows by less than 4 MiB", output, is_correct)
