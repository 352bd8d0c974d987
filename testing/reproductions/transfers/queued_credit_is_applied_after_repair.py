# Covered by: queued_credit_is_not_logged_after_a_recovery_of_its_source
"""A credit that waits for a disk read during a forced recovery of its source is applied after the repair.

Steps, with 4 nodes and 2 groups. `storage.checkpoint_mb` only shortens the setup:
1. Bob's balance in group 1 is on disk, and not cached. The reads of that group's leader then take 20 s.
   With --control, they are not delayed.
2. Node 1 is down. Alice in group 0 pays 30 to Bob. The delivery waits at that leader for Bob's balance.
3. Node 0 and its holder lose their disks.
   `cluster recover` keeps node 1, which lacks the debit, and repairs the channels.
4. The read ends.

Expected: the trial balance is 0, or the status asks for a repair. Duration: about 50 s.
"""

import json
import sys
import time

from ledger_support import TwoGroupCluster
from support import log_pb2, report_result

IS_CONTROL = "--control" in sys.argv
READ_DELAY_S = 20

with TwoGroupCluster(["storage.checkpoint_mb=4"]) as cluster:
    cluster.place_groups()
    cluster.send_transfer(b"order-1", b"bob", 5)
    for index in range(16):
        records = [log_pb2.NewRecord(value=bytes(1 << 20))]
        cluster.send_append(log_pb2.AppendRequest(group=1, idempotency_key=b"filler/%d" % index, records=records))
    time.sleep(3)
    for node_id in (2, 3):
        cluster.inject_fault("stop", "--target", f"node:{node_id}")
        cluster.run_command("local", "heal")
        cluster.wait_until_paired()
    cluster.place_groups()
    cluster.send_transfer(b"order-2", b"carol", 5)
    time.sleep(2)

    fault_ids = [cluster.start_fault("kill", "--target", "node:1")]
    time.sleep(3)
    [group] = json.loads(cluster.run_command("cluster", "status", "--json", check=False))["single_copy_groups"]
    holder_id = group["holder_node_id"]
    [leader_id] = {2, 3} - {holder_id}
    cluster.run_command("cluster", "move-leader", 1, "--to", leader_id)
    if not IS_CONTROL:
        delay_ms = READ_DELAY_S * 1000
        cluster.inject_fault("slow_disk", "--target", f"node:{leader_id}", "--data-files", "--delay-ms", delay_ms)
    read_end_time = time.monotonic() + READ_DELAY_S
    print("order-3:", cluster.send_transfer(b"order-3", b"bob", 30, credit_wait_ms=500))
    fault_ids += [cluster.start_fault("wipe", "--target", f"node:{node_id}") for node_id in (0, holder_id)]
    for fault_id in fault_ids:
        cluster.run_command("local", "heal", "--id", fault_id)
    time.sleep(4)
    cluster.run_step("cluster recover --group 0 --keep-node 1 --accept-data-loss")
    print(f"the recovery ends {read_end_time - time.monotonic():.1f} s before the read")
    cluster.run_command("local", "heal")
    time.sleep(max(0, read_end_time - time.monotonic()) + 2)
    cluster.wait_until_paired()
    total = cluster.read_trial_balance()
    cluster.run_step("cluster status", check=False)
    metrics = [cluster.get_metrics(node_id) for node_id in range(4)]
    alert_count = sum(each["unchecked_groups"] + each["stopped_channels"] for each in metrics)
    cluster.run_step("credits repair", check=False)
    final_total = cluster.read_trial_balance()
    report_result(
        "a trial balance of 0, or an alert that asks for a repair",
        f"a trial balance of {total}, {alert_count:.0f} unchecked groups and stopped channels, "
        f"and a trial balance of {final_total} after a further `credits repair`",
        final_total == 0 and (total == 0 or alert_count > 0),
    )
