# Upgrades: what the bugs taught

## Invariants

- A new field of a request is sent only from the format version that introduces it, or has a fallback, because old nodes reject unknown fields of the log API. [A client's probe](read-probe-is-rejected-by-old-nodes.md) and [the repair of credits](repair-fails-on-nodes-of-previous-release.md) broke this rule.
- A new safety check [writes its evidence before the finalization, and requires it only afterwards](upgraded-node-waits-for-old-nodes-after-etcd-restart.md), since old nodes never provide it.
- A check of releases must get an answer from every process. One that is [down](finalization-passes-stopped-witness.md) or [without a majority](release-check-passes-unready-process.md) can return with its old behavior.
- An operator must be able to replace a lost node before the finalization. Twice [the removal and the finalization required each other](lost-holder-blocks-finalize-upgrade.md), the first time [after a migration](migrated-cluster-cannot-replace-node.md).
- If old data cannot show whether a repeat equals its original, [the outcome is unknown](trimmed-old-result-hides-other-amount.md).

## Recurring causes

- A guard passed when its record was missing, and the earlier release had written none. Nodes thus [started on a bare mount point](late-mount-after-migration.md).
- The old release did not maintain new state. It [dropped unknown metadata fields](old-command-expires-idempotency-key.md), or [left a record outdated](outdated-move-record-blocks-upgrade.md).
- A new auxiliary file [made the start fail](origin-file-blocks-start.md) when it could not be written.
- A search for information that an old format lacks [stalled a node](old-retries-stall-node.md), or [ended too early](large-records-hide-other-amount.md).

## Rejected fixes

- [Exempting only the nodes without an attestation](upgraded-node-waits-for-old-nodes-after-etcd-restart.md) would fail after a step back to the old release.
- [Rewriting the metadata when a migrated node starts](old-command-expires-idempotency-key.md) would not exclude an old command, which can run while the nodes are stopped.
- [Answering an incomparable repeat with a mismatch](trimmed-old-result-hides-other-amount.md) would say "not applied", after which a correct retry pays twice.
- [Refusing every empty directory without a record](late-mount-at-upgrade.md) stopped the recovery of disks that were lost together with the store.
