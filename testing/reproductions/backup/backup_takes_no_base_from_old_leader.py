# Covered by: required_base_of_an_intact_group_uses_no_field_of_version_6
"""`backup run` of this release cannot copy a trimmed group from a leader of 0.5.0, so the backup gets no snapshot.

Steps: trim a group on nodes of 0.5.0, wait for its compaction, and start a backup. --control omits the trim.

Expected: the backup succeeds, as the commands of the new binary must during an upgrade. Duration: about 20 s.
"""

import time

from operator_support import OperatorCluster
from support import IS_CONTROL, TWINLOG, find_binary, report_result
from upgrade_support import MixedCluster

NODE_FLAGS = ["--set", "storage.small_files=true", "--set", "shard.maintenance_interval=1s"]


class MixedOperatorCluster(MixedCluster, OperatorCluster):
    pass


with MixedOperatorCluster(2, NODE_FLAGS, find_binary("TWINLOG_0_5")) as cluster:
    cluster.start_cluster(1)
    for index in range(300):
        cluster.append_values(0, [bytes(20_000)], [0, 1], key=b"key/%d" % (index % 5))
    if not IS_CONTROL:
        assert cluster.run_command("trim", "--group", 0, "--before", 290).returncode == 0
    time.sleep(5)
    url = cluster.directory / "backup"
    result = cluster.run_command("backup", "run", "--to", url, "--once", "--timeout", "6s", binary=TWINLOG)
    got = result.stderr if result.returncode else "the backup succeeds"
    report_result("the backup succeeds", got, result.returncode == 0)
