# Without TLS, one flipped bit in a request to etcd counts as a won fence

- **Found by:** A model tester of pass 1.
- **Symptom:** A proxy flipped a bit in the key of a fence's put. The leader acknowledged on one copy, and its peer later returned an
  old value. A flipped bit in a node record makes the node revoke the store instead.
- **Cause:** The client trusts the transaction's `succeeded`, which covers only the condition's own copy of the key. The link has no
  checksum without TLS.
  One bit can also make a condition true, move the put to the failure branch, overwrite the next group's register, turn a read
  into a delete, or make a key seem absent.
- **Fix:** Two nested conditions guard each put, and a read after it must return the sent value under the sent key. A second read
  must repeat an absent key or an invalid value. The nonce of a register or directory record names its key, which earlier releases
  ignore. etcd applies a put's bytes unchecked, so the response returns what was overwritten or deleted, and the client restores
  that with a conditional write. On S3 the signature covers key, condition and body, and no change was needed.
- **Limits:** [A lost response](etcd-corrupt-request-with-lost-reply.md) needed a further fix. Flips in HTTP/2 frame headers were not tested.
- **Tests:** `bit_flips::*` flip each bit of the request and the response of four calls on etcd, and one bit of each byte of a
  `PUT` on MinIO. The reproduction `etcd_corrupt_request`.
- **Cost:** etcd reads a key four times per write instead of once. A batch has 123 calls instead of 125, and reading an absent key takes two round trips.
  `measure_store` wrote 4,000 registers nine times per build, in three alternating runs on a busy machine. That took 148 to 255 ms before
  (median 207 ms), and 272 to 482 ms after (median 343 ms).
