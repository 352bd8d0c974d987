# A holder trimmed the only copy of acknowledged writes

A survivor lost its disk, and its holder's disk was then full for 5 s. The holder trimmed the tails, and 118 payments that had been reported as `tail_protected` were lost.
By the code, other leaders that fill the budget would have done the same, because the tail of a dead survivor becomes the oldest.

A holder now trims only an open tail whose leader it hears, so that another copy exists. A running leader has its sealed tails deleted after its next fence.
The cost is that a dead survivor's tails keep their space, at most the budget, until their groups are recovered.

Test: `holder_without_space_keeps_the_tail_of_a_lost_survivor`, which fails without the fix.
