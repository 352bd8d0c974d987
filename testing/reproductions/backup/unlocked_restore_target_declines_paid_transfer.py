# Expected failure: a cluster without --for-restore serves from its creation (docs/known-issues.md).
"""Before a restore, a target that was created without `--for-restore` declines the retry of a paid transfer.

It runs unlocked_restore_target_answers_empty.py and accepts no refusal of the restore in place of a right answer.

Expected: the retry is not declined. Duration: about 15 s.
"""

from support import run_variant

run_variant("unlocked_restore_target_answers_empty.py", "--forbid-decline")
