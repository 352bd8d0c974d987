# A clone that had won the node's record blocked its group

Found by a model tester that reproduced the known bugs. A clone started while the survivor was cut off from the witness. The original yielded, and the clone waited for the tail for ever.

Cause: the inactive original kept its link to the holder, and a peer gives the link to the process that answers at the listed address.

Fix: a process that has seen the other copy write twice closes its links, and closes new connections before their handshake. A displaced one opens them again when it takes over.
Letting the process with the holder's link win was not tried: the record decides before any link is known.

Cost: none. Such a process served nothing before. Its peers now report it as failed, and it accepts no forwarded call.

Tests: `process_that_yields_to_a_running_copy_gives_up_its_links_until_the_copy_ends` and `process_that_refuses_links_is_not_identified_until_it_opens_them`. Script: `clone_blocks_group.py`.
