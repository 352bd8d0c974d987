# A peer that returns before its fence has landed causes replies with one copy

- **Found by:** a model tester of pass 2.
- **Symptom:** A pause of 0.45 s with a witness 600 ms away gave about 130 replies with `copies = 1`. Release 0.3.0 gave none.
- **Cause:** Since [pass 1](../../protocol/two-copy-reports.md), a fence that can still land limits the reported copies.
- **Fix:** Replies wait for R7's write while the store answers. In a witness outage they still report one copy: the leader cannot tell a lost fence
  from one that has landed and would elect an old copy of its disk.
- **Cost:** Those replies wait for up to two register writes, or for 1 s if the store is silent.
- **Test:** `peer_that_returns_before_its_fence_causes_no_reply_with_one_copy`, and the reproduction.
