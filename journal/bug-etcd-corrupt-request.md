# Without TLS, one flipped bit in a request to etcd counts as a won fence (open)

- **Found by:** A model tester of pass 1.
- **Symptom:** A proxy flipped a bit in the key of a fence's put. The leader acknowledged on one copy, and its peer later returned an
  old value. A flipped bit in a node record makes the node revoke the store instead.
- **Cause:** The client trusts the transaction's `succeeded`, which covers only the condition's own copy of the key. The link has no
  checksum without TLS.
- **Fix to try:** Read the key after the put in the same transaction, and require the sent value. That does not undo the write to
  another key, or an invalid record.
- **Test:** The reproduction `etcd_corrupt_request`, as an expected failure.
