# The library connected through a load balancer, and then timed out

- **Cause:** It sent calls only to the addresses in the metadata.
- **Fix:** A group none of whose replicas accepts a connection uses a *gateway*: a link to any node behind one of the endpoints, which forwards.
  It returns to a replica as soon as one connects. There are up to eight gateways, opened on demand, because in a rack cut one node reaches only half of the leaders.
  A replica that is connected but silent causes no gateway, so overload opens no further connections.
- **Not covered:** Calls to one named node, and so the `cluster` commands, need the nodes' own addresses.
- **Test:** `dispatcher/tests/gateways.rs`, and the script.
- **Noticed:** `other_replica_forwards_while_only_this_client_cannot_reach_the_leader` depends on the jitter. It failed while the new `Backoff` rounded delays up,
  and passes with the former distribution. A closed link reconnects only at the next call, which is then forwarded once more.
