# Ledgers and the rules of accounts

In 0.6.0, `eur/alice` could pay `jpy/alice`, a credit created a misspelled account, and a put overwrote a balance. A freeze bound only callers that added a condition.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where is a ledger declared? | In each group's log and state, so that every replica, backup and restore agrees on the entry from which it applies | In the metadata: a leader with an old copy would accept a put after the command has returned. |
| Where are the rules? | In every record of the balance: one byte for an open account with the minimum 0 | A row of their own: one more lookup for each debit and each credit |
| What does a credit to an absent account do? | It is rejected if its source had the ledger at the debit, which one bit of the credit says. | Rejecting all: a declaration under load would turn credits in transit into holds. |
| Is a put on an account logged? | Yes, as a refusal | Refusing it at admission: the repeat of a put from before the declaration must get its first result. |
| Which minimum applies? | The account's if the payer's is 0 or lower than it, and else the payer's | The higher of both: every existing caller sends 0, and would never reach an overdraft facility. So no caller can ask for exactly 0 on such an account. |
| Which minimum has an existing key? | None, so the caller's applies until one is set. | 0: the declaration would stop every deposit. |
| What returns to a frozen account? | Voids and expiries. That money has always been the account's. | A rejected credit, which an operator would have to refund after the freeze |

A change names the version that it replaces, so that a delayed attempt cannot undo a later change. Group 0 changes first, which orders two declarations that overlap.

## Cost

Instructions per call in the leader's and the follower's shard, by Callgrind on `shard_bench --groups 100 --accounts 5000`, as the difference between 60,000 and 20,000 calls.
A transfer has two credits, and its keys and its idempotency key have 24 bytes.

| | Before (e86e4581) | With [identity](payment-identity.md) | And `--ledger` |
|---|---|---|---|
| A payment | 34,100 | 34,800 | |
| A transfer | 82,800 | 88,300 | 89,500 |
| A transfer, with the storage jobs and the harness | 116,400 | 130,100 | 130,900 |

The budget was 5% of the saturated rate, and these counts exceed it. There is no further lookup or row. Most of the cost is bytes: each copy of a credit has 8 bytes, the payer and the key,
which makes about 170 bytes for this transfer. A pending credit takes about 170 bytes of memory instead of 100.
Two of the three copies are in the debit's own entry, which already has all three fields. Deriving those would save the most, but a compacted entry would then have to keep them.

## Where features meet

| With | Result |
|---|---|
| A failover | Decisions see uncommitted declarations and changes of accounts, like any other entry. |
| One copy with a tail | A declaration is answered like a seal, after two copies. A freeze can ask for `min_copies` 2. |
| A move or rebuild | The ledgers travel in the group's state, and the rules in the latest record of each key. |
| A forced recovery and its repair | Reversals and replays ignore the rules. The repair declares the ledgers of the other groups again, and until then the group enforces none that it has lost. |
| Backup and restore | The command, the state of a base and the `extension` column carry everything. A restore evaluates no rule, and needs a target of the backup's format version. |
| Retention | The latest record of a key outlives a trim. A record of an account cannot have `expires`. |
| A full disk | Declarations and changes of accounts are refused like appends. |
| Access lists | `manage` is a grant of its own, so that no existing `write` gains it. A minimum above 0 needs `read`, since it would test the balance. |
| A wrong clock | No rule reads a time. |
| The rolling upgrade | Before format version 7, the requests are refused, and no record has an extension. |

## Limits

- A key under the prefix that is no balance, or that every replica has lost, can be overwritten only after `ledger remove --group`. That group enforces no rule meanwhile.
- `held` omits holds from before the ledger, so such a hold can return into a closed account. It keeps the holds that `accept-loss` has written off.
- A replay into a group that has lost an account creates it without its rules.
