# A node's former machine took over the peer links

- **Found by** a model-run test of 0.3.0.
- **Symptom.** When the machine whose node ID had moved started again, the peer fenced healthy groups over a hundred times.
- **Cause.** Any process with the node's ID replaced its link.
- **Fix.** A starting node reads the store's metadata before it dials. A peer refuses a second process while it has a link, and asks the listed
  address for its boot ID. If that is not the linked process, it closes the link. Always keeping the first link could lock out the right machine.
- **Test.** `second_process_of_a_node_replaces_its_link_only_at_the_listed_address`.
- **Cost.** A node that returns before its old link has timed out needs two more connection attempts.
