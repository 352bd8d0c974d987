# A node acknowledged other metadata of the version that it had

- **Found by:** A fixer of pass 2, as a failure of a test in 1 of 16 runs.
- **Symptom:** A command on a copy of the store got no error. The node adopted nothing.
- **Cause:** By reading, only a push of a later version was compared with the store, and the node's own poll could come first.
- **Fix:** A differing push of the same version is compared too.
- **Tests:** `copy_of_the_store_is_refused_by_the_command_and_by_the_node`, when it meets that race.
