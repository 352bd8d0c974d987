"""A relay's certificate, whose role has no access to registers, reads and deletes one with the request execute_as_leader.

--control sends the same operations with the request execute.
"""

from file_fault_support import IS_CONTROL, TlsCluster, call_witness, witness_pb2
from support import report_result

with TlsCluster() as cluster:
    cluster.start_cluster(1)
    cluster.issue_certificate("relay", "witness")
    read = {"kind": "KIND_READ", "key": "twinlog/registers/0"}

    def has_register():
        reply = call_witness(
            cluster.witness_addresses[0], cluster.create_tls_context("operator"), execute={"operations": [read]}
        )
        return reply.outcomes.outcomes[0].kind == witness_pb2.WitnessOutcome.KIND_FOUND

    assert has_register(), f"{read['key']} is absent in the new cluster"
    request = {
        "execute" if IS_CONTROL else "execute_as_leader": {"operations": [read, {**read, "kind": "KIND_DELETE"}]}
    }
    reply_kinds = [
        call_witness(address, cluster.create_tls_context("relay"), **request).WhichOneof("kind")
        for address in cluster.witness_addresses
    ]
    report_result(
        "no process executes the operations, and the register exists",
        f"the replies {reply_kinds}, and the register {'exists' if has_register() else 'is deleted'}",
        "outcomes" not in reply_kinds and has_register(),
    )
