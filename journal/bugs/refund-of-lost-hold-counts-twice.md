# The refund of a lost hold could count twice

- **Found by:** A model, by reading the code.
- **Symptom:** The procedure for damaged data said to add the amount of a lost hold to its account. If a stopped node later restored the hold, its expiry returned the amount again.
- **Cause:** The procedure refunded a hold whose loss was not final. The refund is an ordinary `add`, which no node can relate to the hold.
- **Fix:** The procedure first removes each stopped node that may have the records, and refunds only if the offsets are still lost then. A removed node restores nothing.
  To ignore a restored hold instead would discard it where nobody has refunded it.
- **Test:** None. The program is unchanged.
