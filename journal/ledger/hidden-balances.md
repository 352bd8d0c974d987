# What a grant reveals about a balance

## Problem

A name without `read` found exact balances from [refused debits](../bugs/security/debit-grant-reveals-balance.md) and from [overflows](../bugs/security/credit-grant-reveals-balance.md).
None of the rejected options was built.

## Overflows

A balance has 64 bits, so some credit must fail, and its failure compares the balance with a limit.

| Option | Result |
|---|---|
| A limit on the sum of an append | The search takes about 2,100 calls instead of 63. |
| A lower, fixed limit | The account still takes its owner's credits, but the search is the same. |
| A secret limit for each key | Needs a secret that all nodes and backups keep. A name that has reached it sees each later change exactly. |
| A maximum total for each grant | Needs a counter that spans groups, and a value from the operator. |
| A random limit for each attempt (chosen) | With limits from 2^61 to 2^62, two balances that differ by d change the probability of one outcome by d / 2^61. Telling balances a million apart takes about 10^12 attempts or more, after the name has visibly credited 2^61. |

The limit is not part of the fingerprint, and a refusal is logged under the request's ID, so a repeat gets the first outcome.

## Overdrafts

A debit must be refused if it is not covered, and its caller must learn that, so descending debits always find a balance. What can be hidden is that a debit
was covered although nothing was applied.

| Option | Result |
|---|---|
| Omit `failed_index` | The code still tells: a void of an unknown hold after the debit gives `HOLD_NOT_OPEN` exactly if the debit is covered. |
| Report every later refusal as `OVERDRAFT` | A wrong answer to an honest caller |
| Evaluate the overdraft last, and hide its index (chosen) | Every refusal is true, and none depends on whether one debit was covered. |

Later records see the balance after an uncovered debit. If they saw the one before it, a chain of large debits could turn one bit into a certain overflow.
