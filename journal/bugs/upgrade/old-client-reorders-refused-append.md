# A client of 0.3.0 could apply an append after its successor

- **Found by:** a model tester of pass 2.
- **Symptom:** Two pipelined puts got the offsets 5 and 2. It took `min_copies = 2`, a failover, and the producer's eviction
  during a stall.
- **Cause:** That of `refused-append-overtaken-by-successor.md`, whose fix is in the client only.
- **Fix:** New producers no longer displace one that has an append after an unconfirmed `INSUFFICIENT_COPIES`. Such producers keep
  up to half of a group's slots, and expire last for memory. Three other designs were rejected unbuilt. An unknown outcome would
  make every such refusal in a rack cut unknown for those clients. A `SEQUENCE_GAP` for the successor would allow one call per
  round trip. Another error code after the expiry could keep a client on its expired producer.
- **Test:** `new_producers_do_not_displace_one_with_an_append_after_an_unconfirmed_lack_of_copies`, and the script.
- **Remainder:** Such a producer still expires after its idle timeout, beyond half of the slots, or for memory.
