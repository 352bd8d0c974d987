# Expected failure: a race with the write-off (journal/bugs/refund-of-lost-hold-counts-twice.md).
"""A base that is taken between the return of a refunded hold and its write-off has that hold, so a restore creates money.

It runs returning_node_revives_refunded_lost_hold.py with a backup just after the return of the hold.

Expected: the restored cluster has the trial balance 0, and Alice has 100. Duration: about 50 s.
"""

from support import run_variant

run_variant("returning_node_revives_refunded_lost_hold.py", "--restore-base")
