# Formats that can change on a live cluster

## Problem

In 0.1.0 the peer hello and the data directory needed equal versions, and frames, hard state, registers and the manifest
were postcard encodings of the structs in memory. Postcard is positional, so any new field was a format break, and the
rolling upgrade would have stopped at its first node. Most fixes of 0.2 need a new field. Release 0.1.0 cannot be changed,
so everything had to work with what it already does: it compares two numbers of the hello for equality, reads no version
in a frame, and takes an unknown WAL record for corruption, which it "repairs" by cutting off that replica's log.

The options below were compared by reading both code bases. Only the sizes were measured.

## How a link changes its version

| Option | Result |
|---|---|
| Agree on a version in the handshake, and reconnect after the finalization | Every link of the cluster ends at once under load, and every group resynchronizes. A leader with a version 2 entry must also hold it back from a follower that still has a version 1 link. |
| Keep the link, and switch when both reports name the new metadata | No reconnect, but the leader must still hold entries back, or wait with new commands until its slowest peer has polled the store. |
| Each frame names its version, and a newer frame raises the receiver (chosen) | Nothing waits. It is sound because the version rises only after every node runs a release that decodes it. |

The report's flags byte had five unused bits, which 0.1.0 always sends as zero, so four of them hold the version and a
version 1 frame is unchanged. A version 2 frame is 2 bytes longer plus its extension fields, and needs no further copy.

A node can go back to 0.1.0 between the command's check and its write. That process would parse a newer frame as a version 1
frame with a malformed last item, after it had handled the earlier ones. So the version is mixed into the checksum, and
0.1.0 refuses the whole frame.

The hello has no spare byte for a range. It needs none: each side sends its lower bound, and checks the other's against its
own upper bound.

## Keeping 0.1.0 out of a newer directory

The first idea was that saving the new metadata marks the directory, since 0.1.0 refuses cached metadata of version 2. That
is wrong twice. A follower can log a version 2 entry before it has the metadata. And 0.1.0 looks at the metadata only after
its recovery, which by then has cut off the log and written to the WAL. It does read the header of the file `node` first,
so that header is the directory's version, and the WAL job and the manifest job write it before anything else once the version
has risen. A flush otherwise pays two atomic loads. The write needs free space, so a node whose disk has none at that moment
waits as it does for any other write.

## Types of their own

| Option | Result |
|---|---|
| A mirror struct and two conversions per type | Converts and allocates on the frame path, for the entries of each append. |
| Serde's `remote` derive (chosen for version 1) | A separate definition fixes the bytes, nothing is converted, and a new field in memory does not compile until the definition names it. |
| Protobuf (chosen for the manifest and the report's extension in version 2) | A later version adds a tag instead of a second copy of ten types. The sample manifest of the golden test grows from 253 to 392 bytes, which is the worst case, because nearly all its values take one byte: the cost is a byte per field. |

Hard state, registers and the restart marker did not change, so they keep their layout and its number.

The golden bytes of version 1 were printed by the encoders of 0.1.0, not by the new code.

## Does the upgrade test notice a mistake?

Each mistake was made on purpose, and the tests were run.

| Mistake | Result |
|---|---|
| A WAL record of version 2 before the finalization | **Missed at first.** With tiny files, a checkpoint had passed the record before 0.1.0 opened the directory. A test without checkpoints now makes 0.1.0 replay a whole WAL, and catches it. |
| The header of `node` stays at version 1 | Caught by the test of the refusal |
| The WAL is flushed before that header | Caught by a storage test with power losses, and by the simulation |
| A frame does not raise its receiver | Caught by the simulation |

## Fields that an old node ignores

New protobuf fields of the API seemed to need no gate beyond the new leader's refusal. But the Rust client calls the leader
directly, and a leader of 0.1.0 drops `idempotency_key` and appends every repeat. So the client refuses such an append while
its metadata has version 1. Refusing at once was wrong too: only errors make the client fetch metadata, so a client that
connected before the finalization would have been refused after it. The append therefore waits for one refresh. A generated
client that calls a node of 0.1.0 cannot be protected, and `docs/reference/api.md` says so.

## Programs that drop fields of the metadata

`cluster drain-node` of 0.1.0 cut an idempotency window of 30 days to 7: it decodes the metadata, loses what it does not know,
and writes the rest. The options were compared by reading both old releases.

| Option | Result |
|---|---|
| Keep unknown fields in every edit | prost has no support for it, and it does nothing about released programs. |
| Nodes refuse metadata that lacks a field | The store then holds a version that no node adopts, and each later edit builds on it. |
| A layout number in the head that old programs refuse (chosen, from version 3) | Both releases check it before any write. Nodes of 0.2.0 must read the head, so it cannot protect version 2. |
| Nodes restore the fields and repair the store (chosen too) | Covers version 2, and a `rebuild-store` of 0.1.0 on an empty store, which has no head. It is sound because no other edit unsets the window or lowers a generation. A node of 0.2.0 has the short window until its next poll. |

This release compares the stored size of the metadata with the size of what it decoded, and edits nothing if they differ.

## The migration from version 1

Version 2 never rewrote data, so the migration only raises the header of `node`. It is a command and not a start flag, because
a flag stays in a unit file and would migrate the next restored backup too. The store keeps version 1 until
`finalize-upgrade`. A member ignores that, but an empty node must not join such a cluster, since it may still run 0.1.
