# Expected failure: see journal/bugs/time/failover-between-clocks-expires-holds.md.
"""A successor that reboots before it leads counts the difference of two confirmed times as age, and expires a hold.

It runs failover_between_clocks_expires_holds.py with a successor that has no reading of the former leader's clock.

Expected: the capture succeeds, and the repeat is deduplicated. Duration: about 50 s.
"""

from support import run_variant

run_variant("failover_between_clocks_expires_holds.py", "--reboot-successor")
