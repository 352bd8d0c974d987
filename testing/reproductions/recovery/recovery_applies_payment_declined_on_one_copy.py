# Covered by: decline_is_final_only_if_the_peer_can_have_no_other_attempt
"""A forced recovery loses an OVERDRAFT with `logged` that had one copy, and applies an earlier attempt of that payment.

It runs recovery_applies_refused_fallback.py with min_copies = 1, and a debit before the repeat.

Expected: the declined payment is not applied, or its decline lacks `logged`. Duration: about 20 s.
"""

from support import run_variant

run_variant("recovery_applies_refused_fallback.py", "--overdraft")
