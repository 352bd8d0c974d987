# A holder's read error blocked a survivor that restarted

- **Found by:** Simulator seed 731506, and 808284 with transfers.
- **Symptom:** The group had no leader after all faults had ended, although no disk had lost data.
- **Cause:** The scrub marked an unreadable tail of a running leader as old, so that the leader would write another. If that restarted before its next fence, the register still named the old tail.
- **Fix:** The holder seals and trims that tail (T3, T8). An intact survivor needs only its positions.
- **Test:** `unreadable_tail_supports_a_survivor_that_restarts_before_its_next_fence`.
