# Expected failure: no node can tell its downtime from a step of its clock (journal/clients/late-start.md).
"""A consumer with `last_records=0` repeats old records if it starts while the whole site reboots.

It runs late_consumer_start_replays_records_after_reboot.py with a reboot of the witness too.

Expected: the consumer gets only the two new records. Duration: about 30 s.
"""

from support import run_variant

run_variant("late_consumer_start_replays_records_after_reboot.py", "--whole-site")
