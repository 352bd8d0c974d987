# A relay's certificate could read and delete registers

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** The CAS leader executed `execute_as_leader` for a relay's certificate.
- **Cause:** Relays had the role `witness`, which the processes of the service need to forward requests and to replicate.
- **Fix:** The new role `relay` may only probe and get the status, and nodes accept it only at `witness.relays`. A relay starts
  only with that role. Nodes and CAS processes still accept a relay of 0.3.0, so an upgrade can roll.
- **Tests:** `relays::certificate_of_a_relay_allows_only_probes`, and the reproduction `relay_certificate_writes_registers`. The
  script now takes the role with which a relay starts, and tries `witness` first.
- **Cost:** An upgrade step: upgrade relays last, each with a new certificate. A relay's old certificate keeps its rights until it
  expires or the CA is replaced, so delete its key.
