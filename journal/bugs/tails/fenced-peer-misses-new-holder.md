# A fenced peer missed a change of holder

- **Found by:** A model tester that reproduced the known bugs.
- **Symptom:** No takeover from a complete tail. The status blamed the former holder.
- **Cause:** The peer read its register again only [after a change of its links](fenced-peer-checks-former-holder.md) to the other rack. In a small cluster it dialed only the dead survivor and the dead former holder.
  A survivor can also replace its holder without any such change.
- **Fix:** A node with a fenced replica also dials the holder candidates of one survivor. While any link to the other rack is healthy, a refused replica whose peer is suspected reads its register every 5 s.
- **Rejected:** To poll during a rack cut too, which costs a read for every group and allows no takeover.
- **Cost:** Up to two more connections per node, and those reads. The change adds only reads, and the model has no action for it.
- **Tests:** `peer_without_a_link_to_the_other_rack_finds_the_new_holder` and `peer_finds_a_new_holder_although_none_of_its_links_has_changed`.
