# Without TLS, a flipped bit and a lost reply left a key of etcd missing

- **Found by:** The model that fixed [its parent](etcd-corrupt-request.md), by reading.
- **Symptom:** A register counted as missing. A bit in the put of a later chunk of the metadata could delete a range of keys. And an edit whose retry
  found a corrupt chunk still published it, so that the metadata needed a rebuild.
- **Cause:** etcd applied the corrupt request, and only its reply led to the repair.
- **Fix:** etcd rejects a transaction with two puts of a key, or a put and a delete, even in a branch that does not run. So such a branch names each key that
  one bit could damage. A put carries its value twice, and a reader corrects one bit of a value or of its length with the checksum. An edit fails unless
  each chunk has its bytes.
- **Rejected:** gRPC's gzip, which has a checksum: etcd 3.4.16 answers `UNIMPLEMENTED`. Restoring the previous revision of an invalid value: if that value
  decayed after it was confirmed, this would undo a fence.
- **Tests:** `flipped_bit_with_a_lost_reply_damages_no_key_on_etcd` flips each bit of two requests. `edit_with_a_corrupt_chunk_leaves_the_metadata_unchanged`.
- **Cost:** A batch has 121 calls instead of 123. Without TLS, requests are larger, a batch of reads passes through etcd's log, and reading a record takes two requests.
  In alternating runs, `many-nodes.toml` on etcd stalled for 2.4, 3.7 and over 5 s without the unused branch, and for 2.8, 4.2 and over 5 s with it. The last pair had CPU steal.
  A separate request for every read was worse: 4.3 s, and twice over 5 s.
- **A similar prefix:** One bit can turn the prefix into that of another cluster in the same etcd. etcd then receives a request that a client could have meant.
  So without TLS, `cluster init` and `finalize-upgrade` read register 0 of each such prefix, and fail if it exists. Guards for those prefixes would add about 40 puts
  to each write, and need a permission that the user can lack. A guard that deletes the rest of the key space in the unused branch would be small, but two flipped bits could run it.
  The test is `prefix_that_one_flipped_bit_turns_into_that_of_another_cluster_is_rejected`.
- **Remains:** A cluster with TLS or a limited user can be created beside an existing one with neither. A value stays invalid if a corrupt length cuts off 8 or more
  bytes that happen to be valid protobuf fields. TLS prevents both.
