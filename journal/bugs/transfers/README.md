# Transfers, holds and their repair: what the bugs taught

## Invariants

- A channel [never logs a credit without its predecessor](outdated-leader-skips-credit.md), because the repair relies on equal positions implying equal prefixes.
- A credit normally [waits until its debit is in both racks](recovery-reverses-credits.md). It does not in a complete rack cut, or if the holder there is [slow or full](excluded-remote-holder-lets-rack-loss-reverse-credit.md).
- Every credit that relies on a tail [sets a holding cursor](tail-leaves-other-rack-without-repair-cursor.md), so that trims keep the records that a repair would need.
- No credit of a lost debit may apply after the repair. The generation is [checked when a delivery is logged](queued-credit-is-applied-after-repair.md), and [the log has a generation fence](late-delivery-is-applied-after-repair.md) for later leaders.
- A lost record [causes a rejection only once no source can restore it](repairable-damage-rejects-credits-and-drops-timers.md).

## Recurring causes

- A command succeeded at a wrong trial balance, because it [skipped the repair](recover-skips-credit-repair.md) or [ended the alert after an incomplete one](accepted-incomplete-repair-leaves-remainder.md).
- A repair's plan became outdated through [another repair](concurrent-repair-reports-false-reversals.md) or [a second recovery](delayed-repair-replays-lost-debit.md).
- Two copies counted as two racks, although [a pair was within one rack](pair-in-one-rack-lacks-repair-cursor.md) or [a tail had left the other one](drain-of-remote-holder-lets-rack-loss-reverse-credit.md).
- Keeping data for a repair blocked progress, in [a follower's catch-up](repair-cursor-blocks-catch-up.md) and in [the outbox](trim-of-pending-debit-fills-outbox.md).
- An ID repeated after a forced recovery, so a refund [paid nothing](refund-of-reused-id-pays-nothing.md) or [paid another payer's credit](local-rejected-credit-reuses-id-after-recovery.md).

## Rejected fixes

- [A recent proof of leadership for each delivery](outdated-leader-skips-credit.md) missed a leader that was replaced within that time.
- [Omitting the cursor while a tail is in the other rack](tail-leaves-other-rack-without-repair-cursor.md) lost money, because a cut moves the tail.
- [Polling the store after each election](late-delivery-is-applied-after-repair.md) would stop credits after a handover in a witness outage.
- [Deleting a lost hold at its expiry](lost-hold-blocks-all-snapshots.md) would decide on unreadable data, and drop the amount silently.
