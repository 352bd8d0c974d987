# The witness and its stores: what the bugs taught

## Invariants

- A write counts only if the reply proves that the store has that value. [A proxy's redirect](s3-redirect-counts-as-fence.md) or [a corrupt reply](cas-corrupt-reply-counts-as-fence.md) has an unknown outcome.
- An uncertain reply justifies no destructive step, such as [revoking the store](s3-corrupt-reply-revokes-store.md) or [deleting chunks of the metadata](s3-cached-reply-deletes-metadata.md).
- [No acknowledgement rests on a probe](relay-probes-other-store.md), because an answer says nothing about the node's own record.
- A process of the CAS service that cannot prove its directory current [needs the reports of both others](cas-service-serves-after-rollback.md). That entry also proves which rollbacks no rule can detect.
- One flipped bit, [in a file](cas-bit-flip.md) or [in a message without TLS](cas-corrupt-replication-undoes-fence.md), must not undo a fence.

## Recurring causes

- A store behaved differently than assumed. MinIO [applies `If-Match` to an absent key](minio-deleted-register-admits-stale-fence.md), and etcd's quota [ignored nested transactions](etcd-writes-bypass-quota.md).
- Small heartbeats arrived while real requests failed, so a CAS leader kept leading with [a blocked port](cas-leader-port-blocked.md) or [without large packets](cas-leader-cannot-replicate.md).
- A running client kept [a token](etcd-token-hides-restore.md) or [a CA file](s3-ca-is-not-reloaded.md) that had become invalid.
- Clients added load to a slow store, through [new connections](slow-etcd-causes-reconnect-storm.md) or [a growing window](minio-rack-cut-settles-late.md).
- Every write adds to a store's history, which [slowed a versioned bucket](solo-batches-grow-store-history.md) and [fills an etcd that nobody compacts](etcd-grows-without-root.md).

## Rejected fixes

- [Requiring both other processes at every start](cas-service-accepts-memory-image.md) would need an operator for any crash while one process is down.
- [Ignoring a new term while boot IDs are unchanged](cas-election-stops-restarted-survivor.md) lost a write, because a memory image keeps its boot ID.
- [Restoring the previous revision of an invalid value](etcd-corrupt-request-with-lost-reply.md) could undo a confirmed fence.
- [Repeating a suspicious read](s3-corrupt-reply-revokes-store.md) proves nothing, because a proxy can corrupt every reply alike.
- [Timeouts that grow with the node count](slow-etcd-causes-reconnect-storm.md) would delay every failover of a large cluster.
