# Covered by: credit_of_a_colocated_group_waits_for_its_replica_in_the_returned_rack
"""The loss of a rack reverses an applied credit of a group with both replicas there, although the other rack was up.

It runs pair_in_one_rack_lacks_repair_cursor.py without the trim. --control kills the rack, and keeps its disks.

Expected: the shop keeps each credit that it has seen. Duration: about 40 s.
"""

from support import run_variant

run_variant("pair_in_one_rack_lacks_repair_cursor.py", "--check-credit")
