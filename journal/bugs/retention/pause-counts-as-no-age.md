# A pause of a leader counted as no age

- **Found by** `segment_spans_weeks.py`, whose advances of all clocks look like pauses. No release had the bug.
- **Symptom.** Retention by age trimmed nothing. Any real pause of over 10 s after which the leader still led did the same, and extended every hold by its length.
- **Cause.** A node counts such a pause only once the other rack has confirmed it, a round trip later. The timers and the maintenance were due at once, and logged the pause as a step.
- **Fix.** A node whose time was confirmed waits for up to 2 s for the next confirmation, before it logs an append, an expiry or a mark. Credits do not wait: refusing them
  broke `outdated_leader_logs_no_credit_without_its_predecessor`. A step back at the confirmation would shorten the holds opened in between.
  A confirmed pause also adds to the time since a group's last mark. Otherwise one earlier step forward would hide all pauses up to its size.
- **Cost.** Appends get `OVERLOADED` for that round trip. A pause without the other rack stays a step, and so does a suspend of both racks, which no monotonic clock shows. Downtime was not affected.
- **Tests.** `pause_or_downtime_of_all_nodes_extends_no_hold`, `pauses_of_all_nodes_count_for_retention`, `records_stay_for_90_days_of_pauses_whatever_steps_precede_those`.
