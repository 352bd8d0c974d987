# A misdirected write between two small key runs passes every check

- **Found by:** a model tester of pass 1.
- **Symptom:** 40 balances were wrong, and a wrong `add` committed, also with 0.3.0.
- **Cause:** No checksum covers the file or the position, and one page holds a whole run.
- **Fix:** Open, not tried. Checksums that cover both need format version 4.
- **Test:** The reproduction of this name, which is expected to fail.
