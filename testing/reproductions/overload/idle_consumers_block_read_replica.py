# Covered by: read_of_a_replica_does_not_wait_for_the_share_of_subscriptions
"""Idle Consume streams keep every Admin.ReadReplica of their address waiting, although the node is idle.

Steps, on 2 nodes with 8 groups and default settings:
1. Open 7 Consume streams of all groups at node 0. --control opens 5.
2. Call ReadReplica for a group with one record.

Expected: the call returns the record. Duration: about 15 s.
"""

from support import (
    IS_CONTROL,
    LocalCluster,
    admin_pb2_grpc,
    append_with_retries,
    create_channel,
    create_payment,
    create_stub,
    describe_error,
    grpc,
    log_pb2,
    report_result,
)

with LocalCluster(2, 8) as cluster:
    cluster.wait_until_paired()
    stub = create_stub(cluster.endpoints[0])
    append_with_retries([stub], create_payment(0))
    streams = [stub.Consume(log_pb2.ConsumeRequest()) for _ in range(5 if IS_CONTROL else 7)]
    for stream in streams:
        next(stream)
    admin = admin_pb2_grpc.AdminStub(create_channel(cluster.endpoints[0]))
    try:
        result = f"{len(admin.ReadReplica(log_pb2.ReadRequest(group=0), timeout=10).records)} record"
    except grpc.RpcError as error:
        result = describe_error(error)
report_result("1 record", result, result == "1 record")
