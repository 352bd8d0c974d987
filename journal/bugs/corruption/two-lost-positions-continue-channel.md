# A channel continued after both ends had lost their positions

- **Found by:** The simulator, in `--backup --seed 3100533` and `--histories --seed 730345`.
- **Symptom:** Pending credits became holds in doubt without a repair, so no plan warned of them, and no alert said that the trial balance may count one twice.
- **Cause:** An unreadable row has a reserved position. The source named that as the predecessor, and it equalled the destination's.
- **Fix:** No delivery continues an unreadable row, and the source reports the channel as stopped. The repair then writes the row, and declares credits in doubt only if it cannot read their outcomes. The checker was right, and is unchanged.
- **Cost:** That channel needs `credits repair`, like one with one lost position. While a node of 0.5.0 leads the source, it waits without being reported as stopped.
- **Test:** `channel_stops_if_both_ends_have_lost_their_positions`.
