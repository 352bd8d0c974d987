# A leader of two etcd members that removes itself could answer a stale read

- **Found by:** reading etcd's changelog, for 0.5.0. Nobody has reproduced the stale read.
- **Cause:** With one voter left, that leader answers linearizable reads without a majority. 3.5.36 fixes that.
- **Fix:** From a member list with two voters until one with more, a client sends each read as a nested transaction, which etcd passes through its log.
- **Rejected:** Refusing two members. A cluster of three has two during each replacement of a member, which would become a witness outage. No fixed version of 3.4 or 3.6 is known.
- **Cost:** With two voters, each read takes a flush on both.
- **Test:** `reads_pass_through_the_log_of_an_etcd_with_two_members`.
- **What remains:** Two removals between two checks of the members, which are 10 s apart.
