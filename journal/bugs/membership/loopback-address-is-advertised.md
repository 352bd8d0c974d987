# Nodes on several machines advertised the default loopback address

- **Found by:** a model-run test of 0.4.0.
- **Symptom:** `cluster init` succeeded, no group served, and the status advised `recover`.
- **Cause:** Nothing compared the advertised addresses.
- **Fix:** `init` rejects an address that occurs twice. `init` and `add-node` reject a loopback address if the other addresses name several hosts.
  The node itself cannot decide this: with port mapping on one machine, it rightly advertises loopback and listens on all interfaces.
- **Test:** `loopback_address_is_accepted_only_on_one_machine_and_for_one_node`, and the script of this name.
