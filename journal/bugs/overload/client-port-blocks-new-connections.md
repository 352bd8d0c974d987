# A leader whose client port took no new connection kept its groups

- **Found by:** A model tester of pass 3.
- **Symptom:** Behind a stateful firewall rule, 2 of 8 groups failed for every new client.
- **Cause:** The controllers polled on established connections.
- **Fix:** Each round reconnects to a sixth of the nodes.
- **Test:** The script of this name.
- **Cost:** Each node accepts four further connections every 30 s.
