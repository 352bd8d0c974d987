# Idempotency keys and hold IDs of several names

## Problem

A restricted name can [use another's predictable ID first](../bugs/shared-idempotency-keys-and-hold-ids.md). Only the chosen option was built.

| Option | Result |
|---|---|
| A namespace for each name, or each granted prefix | A retry pays twice after a first grant, a changed grant, or a certificate with a new name. |
| A namespace for each account | A key that is reused with another account pays again, instead of failing with `IDEMPOTENCY_MISMATCH`. |
| A second binding, after a mismatch with that of a name on other keys | Would close the idempotency keys by default, and equal retries stay safe. It needs the grant's prefix in each command, a renewal that keeps the first binding as long as the second, and it does not help holds. |
| Two open holds with one ID | A capture, a `Get` and a snapshot name a hold only by its ID, so a name with wider rights would capture the wrong one. |
| Deny every ID without a grant | Closes it, but denies each restricted program of 0.5.0 that follows the advice to use random IDs, and those gain nothing. |
| A grant that confines a name from its first use (chosen) | Changes no binding, so no retry pays twice. A retry whose key lacks the grant is denied instead of getting its result. The operator must choose the prefixes. |

## What a default can close

Two holds cannot share an ID, so of two names that both use `order-2`, one is refused. The requests differ only in names and accounts that each is entitled to.
Any rule without the operator's input therefore refuses the later one, which is the bug, or forbids such IDs to every restricted name.

That proof covers only hold IDs. For idempotency keys the second binding is a fix that is left to try. It changes the command format and the path that prevents
double payments, and there was no time to simulate it.
