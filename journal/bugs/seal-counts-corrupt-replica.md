# `Seal` counts a replica with known corruption

A lead of a model second reader, which a simulator test then showed. `Seal` succeeds while an earlier record has one intact copy, although it promises two.

The bug is open, and no fix was tried. The loss of the intact disk then makes that record `DATA_DAMAGED`, but puts no other record into the snapshot.
To wait would stop every snapshot and backup of the cluster until the repair, just when a further copy is needed most.

Expected failure: `seal_waits_while_corruption_leaves_a_record_on_one_copy`.
