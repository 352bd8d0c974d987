# Covered by: pause_between_the_reads_of_both_clocks_is_no_offset
"""With equal clocks, a node that loses its CPU between the reads of its two clocks moves no deadline.

It runs failover_to_slower_clock_fails_check.py with such pauses.

Expected: no violation. Duration: about 35 s.
"""

from support import run_variant

run_variant("failover_to_slower_clock_fails_check.py", "--pause")
