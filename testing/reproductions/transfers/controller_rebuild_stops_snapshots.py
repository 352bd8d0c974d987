# Covered by: replaced_node_stops_no_credit_snapshot_trim_or_backup
"""It runs rebuild_stops_credits.py with a dead node whose replicas the controller moves.

Expected: credits, snapshots, trims and the backup go on. Duration: about 90 s.
"""

from support import run_variant

run_variant("rebuild_stops_credits.py", "--controller")
