# Bugs that tests found in twinlog-node

| Symptom | Cause | Fix | Regression test |
|---|---|---|---|
| About one in twenty two-node clusters never formed. The log showed 1,400 link replacements per second. | Both nodes dialed at once. The arbiter replaced the first connection with the second, while the other node adopted the first and cancelled the second. Both then redialed at once, in the same order. | The replacement of a link younger than 1 s waits up to 20 ms, at random. This also paces a peer whose frames are always refused. | `simultaneous_dials_do_not_replace_each_other_for_ever` |
