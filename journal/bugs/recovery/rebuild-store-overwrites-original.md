# `rebuild-store` for a copy overwrote the original's store

- **Found by:** A model tester of pass 1, who attacked the fixes of the operator's commands.
- **Symptom:** With the copy's endpoints and the original's witness settings, every node of the original exited.
- **Cause:** The copy's nodes had lost their store, so they could not show that the command used another one.
- **Fix:** Before it replaces stored metadata, the command refuses if a node is active at its stored address and also answers at
  another cached one.
- **Tests:** The script of this name.
