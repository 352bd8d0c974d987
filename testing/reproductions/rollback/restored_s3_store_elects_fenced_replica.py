# Expected failure: see journal/bugs/rollback/restored-store-elects-fenced-replica.md.
"""An S3 store that is restored without a fence elects the fenced replica, because it has no term.

It runs restored_store_elects_fenced_replica.py on MinIO.

Expected: node 1 refuses the payment, or its balance includes the earlier one. Duration: about 30 s.
"""

from support import run_variant

run_variant("restored_store_elects_fenced_replica.py", "--minio")
