# Covered by: neither_a_merge_nor_a_state_sync_delays_retention_by_more_than_a_day
"""A move or a merge puts records that are weeks apart into one segment, so retention by age keeps them twice as long.

A preloaded library advances the clocks of all processes together. Retention is 30 days, and the group gets one record
every 2 hours for 28 days. --control leaves out the move and the idle period before the first record.
"""

import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from soak_support import AgingCluster, DAY_S, HOUR_S
from support import append_with_retries, create_stub, log_pb2, report_result

RETENTION_DAYS, CHECK_DAY, MAX_AGE_DAYS = 30, 38, 35


def measure_oldest_record_days(trigger):
    with AgingCluster(4, ["--set", "shard.maintenance_interval=200ms"]) as cluster:
        cluster.start_cluster(1, ["--retention-age", f"{RETENTION_DAYS}d"])
        stubs, append_times_s = [create_stub(address) for address in cluster.endpoints], []
        time.sleep(1)
        if trigger == "15 idle minutes":
            cluster.advance_clocks(900)
            time.sleep(2)
        for index in range(28 * 12):
            record = log_pb2.NewRecord(key=b"payment-%d" % index, value=b"v", expires=True)
            append_with_retries(stubs, log_pb2.AppendRequest(group=0, idempotency_key=record.key, records=[record]))
            append_times_s.append(cluster.offset_s)
            cluster.advance_clocks(2 * HOUR_S)
            time.sleep(0.3)
        if trigger == "a move":
            for node_id in (0, 1):
                result = cluster.run_command("cluster", "drain-node", node_id, *cluster.store_flags)
                assert result.returncode == 0, result.stderr
        cluster.advance_clocks(CHECK_DAY * DAY_S - cluster.offset_s)
        time.sleep(20)
        start_offset = json.loads(cluster.run_command("read", "--group", 0, "--count", 1, "--json").stdout)[
            "start_offset"
        ]
        return round((cluster.offset_s - append_times_s[start_offset]) / DAY_S, 1)


triggers = ["no trigger"] if "--control" in sys.argv else ["a move", "15 idle minutes"]
with ThreadPoolExecutor() as executor:
    ages_days = dict(zip(triggers, executor.map(measure_oldest_record_days, triggers)))
report_result(
    f"on day {CHECK_DAY}, the oldest readable record is at most {MAX_AGE_DAYS} days old",
    f"its age in days, by trigger: {ages_days}",
    max(ages_days.values()) <= MAX_AGE_DAYS,
)
