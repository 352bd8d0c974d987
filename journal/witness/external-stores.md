# Versions and absent keys on etcd and S3

## Problem

R13 requires that a stale leader gains nothing from a store that was emptied. Two properties of real stores break that:
etcd's revisions restart, and MinIO 2025-01 applies a `PUT` with `If-Match` to an absent key (the conformance suite asserts this).

## etcd

Comparing `mod_revision` is the usual CAS. But a rebuilt store hands out the same revisions again, so a cached one can match
a new register. Values never repeat, so the backend compares the value. That adds about 60 bytes to a call.

## S3

| Option | Verdict |
|---|---|
| Refuse such a store at `cluster init` | Safe, but it excludes MinIO. |
| Read the register before each CAS | Covers a key that is already absent, but not a store that is emptied between the two requests. |
| Read an identity key after each batch | Covers an emptied store at any time, because no node writes that key. It does not cover one deleted register. |
| Both, and only on a store that needs them | Chosen. Each process finds out with one write to a fresh key. |

Reads are checked against the identity key too. Otherwise the register that a stale write created would be accepted at the
next read, as that leader's own success (R4). A rebuild replaces such leftovers.

The guard doubles the requests of a fence. A rack cut with 4,000 groups at 150,000 writes/s stalled for 3,649 ms on MinIO,
which matches its 1,200 to 1,500 guarded calls per second, and for 341 ms on etcd. The unguarded cost was not measured.

## Metadata

etcd takes 1.5 MB per request by default, and every node polls the metadata. So all backends store it as immutable chunks and
a small head, which is the only value that a poll reads and an update swaps.

## What failed

The first version of "create replaces an invalid register" used the value that came back with the conflict. S3 returns none,
which only the run on MinIO showed.

## Other releases of etcd

On etcd 3.4.23, 14 of the 16 store tests pass. The two that fill the quota never reach it, because that release does not count the puts of nested
transactions. The sources of 3.5.21 and 3.6.4 do not either. No release from 3.5 on has been run.

## The checks of S3's responses

No redirect is followed, and any other response than these is a failed request.

| Response | Counts only with |
|---|---|
| 404, 409 or 412 | The error code `NoSuchKey`, `PreconditionFailed`, `ConditionalRequestConflict` or `OperationAborted`. |
| 200 to a `PUT` | An empty body, and `x-amz-request-id` or the value's MD5 digest as the ETag. |
| 200 to a `GET` | A valid [checksum](#keys-and-values). An invalid value must have its MD5 digest as the ETag, and be returned again after a probe. |
| Success of a `DELETE` | Status 204, or 200 with an empty body and `x-amz-request-id`. |

A store that applies a `PUT` with `If-Match` to an absent key gets these further requests:

| Request | Protects against |
|---|---|
| Reads of the register, before each CAS | A register that is already missing. |
| A read of `identity/STORE_ID`, after each batch | A store that was emptied at any time. Only operator commands create that key. |
| After a forced recovery, a read of `identity-anchors/STORE_ID` with each of the identity | A recovery rewrites the identity, which could restore a deleted one. It then counts only with this key. |
| A record of each written value in `chains/`, which every read checks | A register or metadata head that is deleted while a write is delayed. That write does not count, and the key stays missing. |
