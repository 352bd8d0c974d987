# Expected failure: see journal/bugs/rollback/restored-store-elects-fenced-replica.md.
"""An etcd that is restored without a fence elects the fenced replica, if nodes that know nothing later attest it.

It runs restored_store_elects_fenced_replica.py with two more nodes, which are down from the backup until the restore.

Expected: node 1 refuses the payment, or its balance includes the earlier one. Duration: about 30 s.
"""

from support import run_variant

run_variant("restored_store_elects_fenced_replica.py", "--outdated-attester")
