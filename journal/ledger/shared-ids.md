# Idempotency keys and hold IDs of several names

## Problem

A restricted name can [use another's predictable ID first](../bugs/security/shared-idempotency-keys-and-hold-ids.md). Only the last two options were built.

| Option | Result |
|---|---|
| A namespace for each name, or each granted prefix | A retry pays twice after a first grant, a changed grant, or a certificate with a new name. |
| A namespace for each account | A key that is reused with another account pays again, instead of failing with `IDEMPOTENCY_MISMATCH`. |
| A second binding, after a mismatch with that of a name on other keys | Would close the idempotency keys by default, and equal retries stay safe. It needs the grant's prefix in each command, a renewal that keeps the first binding as long as the second, and it does not help holds. |
| Two open holds with one ID | A capture, a `Get` and a snapshot name a hold only by its ID, so a name with wider rights would capture the wrong one. |
| Allow IDs that look like a UUID without a grant | Keeps most programs running, but two services often use the UUID of one order. |
| A grant that confines a name from its first use | Changes no binding, so no retry pays twice. But each list was open until its operator opted in, and the flag needed its own merge rule. |
| Deny every ID without a grant (chosen) | Closes it by default, and changes no binding. A retry whose key lacks the grant is denied instead of getting its result. The operator must choose the prefixes. |

## What a default can close

Take two names with grants on different accounts, which send different requests with the ID `order-2` to one group.

- In one deployment they do so on purpose: an order is paid either with points or by card, and the group's single outcome for an ID decides which. The second request must fail, or the order is paid twice.
- In another they are unrelated, and the second request should succeed.

The requests and the access lists are equal, so no rule without the operator's input serves both. The second binding would serve the second deployment, and make the first pay twice without an error.
The grant is that input.

## The upgrade

To deny the IDs of existing lists at once would stop their payments. So a grant of `id` can be stored at format version 5, where 0.5.0 keeps it as an unknown operation and no node applies it,
and `finalize-upgrade` refuses until each name that writes has one. `access grant` only warns of a list without it: such a list is safe, and the denial names the missing grant.

`cluster retention` ignores an operator's access list. That is no hole, since an operator can reset that list, and writes the metadata to the store itself.
