# Covered by: restore_fails_until_the_store_has_recorded_its_end
"""A restore that is interrupted in its last waits counts as complete, although the time of its groups stands still.

The steps are those of witness_outage_after_restore_stops_hold_expiry with --interrupt.
"""

import runpy
import sys
from pathlib import Path

import support  # noqa: F401  It takes the name of the result line from this script.

sys.argv.append("--interrupt")
runpy.run_path(str(Path(__file__).with_name("witness_outage_after_restore_stops_hold_expiry.py")))
