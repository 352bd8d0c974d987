# Forced recovery and rebuilds of the store: what the bugs taught

## Invariants

- `recover` [checks the store before it retires any replica](refused-recover-retires-replica.md), and [verifies the kept replica](recover-keeps-damaged-leader.md), because an archive is no source of a repair.
- A node executes exactly the printed plan. The request [names the expected log](superseded-during-recover-restarts-empty.md), and [expires with the command's timeout](delayed-recovery-request-applies.md).
- Logs are compared [by the epoch of their last entry](recover-plan-prints-current-term.md), and never by the current term.
- A generation must never repeat. It [comes from the time](generation-repeats.md), since every record of a counter can be lost with the store.
- A refusal is final only if no recovery can apply an earlier attempt, which affects [declines](recovery-applies-refused-fallback.md) and [mismatches](recovery-applies-mismatched-payment.md).

## Recurring causes

- A missing report counted as a missing replica, for [an inactive node](recover-ignores-inactive-node.md) and for [a member that the metadata did not list](recover-ignores-unlisted-member.md).
- The command acted on one sample of the status, so it [recovered healthy groups](recover-selects-healthy-group.md) and [retired a survivor that had resumed](recover-retires-returned-survivor.md).
- Rebuilt metadata is newer than every cache, so an outdated source reverted [retention limits](rebuild-store-reverts-metadata.md) and [placement](rebuild-reverts-added-node.md).
- A copy of a site has the identities of its original, and [overwrote](rebuild-store-overwrites-original.md) or [revoked](mistyped-copy-revokes-original-store.md) the original's store.
- The operator's attestation was wrong, and the supposedly stopped [leader](attested-node-keeps-acknowledging.md) or [pair](superseded-pair-keeps-serving.md) kept acknowledging.

## Rejected fixes

- [Dropping the kept replica's uncommitted entries](recovery-applies-declined-payment.md) can lose acknowledged writes.
- [Repairing from an archive](recover-keeps-damaged-leader.md) needs a transfer between generations, and fails once the operator has erased that node.
- [Random low bits in a generation](generation-repeats.md) order two recoveries by chance, so the lost one could stop the current one.
- [Refusing a rebuild while any node is silent](rebuild-store-reverts-metadata.md) would block failovers after the death of a node.
- [Inferring a power loss from similar record counters](rebuild-store-accepts-restored-site.md) accepted a restored site, and was removed.
