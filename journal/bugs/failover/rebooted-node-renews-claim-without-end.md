# A rebooted node renewed the claim of its rack without end

- **Found by:** A model tester of the core. No release had the bug.
- **Symptom:** With S3, after a cut with a witness outage and one reboot, no group of that node failed over until the heal. In another run, the solo groups of the losers took no write for 9.6 s.
- **Cause:** A refused candidate reads its register each second, and any register call renewed the claim. The losers held all their register calls, also those of groups that the winners cannot take.
- **Fix:** Calls renew the claim only for 10 s after a reply that has left its replica leading or electable. A loser with a solo leader holds no call. To hold calls only after a late decision failed `one_rack_takes_over_in_a_one_way_cut`, whose fences precede the detection of the cut.
- **Cost:** The groups of that node still wait for those 10 s and the expiry.
- **Test:** `claim_of_a_rebooted_node_that_can_lead_no_group_expires`, `solo_groups_of_the_losers_do_not_wait_for_a_long_claim`, the script of this name, and `lost_claim_stalls_solo_groups_on_s3`.
