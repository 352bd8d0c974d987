# With etcd, a rebooted solo leader can stamp a wrong time

- **Found by:** the model that worked on its parent in pass 2.
- **Fix:** Open. `bug-rebooted-solo-leader-stamps-wrong-time.md` has the symptom and the cause.
- **Test:** The script, which is expected to fail.
