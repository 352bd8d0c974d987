# Expected failure: see journal/bugs/backup/view-returns-lost-payment-after-gap.md.
"""The documented view of a backup returns a payment that a forced recovery has lost before format version 6.

The steps are those of view_returns_lost_payment_after_gap.py, on a cluster of $TWINLOG_0_5. --control omits the trim.

Expected: the deltas 100 and 4. Duration: about 25 s.
"""

from support import run_variant

run_variant("view_returns_lost_payment_after_gap.py", "--old-cluster")
