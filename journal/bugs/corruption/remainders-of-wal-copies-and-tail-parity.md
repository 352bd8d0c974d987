# Three faults that the second WAL copy and the parity did not cover

A model tester found them in the first form of [that fix](unique-wal-damage-archives-later-records.md). No release had them.

| Reproduction | Symptom and cause | Fix | Test |
|---|---|---|---|
| `stale_first_wal_copy_hides_second` | A lost write left a valid, older first copy of a page, which recovery preferred. | A mirrored sector's trailer names its file and its used bytes, and the later copy wins. | `lost_write_of_one_copy_of_a_page_costs_no_entry` |
| `finalize_upgrade_leaves_single_copy_wal` | For up to ten minutes, the mirrored entries depended on older ones with one copy. | A checkpoint follows the change of the encoding. | `checkpoint_replaces_the_writes_from_before_format_version_6` |
| `scrub_gives_up_correctable_tail` | The scrub made a tail old that its parity corrects, so `recover` needed a new generation. | Such corruption only seals the tail, so that a running leader replaces it. | `scrub_reports_only_the_tail_with_a_corrupt_block` |

The cost is one checkpoint at `finalize-upgrade`, and a second read of a corrupt tail.
