# Covered by: restore_fails_until_each_node_knows_of_its_end
"""A restore succeeds although a leader has not learned of its end, so the holds of that leader's groups never expire.

The steps are those of witness_outage_after_restore_stops_hold_expiry with --one-leader.
"""

import runpy
import sys
from pathlib import Path

import support  # noqa: F401  It takes the name of the result line from this script.

sys.argv.append("--one-leader")
runpy.run_path(str(Path(__file__).with_name("witness_outage_after_restore_stops_hold_expiry.py")))
