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

## Whole appends

A batch of 1,024 lines could end inside an exported transfer, so a damaged file or a kill left a part of it applied.
A batch now holds whole appends. One request for each would also keep their boundaries, but needs a flush of the
progress file or a window of pending batches for each.

An export omits `last_in_append` where it is false, and the lines of a scan are fragments of appends, with gaps. A gap
alone therefore cannot mean a missing line, or the scans and trimmed exports of 0.2.0 would be refused. It counts as one
after a tombstone, a record without a key or a repeated key, which no scan has. A missing first line of an append cannot be detected.
