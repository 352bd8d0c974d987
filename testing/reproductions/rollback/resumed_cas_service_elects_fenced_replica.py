# Expected failure: a race with an election of the service (journal/bugs/rollback/resumed-cas-process-elects-fenced-replica.md).
"""All three CAS processes resume from one memory image without a fence, and the fenced replica starts alone and leads.

It runs resumed_cas_process_elects_fenced_replica.py with --all-images.

Expected: node 1 waits for a second node, or its balance includes the payment. Duration: about 45 s.
"""

import runpy
import sys
from pathlib import Path

from support import IS_CONTROL

sys.argv += [] if IS_CONTROL else ["--all-images"]
runpy.run_path(str(Path(__file__).with_name("resumed_cas_process_elects_fenced_replica.py")))
