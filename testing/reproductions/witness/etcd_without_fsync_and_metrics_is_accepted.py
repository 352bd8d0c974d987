# Expected failure: see journal/bugs/witness/unsafe-no-fsync-is-accepted.md.
"""`cluster init` accepts an etcd with --unsafe-no-fsync, which can lose confirmed fences, if it cannot read its metrics.

It runs unsafe_no_fsync_is_accepted.py with --listen-client-http-urls, so that the client port serves only gRPC.

Expected: the command fails and names the flag. Duration: about 10 s.
"""

from support import run_variant

run_variant("unsafe_no_fsync_is_accepted.py", "--hidden-metrics")
