# A request of 4 MiB broke the link that forwards all calls

- **Found by:** a model tester of access lists and limits.
- **Symptom:** About 200 payments of another client failed during 60 such requests.
- **Cause:** The writer and the framing took the message over the limit, so the leader ended the stream.
- **Fix:** A request that may be forwarded is limited to 3.75 MiB, as in the client libraries. That holds for any field, and for a batch of other calls before it.
- **Cost:** Each such request has its size computed once more.
- **Tests:** `request_that_would_not_fit_into_a_forwarded_batch_is_refused`, and the reproduction.
