# Expected failure: see journal/bugs/rollback/reverted-solo-disk-wins-vote.md.
"""Two replicas that are reverted with their memory pair, and serve an old balance until they have read their records.

It runs reverted_pair_resumes_without_store.py with markers that stand in for memory images.

Expected: the acknowledged balance, or an error. Duration: about 20 s.
"""

from support import run_variant

run_variant("reverted_pair_resumes_without_store.py", "--memory-images")
