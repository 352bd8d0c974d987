# Covered by: removed_lists_neither_block_grants_nor_accumulate_nor_return
"""Lists that `access reset` has removed count toward the limit of 64 KiB for ever, so that no grant succeeds any more.

1. Restrict and reset names one after another, so that at most one has a list. Names of 255 bytes shorten the run.
2. Stop at the first failed grant, or after 300 names. Print the lists, and restrict the name `points`.

Expected: every grant succeeds, because `access list` shows no list. --control uses one name 300 times.
"""

import sys

from access_support import GuardedCluster, call_method, get_result_name
from support import create_payment, report_result

with GuardedCluster() as cluster:
    cluster.issue_certificate("points")
    for index in range(300):
        name = f"job-{0 if '--control' in sys.argv else index:0251}"
        if cluster.try_command("cluster", "access", "grant", name, "read", "--prefix", "").returncode:
            break
        cluster.run_command("cluster", "access", "reset", name)
    lists = cluster.run_command("cluster", "access", "list").strip()
    grant = cluster.try_command("cluster", "access", "grant", "points", "read,write", "--prefix", "loyalty/" * 32)
    payment = call_method(cluster.create_log_stub("points", 0).Append, create_payment(0, key=b"card/alice"))

report_result(
    "the grant succeeds, and a write to another prefix is PERMISSION_DENIED",
    f"after {index} names, `access list` prints {lists!r}; the grant exits with {grant.returncode} "
    f"{grant.stderr.strip()}; a write to another prefix: {get_result_name(payment)}",
    grant.returncode == 0,
)
