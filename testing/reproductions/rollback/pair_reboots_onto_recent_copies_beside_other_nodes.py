# Expected failure: a race with the next report of a WAL position (journal/protocol/wal-position-keepers.md).
"""Both replicas reboot onto copies before the other nodes have heard of a later write, and lose it without an error.

It runs other_nodes_show_unrecorded_copies.py with a power loss just after the payment.

Expected: the acknowledged balance, or an error. Duration: about 20 s.
"""

from support import run_variant

run_variant("other_nodes_show_unrecorded_copies.py", "--no-wait")
