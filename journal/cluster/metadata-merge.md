# Merging a node's cached metadata into the store

## Problem

The store can lack edits that a node has cached: after `rebuild-store` from the cache of a node that had missed them, and after a
restore that was edited before any node saw it. 0.4.0 had three functions that each restored a part, and five places that wrote the
metadata. Two wrong answers remained, because a copy did not say which edit had set an item:

- Nodes and groups were restored only as a whole, so any edit after the rebuild dropped every lost one (`edited_rebuild_reverts_added_node`).
- A node could not tell whether a lower limit in a rebuilt store followed its own edit, so it raised it (`returning_node_raises_lowered_limit`).

## Design

`update_metadata` reads, merges the caller's cache, applies an edit, records it in `EditHistory` and writes. `cluster init` and
`rebuild-store` start a store identity, which is no edit, through `install_metadata` of the same file.

| Item | History | Merge |
|---|---|---|
| Node | The metadata version of its last change. A removed node keeps its entry. | The higher version wins. |
| Group | The same, in a packed array | The higher generation wins, and then the higher version. |
| Generation | None | The maximum |
| Access list | Its version, and from format 6 that of each grant | The later list wins, without each grant that the earlier list lacks although it is newer than that grant. |
| Retention limit | Its version, and a random ID for each of its last 64 edits | The store wins if it has the cache's last ID. Otherwise the rule of format 4 applies. |

The metadata version is a Lamport clock, so an edit wins against every edit that it has seen, without a wall clock. A rebuild starts at
the next million, so its edits win against lost ones. A merged item keeps its version, so the order in which nodes return does not
matter, which a property test checks. A cached item that contradicts the stored ones is dropped, such as the removal of a node that has
received a group since.

The history takes up to 3 bytes per group until the second rebuild, and then 4: 120 KB beside 890 KB for 40,000 groups that have all moved.

An access list needs no record of each withdrawal, because its version stands for the withdrawal of every earlier grant that it lacks. A lost grant is thus dropped by
any later edit of that name, and must be repeated. Only the last 256 removed lists keep an entry. `pruned_access_version` keeps an old cache from restoring the others,
and also makes the merge skip a lost list that is older than those.

## Options that were rejected

- **Intersecting two access lists that did not see each other** drops the grants made after the rebuild, and needs a history to recognize that case.
- **A three-way merge against the stored source of the rebuild** doubles the metadata, and has no base after an undetected restore.
- **Wall clock times as versions.** A wrong clock would decide whether a limit is lowered, which deletes records.
- **Versions alone for limits.** A restored store repeats a version, and an operator who repeats the lost edit also repeats its value. Only a random ID tells the two apart.
- **Restoring a lost edit that lowered a limit.** The operator may have seen the higher limit since, and rely on it.
- **Recognizing merged items by their changed version** was written first. It took a limit with one version and two values for a new edit, which hid later lost edits.

## What remains

- Two edits of one item are a conflict, and the one in the rebuilt store wins. After an undetected restore the higher version wins, which need not be the later edit.
- A lost edit that lowered a limit must be repeated. A limit is raised if its lowering did not see the node's edit and a rebuild has followed it, or after 64 missed edits and a rebuild.
- A node that the store lists at another address merges no nodes or groups, because a copy of the cluster looks the same. Any other node with that cache does.
- At format version 4 the rules of 0.4.0 apply.

## Size

Deleting the cluster commands' code for releases 0.1 to 0.3, together with the change to accessors, removed 239 lines and added 181.
