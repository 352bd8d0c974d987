# TLS and access lists: what the bugs taught

## Invariants

- A withdrawn certificate also loses its [open connections](withdrawn-certificate-keeps-access.md), and a timely renewal must [fail no call](renewal-fails-forwarded-calls.md).
- A rejected reload must not keep trust that the new files withdraw, by [a removed CA](invalid-certificate-blocks-ca-reload.md) or by [a revocation list](revoked-client-of-sibling-ca-keeps-access.md).
- A node applies the newest access lists that it has seen, even [with a full disk](full-disk-keeps-withdrawn-grants.md) or [without the witness](stale-access-list-stays-in-force.md).
- A refusal must not reveal a hidden balance, through [its failed index](debit-grant-reveals-balance.md) or [an exact overflow limit](credit-grant-reveals-balance.md).
- Grants cover every namespace that callers share, including [idempotency keys, hold IDs](shared-idempotency-keys-and-hold-ids.md) and [producer IDs](id-grant-omits-producer-ids.md).

## Recurring causes

- The TLS library checked less than the code assumed. It [checks no trust anchor against a list](revoked-intermediate-ca-keeps-access.md), and [skips some lists silently](crl-with-directory-name-is-ignored.md).
- A CA file without an issuer is ambiguous. Rules for it [trusted a revoked CA](own-unlinked-ca-keeps-revoked-ca-trusted.md) or [stopped a healthy cluster](unrelated-revocation-stops-cluster-of-two-cas.md).
- The leader built a page before another node filtered it, so its boundaries revealed [hidden IDs](hold-scan-reveals-hidden-hold-ids.md) and [sizes](read-limit-reveals-size-of-redacted-records.md).
- A [restored](empty-node-applies-restored-access-lists.md) or [rebuilt](rebuild-drops-lost-metadata-edit.md) store brought back a withdrawn grant.
- Secrets escaped through [error messages](s3-error-reveals-session-token.md) and [default file modes](backup-directory-is-world-readable.md).

## Rejected fixes

- [Following revocations only through the presented chain](revoked-ca-above-trusted-ca-keeps-access.md) failed, because a client can omit the revoked CA.
- [Rounding the byte limit of a read](read-limit-reveals-size-of-redacted-records.md) hides nothing, because a writer can pad the page to any boundary.
- [Redacting the tombstone of a hidden hold](restricted-scan-keeps-closed-hold.md) would reveal its ID.
- [Checking a snapshot's grant only at its end](snapshot-ignores-withdrawal.md) would miss a withdrawal that is undone meanwhile.
- [Replacing the session ticket key](resumed-session-locks-out-renewed-client.md) for one expired certificate would end the resumption of all other clients.
