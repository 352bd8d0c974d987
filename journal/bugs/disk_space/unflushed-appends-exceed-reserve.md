# Appends that wait for a flush can exceed the reserve file

- **Found by:** a model tester. 0.5.0 has the bug too.
- **Symptom:** Another program fills the disk while over about 24 MB of admitted appends wait for a slow flush. Reads and trims then fail until space is freed or the node restarts. Nothing acknowledged is lost.
- **Cause:** Trims and reads wait behind that batch, and nothing bounds the admitted bytes by the size of the reserve file. The second copy of the WAL has lowered that size from about 36 MB.
- **Also:** `--consumers --seed 3100571` at 55757431 reaches this state on a holder, where the deletion of a tail waits behind the writes of that tail.
- **Fix:** Open. Three designs were examined by reading, and none was built:
  - A bound on the admitted bytes. The reserve file of a node with little data is smaller than two copies of one append of 2 MiB, and each peer may have a window of 8 MiB in flight.
  - A reserve file that grows during a slow flush. It misses a disk that fills before the next check, and on a shared file system it takes the space of the other nodes twice.
  - An exit of the process, which drops the batch. Without a supervisor, that turns a wait for space into a stopped node.
- **Test:** The reproduction of this name, which is expected to fail.
