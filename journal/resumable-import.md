# Continuing an interrupted `append --records-file`

**Problem.** A killed run printed nothing, and the next one duplicated its records. After SIGKILL, the outcome of the
last batch is unknown even to someone who has counted the lines.

| Where the progress could be | Why not |
|---|---|
| A key in the group, written with each batch | It adds records that the file does not have. |
| Only producer sequences, derived from the file's hash | The group expires a producer after an hour, and a complete file could never be appended again. |
| Idempotency keys | They need format version 2, and the command must work before `finalize-upgrade`. |
| A file beside the input | The directory can be read-only, and a pipe has none. |
| **A file in the user's state directory** | Chosen. |

The file is found by cluster, group and the hash of the first line. It holds a checksum of the appended lines, and the
producer ID and sequence of the batch in flight, and is flushed before that batch is sent. If the producer has expired,
no attempt can still be applied, so a search of the log for that batch is final. It can be misled only by another writer
that appends exactly the same records.

A regular file continues by itself. A pipe does not: load scripts send identical lines on purpose after a failure, and
skipping those would be the same fault in the other direction. It warns, and continues with `--resume`.

**Cost.** One flush for each batch. A million lines of 80 B took 3.3 and 3.4 s, and 2.2 and 3.0 s with 0.1.0's command
against the same nodes, alternately, on a loaded machine whose disk the nodes shared.
