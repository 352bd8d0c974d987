# Two recoveries that kept different nodes both reported success

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** Both commands exited with 0, although one kept replica was superseded.
- **Cause:** Any leader of the new generation counted as success.
- **Fix:** A replica reports whether a recovery that kept it has started its generation. The command requires that, and otherwise
  names the other recovery as the cause.
- **Tests:** `only_the_recovery_that_started_the_generation_is_complete`, and the script of this name.
