# A node's former machine with a wrong store prefix takes over

- **Found by:** a model tester of pass 1.
- **Symptom:** After the listed machine fails, it leads the group, which is then unavailable.
- **Cause:** A store without this cluster ends the poll of the other nodes in `address_check.rs`.
- **Fix:** Open, not tried. Keep polling them.
- **Test:** The reproduction of this name, which is expected to fail.
