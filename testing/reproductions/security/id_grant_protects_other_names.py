# Covered by: name_with_a_grant_of_ids_uses_no_other_idempotency_key_or_hold_id
"""A name whose grant of `id` has its own prefix cannot take the idempotency key or the hold ID of another name.

The steps are those of shared_idempotency_keys_and_hold_ids with --grant-ids.
"""

import runpy
import sys
from pathlib import Path

import support  # noqa: F401  It takes the name of the result line from this script.

sys.argv.append("--grant-ids")
runpy.run_path(str(Path(__file__).with_name("shared_idempotency_keys_and_hold_ids.py")))
