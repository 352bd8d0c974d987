# `finalize-upgrade` passed a CAS process that was down

- **Found by:** A lead of an earlier pass, reproduced in pass 4.
- **Symptom:** The command succeeds while a process of 0.3.0 is down. That process can return, and misses some rollbacks of the store.
- **Cause:** `check_release` accepts an endpoint that does not answer. `cluster init` uses the same check.
- **Fix:** The command needs three distinct process indexes, so a partial list of endpoints fails too. Clients and processes now reject a process before 0.4.0
  at any time, so `cluster init` needs no check and still works with a process down.
- **Format version 5** needs no newer process or relay: the service compares values by their hash and never decodes one, and a relay accepts only probes.
- **Tests:** `release_check_needs_every_process`, and the script of this name.
