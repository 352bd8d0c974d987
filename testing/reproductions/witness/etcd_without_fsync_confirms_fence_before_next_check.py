# Expected failure: a race with the next check (journal/bugs/witness/unsafe-no-fsync-is-accepted.md).
"""Until its next check, a node accepts a fence from an etcd that has restarted with --unsafe-no-fsync.

It runs etcd_loses_fsync_after_init.py with a failover just after the restart of etcd.

Expected: the payment that needs the fence is not acknowledged. Duration: about 20 s.
"""

from support import run_variant

run_variant("etcd_loses_fsync_after_init.py", "--no-wait")
