# Commands give leaders back to a node whose client port is blocked

- **Found by:** a model tester of pass 3.
- **Symptom:** After `rebalance`, 4 of 16 working groups failed.
- **Cause:** `balance_leaders` and `start_move` ignore silent nodes and displaced leaders, and the controller repeats its change
  only after 300 s.
- **Fix:** A node that does not answer although its peers find it healthy, or that has a displaced leader, becomes no preferred
  leader. The balance leaves out its groups, and a move that it would have to lead waits, unless it leads alone already.
- **Cost:** A drain of its peer did not complete until the port worked, which is [fixed](blocked-port-blocks-drain.md).
- **Tests:** `node_whose_client_port_is_unreachable_becomes_no_preferred_leader`, and the script of this name.
