# `TWINLOG_WITNESS_*` took precedence over `--node-config`

- **Found by:** A lead of pass 1, reproduced in pass 2.
- **Symptom:** A command for the cluster of a configuration file used the store of the shell's variables.
- **Cause:** The variables counted as flags.
- **Fix:** They are ignored if `--node-config` is on the command line. The flags still override the file.
- **Tests:** `node_config_flag_takes_precedence_over_the_variables_of_another_store`.
