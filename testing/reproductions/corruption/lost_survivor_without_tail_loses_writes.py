# Expected failure: no other disk has those writes (docs/guarantees.md).
"""The disk of a group's only active replica is lost, and no tail has the payments that it has acknowledged.

It runs lost_survivor_loses_writes.py on 2 nodes.

Expected: after at most one `recover`, the balance includes every acknowledged payment. Duration: about 20 s.
"""

from support import run_variant

run_variant("lost_survivor_loses_writes.py", "--two-nodes")
