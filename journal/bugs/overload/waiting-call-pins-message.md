# A waiting call kept its whole message in memory

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** 250 waiting payments, each in a message of 4 MB, took 964 MiB while 167 kB were charged.
- **Cause:** A call was a slice of its message, and a small message or unary request a slice of the connection's read buffer.
- **Fix:** Each call is copied into its own allocation, and is charged at least that size. Charging the whole message would let a
  few small calls fill the budget.
- **Tests:** `calls_do_not_keep_their_message_in_memory`, `only_message_does_not_refer_to_the_read_buffer`, and the script
  `waiting_call_pins_message`.
- **Cost:** One allocation and one copy per call. With `peak-payments.toml` at 200,000/s for 8 s on 32 EPYC cores, in four
  alternating runs, the node CPU per payment was 57.7, 57.3, 59.5 and 59.0 µs before this pass's fixes of `Batch` streams, and
  58.1, 60.7, 61.3 and 61.1 µs after them (median +4%). Every history was verified. Large values were not measured.
