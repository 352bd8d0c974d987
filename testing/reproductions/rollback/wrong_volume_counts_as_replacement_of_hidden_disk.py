# Expected failure: see journal/bugs/rollback/wrong-volume-counts-as-replaced-disk.md.
"""A node that cannot see its disk runs on another volume, and acknowledges a payment there that the real disk then hides.

It runs wrong_volume_counts_as_replaced_disk.py with a node in a mount namespace that lacks its disk.

Expected: the group resumes by itself with both payments, in generation 1. Duration: about 45 s.
"""

from rollback_support import enter_mount_namespace
from support import run_variant

enter_mount_namespace()
run_variant("wrong_volume_counts_as_replaced_disk.py", "--hidden-disk")
