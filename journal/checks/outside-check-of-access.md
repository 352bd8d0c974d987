# An outside check of access lists, histories and relays

A model that wrote none of this code read the code behind each promise, and then tried it on a local cluster: 8 nodes, TLS,
`limits.max_mesh_nodes=4`, generated stubs and the command line. All times are from a busy machine.

## Method

`testing/reproductions/security/histories_and_grants_under_faults.py` sends puts, deletes, adds, transfers and holds to random nodes, at a few hundred per second.
Meanwhile other threads page through histories, and a name restricted to `shop/` reads and tries forbidden calls. A relay is killed, a leader paused,
the racks cut, a node stopped and another wiped. The script compares the recorded replies with the final logs. It then checks time ranges before and after
two trims, each with and without rack A. The rows marked "once" were tried with a script that is not kept.

## Promises and results

| Promise | Result of one run |
|---|---|
| A history has every change acknowledged before it, in order, across pages and failovers | Holds in 229 histories under faults |
| A change names its credits, and its new and closed hold | Holds in 20,056 changes |
| Time ranges are exact, and `trimmed` is set if changes are missing, but not for a later range | Holds in 384 ranges. 48 whole histories of `twinlog history` agree too. |
| Appends, transfers, `Get`, `History`, `Scan` and cursors outside a grant are denied on every node | Holds in 2,820 calls |
| `Read`, `History`, scans, holds and pending credits show no other key | Holds in 2,350 replies |
| `Consume` and `Subscribe` redact exactly the other keys | Holds in 103,512 records, after the faults |
| The writer's name survives a relay | Holds in 11,391 appends. A `writer` set by the client is ignored (once). |
| The hold of another key cannot be captured | Holds (once). An exact repeat of its owner's capture returns the stored offsets, and changes nothing. |
| A client cannot move or delete a holding cursor, or read the lists | Holds (once) |
| A backup works with the documented grants, and fails with `read` on a prefix | Holds (once) |
| A list is in force after a kill and a restart without the witness | Holds (once) |
| Revocation ends connections within about 3 s | An active `Batch` stream ended after 1.2 s, and all nodes then refused (once) |
| Trims, cursor changes and grants are logged with the caller | Holds (once). Relays and leaders log no copy, and a line break in a name is escaped. |
| A killed, stopped or paused relay costs only time | No failed call with an idempotency key, and at most 0.11 s (once) |
| A relay that is cut off costs only time | **Broken, fixed** (2) |
| `credit` without `read` reveals no balance | **Broken, fixed** (1) |
| Relays are off while release 0.4 may run | **Broken, fixed** (3) |

## Findings

1. **A name with only `credit` read an exact balance in 40 refused calls.** Two adds overflow, and `failed_index` tells whether the first did.
   A `delta` beyond ±2^52 now needs `read`. Hiding the index instead would leave the error code as the same signal (`security/refused_credits_reveal_balance.py`).
2. **A relay that reached neither replica failed every call for as long as that lasted**, although the entry node reached the leader: 1,794 of 1,794.
   The entry node now asks the second relay. If both agree it fails the call, so that a rack cut opens no link to every leader (`clients/relay_reaches_no_replica.py`).
3. **Calls went to relays of release 0.4.** The sampled calls succeeded. Relays now need format version 5 (`upgrade/relays_before_finalization.py`).
4. **From reading only:** `Reconcile` needed `write` but not `read` on all keys, and `credits repair` ignores `redacted`. So it could mark channels as checked
   from filtered reads. It now needs both (`each_request_needs_exactly_its_grants`).

## Open

- `debit` and `transfer-out` allow the search of finding 1 with overdrafts, also without a change. Only a ban on the overdraft check would prevent every such search. security.md says so.
- From reading: what `credits repair` reports to a name without `read` on all keys comes from filtered reads.
- An append with neither a key nor a producer has an unknown outcome if its relay dies, as documented.

## Not tested

More than 8 nodes, a high load, the speed targets of histories, histories over format 4 segments, damage or a forced recovery, that a history has no change made after its first call,
access lists after a restore, revocation of a node's certificate or by another CA's list, the log of recoveries, and etcd or S3 as the witness.
