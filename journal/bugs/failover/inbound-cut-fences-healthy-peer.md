# A leader that receives no packet still fences its healthy peer

- **Found by:** a model tester of pass 3.
- **Symptom:** After `iptables -P INPUT DROP` on one machine, its groups were unavailable until its repair.
- **Cause:** A fence is sent from the cached version, so it lands without any reply.
- **Fix:** Once the whole other rack is late, register calls wait for an answered probe. A node that loses its reception between that answer and
  the fence's reply still stops its groups, like one that crashes then.
- **Cost:** In a rack cut, a store whose round trip exceeds the time to a suspicion delays the first fence by the difference.
- **Test:** `leader_that_receives_nothing_does_not_fence_its_peer`, and the reproduction.
  `inbound_cut_fences_before_last_peer_is_late` showed that the first version could fence one of several peers before its check started.
