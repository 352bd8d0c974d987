# Expected failure: see journal/ledger/channel-repair.md.
"""`credits repair --accept-incomplete` keeps a credit whose debit is lost, if the payee's group has trimmed its record.

It runs accepted_incomplete_repair_leaves_remainder.py and accepts no alert in place of the repair.

Expected: the trial balance is 0. Duration: about 30 s.
"""

from support import run_variant

run_variant("accepted_incomplete_repair_leaves_remainder.py", "--require-zero")
