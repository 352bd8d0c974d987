# Covered by: certificate_of_a_relay_allows_only_reads_of_records
"""A relay's certificate, whose role has no access to registers, reads and deletes one with the request execute_as_leader.

The certificate has the role witness if a relay starts with that, and otherwise the role relay.
--control sends the same operations with the request execute.
"""

from file_fault_support import IS_CONTROL, TlsCluster, call_witness
from witness_support import witness_pb2
from support import TWINLOG, report_result, wait_until


def is_accepted_by_relay(cluster, role):
    """Returns whether a relay starts with a certificate of role."""
    name = f"relay-as-{role}"
    cluster.issue_certificate(name, role)
    command = [TWINLOG, "witness-relay", "--listen-address", f"{cluster.host}:17520", *cluster.store_flags]
    cluster.start_process(name, command)
    log_path, process = cluster.directory / f"{name}.log", cluster.processes[name]
    assert wait_until(lambda: process.poll() is not None or "the relay has started" in log_path.read_text(), 30)
    assert process.poll() is None or f"but its role is {role}" in log_path.read_text(), log_path.read_text()
    return process.poll() is None


with TlsCluster() as cluster:
    cluster.start_cluster(1)
    relay_role = next(role for role in ("witness", "relay") if is_accepted_by_relay(cluster, role))
    cluster.issue_certificate("relay", relay_role)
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
