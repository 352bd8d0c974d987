# A snapshot omitted a credit after a failover

Found by a model tester of the ledger. A leader failed between two pages of `ListCredits`, and the trial balance of the snapshot was -77.

The client kept the logical time of the last page, but only the first leader knew the outcome of a credit that its page omitted. It now keeps the highest.

Cost: none.

Test: `merged_credit_pages_have_the_first_end_offset_and_the_highest_logical_time`.
