# A leader's last write was deleted after its follower was reverted and the group had moved

- **Found by:** a model developer, while fixing [its parent](removal-deletes-last-conflicting-write.md).
- **Symptom:** A follower is reverted with its restart marker and wins alone, which is a documented window. The former leader has one more
  acknowledged payment. It returned after a move, and was deleted.
- **Cause:** Only the next append stores that an entry has committed. So this disk equals that of a leader which was cut off before it could replicate the payment.
- **Fix:** The replica first asks whether the group's log has its last entry. If not, it asks for its committed entries as before, and archives at least the entries after its commit index.
- **Cost:** A leader that fails under load and is replaced also keeps a small archive, which the status lists.
- **Tests:** `removal_keeps_only_the_unapplied_entries_and_only_if_they_have_a_record`, the table in `policy/removal.rs`, and the reproduction. That counted two records,
  of which the group has the first. It now requires each offset that the group lacks.
- **Remainder:** Without a move, the new leader overwrites the entry. That belongs to `reverted_follower_wins_alone`.

| Option | Result |
|---|---|
| Archive the whole replica | Each node that returns after its rebuild would keep a copy of the groups that it led. |
| Store the commit index before the reply | A second flush for each payment. |
| A new query and a new WAL record | They would protect only after `finalize-upgrade`. |
| Two queries, and a manifest that shrinks the archive (chosen) | No format changes. A late answer, or a crash before that manifest, archives the whole replica. |
