# With two nodes, a leader with a blocked client port keeps its groups

- **Found by:** the model that worked on its parent in pass 2.
- **Fix:** Open. `bug-leader-client-port-blocked.md` has the symptom and the cause.
- **Test:** The script, which is expected to fail.
