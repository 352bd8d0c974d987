# A repair failed on nodes of the previous release

Found by a model tester of the ledger, as a regression of the fix of [in-doubt replays](../transfers/replay-pays-in-doubt-credit-twice.md). During an upgrade, a node of 0.5.0 refused each correction with a replay, because of the new field `replay_logical_times`.

Fix: the repair sets it only from format version 6.

Cost: before `finalize-upgrade`, an upgraded leader turns every replay into an in-doubt hold if an earlier repair has declared credits of that channel in doubt.

Test: `repair_sets_no_field_of_format_version_6_before_it`.
