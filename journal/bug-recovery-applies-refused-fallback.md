# A forced recovery can apply an append whose repeat was refused with `logged`

- **Found by:** a model tester of pass 2.
- **Symptom:** The repeat had `min_copies = 1`, and the recovery kept the former leader with the first attempt.
- **Cause:** That refusal has one copy, which the recovery discards. The API promises that no attempt applies after `logged`.
- **Fix:** Open, and not tried.
- **Test:** The script, which is expected to fail.
