# `--resume` continued a pipe that had ended, and not the interrupted one

- **Found by:** a model tester of pass 1, in a fix of that pass.
- **Symptom:** With a common header line, 100 lines were appended twice.
- **Cause:** The newest run won, whether it had ended or not.
- **Fix:** An interrupted run goes first. An ended one counts as interrupted only after its lines have matched.
- **Test:** That of [the bug which this fix caused](resume-prefers-older-run.md). The command now refuses to choose.
