# Expected failure: see journal/bugs/view-returns-lost-payment-after-gap.md.
"""The documented view of a backup returns a payment that a forced recovery has lost before format version 6.

The steps are those of view_returns_lost_payment_after_gap.py, on a cluster of $TWINLOG_0_5. --control omits the trim.

Expected: the deltas 100 and 4. Duration: about 25 s.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--old-cluster")
runpy.run_path(str(Path(__file__).with_name("view_returns_lost_payment_after_gap.py")))
