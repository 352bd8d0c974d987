# The holder of a leader without a register was safe to stop

Found by a model tester of the operator's tools. After `rebuild-store`, an approved restart of the holder left its groups down.

Cause: a change of holder needs a fence, and the status never asked whether the leader can write its register.

Fix: the holder is required unless its leader can, and `--safe-to-stop` makes that leader check the store. A leader without a register keeps a draining holder. Cost: one more round of reports.

Test: `holder_must_run_if_its_leader_cannot_move_the_tail_or_cannot_fence`. Script: `holder_without_register_is_safe_to_stop.py`.
