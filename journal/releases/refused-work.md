# The work after 0.3.0 that CI refused

It was mostly features and speed, and `damage::copies_that_are_damaged_in_different_blocks_lose_nothing` failed on it. Its single
commits were gone. `39093ce` holds its tree, and `68abef7` restores that of 0.3.0 (`e2c283c`) on top, so it stays in the history only.

A model read its changelog, its journal and that failure for bugs that 0.3.0 has too. Those that are fixed have a file `bug-*.md`.
`state-of-0.5.md` lists the others.
