# Expected failure: a pipe has no acknowledgement (journal/bugs/consumers/tail-cursor-passes-unread-pipe.md).
"""`twinlog tail --cursor` commits records that its reader has buffered and never processes, so the next run skips them.

It runs tail_cursor_passes_unread_pipe.py with a reader that has a buffer of 128 KiB.

Expected: the two runs together deliver every record. Duration: about 10 s.
"""

from support import run_variant

run_variant("tail_cursor_passes_unread_pipe.py", "--buffered")
