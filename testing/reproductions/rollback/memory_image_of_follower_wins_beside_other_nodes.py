# Expected failure: see journal/bugs/rollback/reverted-follower-wins-alone.md.
"""A follower that is reverted with its memory wins without a write that had two copies, although two more nodes run.

It runs memory_image_of_follower_wins_alone.py on 4 nodes.

Expected: the acknowledged balance, or an error. Duration: about 20 s.
"""

from support import run_variant

run_variant("memory_image_of_follower_wins_alone.py", "--four-nodes")
