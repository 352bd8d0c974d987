# Covered by: empty_group_accepts_a_credit_only_after_its_restore
"""A credit unlocks an empty group of an unfinished restore, which then answers as an empty ledger.

Steps, with 4 groups, and a target of 4 nodes with --for-restore:
1. Alice in group 0 gets 100, and pays order 1. Back up the cluster.
2. Kill `backup restore` after it has opened group 3, and before it opens group 0. A delay between the racks widens that time.
3. Both nodes of group 0 lose their disks. Run `cluster recover --accept-data-loss`, as the status advises.
4. A client pays 1 from group 3 to group 0. --control omits that.
5. The application repeats order 1. Run the restore again, and repeat order 1 again.

Expected: RESTORE_IN_PROGRESS before the second restore, which succeeds, and success after it. Duration: about 40 s.
"""

import time

from command_support import run_twinlog, start_twinlog, stop_process, summarize_output
from ledger_support import create_stubs, create_transfer
from support import (
    IS_CONTROL,
    LocalCluster,
    append_with_retries,
    get_error_name,
    grpc,
    log_pb2,
    report_result,
    wait_until,
)


def read_group(group, timeout_s=3):
    try:
        stubs[0].Read(log_pb2.ReadRequest(group=group), timeout=timeout_s)
    except grpc.RpcError as error:
        return get_error_name(error)
    return "success"


def send_order():
    try:
        append_with_retries(stubs, order, timeout_s=3)
    except grpc.RpcError as error:
        return get_error_name(error)
    return "success"


def is_opening():
    """A locked leader of group 3 answers at once. One that has logged its opening waits for the other rack."""
    try:
        leader_stub.Read(log_pb2.ReadRequest(group=3), timeout=0.2)
    except grpc.RpcError as error:
        return get_error_name(error) != "RESTORE_IN_PROGRESS"
    return True


order = create_transfer(b"order-1", 0, b"alice", [(0, b"bob", 30)], minimum=0)
target = LocalCluster(4, 4)
target.up_arguments.append("--for-restore")
with LocalCluster(2, 4) as source, target:
    url, stubs = source.directory / "backup", create_stubs(target)
    for request in (create_transfer(b"deposit", 0, b"bank", [(0, b"alice", 100)]), order):
        append_with_retries(create_stubs(source), request)
    source.run_command("backup", "run", "--to", url, "--once")

    leader_stub = stubs[stubs[0].GetLeader(log_pb2.GetLeaderRequest(group=3), timeout=10).header.leader_node_id]
    target.inject_fault("delay", "--from", "rack-a", "--to", "rack-b", "--delay-ms", 300)
    time.sleep(4)  # The start of the delay causes a failover, whose errors is_opening would take for the opening.
    restore = start_twinlog("backup", "restore", "--from", url, cluster=target)
    try:
        assert wait_until(is_opening, 40, 0.01), "the restore has not opened group 3"
    finally:
        stop_process(restore)
    target.run_command("local", "heal")
    time.sleep(2)
    results = [read_group(0), read_group(3)]
    assert results == ["RESTORE_IN_PROGRESS", "success"], f"groups 0 and 3 answer {results} after the kill"

    for node_id in (0, 1):
        target.inject_fault("wipe", "--target", f"node:{node_id}")
    target.run_command("local", "heal")
    time.sleep(5)
    flags = ["--group", "0,1", "--keep-node", 1, "--accept-data-loss", "--skip-repair"]
    run_twinlog("cluster", "recover", *flags, cluster=target, check=True)
    target.wait_until_paired()
    assert (result := read_group(0)) == "RESTORE_IN_PROGRESS", f"group 0 answers {result} after the recovery"
    if not IS_CONTROL:
        append_with_retries(stubs, create_transfer(b"credit", 3, b"bank", [(0, b"carol", 1)]))
    time.sleep(5)

    early_result = send_order()
    result = run_twinlog("backup", "restore", "--from", url, cluster=target)
    print(summarize_output(result))
    late_result = send_order()
report_result(
    "RESTORE_IN_PROGRESS before the restore, exit status 0, and success after it",
    f"{early_result} before the restore, exit status {result.returncode}, and {late_result} after it",
    (early_result, result.returncode, late_result) == ("RESTORE_IN_PROGRESS", 0, "success"),
)
