# Expected failure: see journal/cluster/metadata-merge.md.
"""After `rebuild-store`, another grant to the same name drops a lost grant, although the node that has it returns.

It runs rebuild_drops_lost_metadata_edit.py with a grant instead of a withdrawal as the lost edit.

Expected: both nodes allow the granted read. Duration: about 40 s.
"""

from support import run_variant

run_variant("rebuild_drops_lost_metadata_edit.py", "--lost-grant")
