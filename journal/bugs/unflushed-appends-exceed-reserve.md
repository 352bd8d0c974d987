# Appends that wait for a flush can exceed the reserve file

- **Found by:** a model tester. 0.5.0 has the bug too.
- **Symptom:** Another program fills the disk while over about 24 MB of admitted appends wait for a slow flush. Reads and trims then fail until space is freed or the node restarts. Nothing acknowledged is lost.
- **Cause:** Trims and reads wait behind that batch, and nothing bounds the admitted bytes by the size of the reserve file. The second copy of the WAL has lowered that size from about 36 MB.
- **Fix:** Open, and not attempted. A bound on the unflushed bytes would also limit the throughput of a node with little data, whose reserve file is small.
- **Test:** The reproduction of this name, which is expected to fail.
