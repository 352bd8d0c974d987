# A leader whose client port was unreachable kept its groups for good

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** No node could forward a call to it, and the metrics called the groups paired.
- **Cause:** Forwarding uses only the client port, and failure detection only the peer link.
- **Fix:** If a node with healthy peer links has not answered a controller for 20 s, that makes its peers the preferred leaders. It
  undoes that when the node answers. Many silent nodes in a rack change nothing.
- **Tests:** `silent_node_with_healthy_links_gives_up_its_leaders_until_it_answers`, and the script of this name.
- **Cost:** The groups fail for about 30 s first.
