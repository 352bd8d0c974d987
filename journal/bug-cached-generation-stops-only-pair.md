# A cached generation stops the only pair after a recovery from a backup

- **Found by:** a model tester of pass 1, in a fix of that pass.
- **Symptom:** The group is recovered into generation 2. Nodes without a replica return with generation 3 cached, both replicas
  stop for good, and `recover` offers only an empty log. 0.3.0 keeps serving.
- **Cause:** Since `bc665db`, a leader below the recorded generation becomes superseded. That rule stays, because without it a
  superseded pair silently loses writes with two copies.
- **Fix:** Open, not tried. A generation that only the metadata has could suspend a replica, so that a recovery can keep its log.
- **Test:** The reproduction of this name, which is expected to fail.
