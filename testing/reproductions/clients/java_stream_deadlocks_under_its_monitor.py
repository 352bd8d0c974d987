"""A Java program that waits for a reply inside `synchronized (consumer)` never gets it.

Steps, on 2 nodes with default settings and no fault:
1. Two worker threads share one RecordConsumer. It allows one pending future, so each calls `receiveRecords().join()`
   inside `synchronized (consumer)`. With --control they synchronize on another object.
2. The main thread appends 10 records, 100 ms apart, and waits up to 10 s for the workers.

Expected: the workers receive 10 records. Duration: about 15 s.
"""

from java_support import run_java_program
from support import IS_CONTROL, LocalCluster, report_result

SOURCE = """
import static twinlog.client.Messages.*;

import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import twinlog.client.Client;
import twinlog.client.RecordConsumer;
import twinlog.v1.LogOuterClass.ConsumeRequest;
import twinlog.v1.LogOuterClass.ReadReply;

public class SharedConsumer {
  public static void main(String[] arguments) throws Exception {
    Client client = Client.connect(List.of(arguments[0]));
    RecordConsumer consumer = client.consume(ConsumeRequest.getDefaultInstance());
    Object lock = Boolean.parseBoolean(arguments[1]) ? new Object() : consumer;
    CountDownLatch missingRecords = new CountDownLatch(10);
    for (int index = 0; index < 2; index++) {
      new Thread(() -> {
        while (true) {
          List<ReadReply> pages;
          synchronized (lock) {
            pages = consumer.receiveRecords().join();
          }
          pages.forEach(page -> page.getRecordsList().forEach(record -> missingRecords.countDown()));
        }
      }).start();
    }
    for (int index = 0; index < 10; index++) {
      client.append(createAppend("payment-" + index, createPut("alice", encodeText("1")))).join();
      Thread.sleep(100);
    }
    missingRecords.await(10, TimeUnit.SECONDS);
    System.out.println(10 - missingRecords.getCount());
    System.exit(0);
  }
}
"""

with LocalCluster() as cluster:
    cluster.wait_until_paired()
    arguments = [cluster.endpoints[0], str(IS_CONTROL)]
    result = run_java_program(cluster.directory, "SharedConsumer", SOURCE, arguments, {})
    assert result.returncode == 0, f"the program exited with status {result.returncode}: {result.stderr}"
record_count = int(result.stdout)
report_result("the workers receive 10 records", f"the workers receive {record_count} records", record_count == 10)
