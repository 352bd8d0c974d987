# Which disks have a group's writes

The status, `remove-node` and `cluster recover` each had a rule of their own for tails, and four bugs came from a holder that one of them missed.
They now call `CopyIndex::locate_copies`. The hard case is a *former* holder that is silent while the survivor is lost: only those two disks know of its tail.

| Option | Result |
|---|---|
| The holders that the register and the logs name | Misses every former holder. |
| The survivor's two candidates | Misses a holder that a drain or `add-node` has displaced. |
| A list of former holders in the register | Exact, but a change of the protocol and of each fence, and the list is lost with the store. Not built. |
| Every silent node in the rack of a replica that is silent, empty or old | Chosen. It needs no state and misses nothing. |

The cost is a false alarm for a dead node of that rack, which the operator must attest in a forced recovery. A takeover from a complete tail needs no attestation.
For an available group only the holders that report count, because its leader has every write.
