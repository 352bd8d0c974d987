# Expected failure: see journal/bugs/rollback/late-mount-after-outdated-rebuild.md.
"""A node runs on the copy below its mount point if it lacks its record of the move, and no other node knows of that move.

It runs late_mount_after_outdated_rebuild.py, and deletes that record, as if its directories had been unwritable.

Expected: the balance includes every acknowledged payment. Duration: about 30 s.
"""

import runpy
from pathlib import Path

from rollback_support import enter_mount_namespace

enter_mount_namespace()
runpy.run_path(str(Path(__file__).with_name("late_mount_after_outdated_rebuild.py")), {"LACKS_MOVE_RECORD": True})
