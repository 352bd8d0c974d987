"""Local clusters in which group N has its replicas on the nodes 2N and 2N + 1, with transfers, trims and loads."""

import contextlib
import json
import subprocess
import time

from command_support import create_command, run_printed_command
from support import TWINLOG, LocalCluster, append_with_retries, create_stub, grpc, log_pb2, wait_until

NO_MINIMUM = -(2**63)


def kill_node_and_isolate_peer(cluster, node_id=1):
    """Kills node_id of rack-b, and cuts its peer off from that rack, so that the tail of their group is in rack-a.

    The other groups get leaders in rack-a, which the credits of that peer still reach.
    """
    other_ids = [other_id for other_id in range(1, len(cluster.endpoints), 2) if other_id != node_id]
    for other_id in other_ids:
        cluster.inject_fault("cut", "--from", f"node:{node_id - 1}", "--to", f"node:{other_id}")
    cluster.inject_fault("kill", "--target", f"node:{node_id}")
    for other_id in other_ids:
        cluster.run_command("cluster", "move-leader", other_id // 2, "--to", other_id - 1, check=False)
    time.sleep(3)


@contextlib.contextmanager
def stop_rack_b(cluster):
    """Kills rack-b, so that credits rely on copies in rack-a. At the exit, all groups but group 0 catch up.

    Node 1 stays down, and node 0 stays cut off from rack-b. So the loss of rack-a then takes the debits of group 0, and
    leaves their credits.
    """
    kill_node_and_isolate_peer(cluster)
    other_ids = range(3, len(cluster.endpoints), 2)
    faults = [cluster.inject_fault("kill", "--target", f"node:{node_id}", "--json") for node_id in other_ids]
    time.sleep(3)
    yield
    for fault in faults:
        cluster.run_command("local", "heal", "--id", json.loads(fault)["id"])

    def is_only_group_0_unpaired():
        status = json.loads(cluster.run_command("cluster", "status", "--json", check=False) or "null")
        return status and status["groups"]["paired"] == status["groups"]["total"] - 1

    assert wait_until(is_only_group_0_unpaired, 60, 0.5), "the other groups are not paired after 60 s"


class LedgerCluster(LocalCluster):
    """With is_restore_target, the cluster has 2 nodes and is created with --for-restore."""

    def __init__(self, group_count, settings=(), is_restore_target=False):
        super().__init__(2 if is_restore_target else 2 * group_count, group_count, settings)
        self.is_restore_target = is_restore_target
        self.up_arguments += ["--for-restore"] * is_restore_target

    def __enter__(self):
        super().__enter__()
        try:
            self.stubs = [create_stub(endpoint) for endpoint in self.endpoints]
            if not self.is_restore_target:
                self.place_groups()
        except BaseException:
            self.__exit__()
            raise
        return self

    def place_groups(self):
        for node_id in range(len(self.endpoints)):
            self.run_command("cluster", "move-group", node_id // 2, "--to", node_id)
        self.wait_until_paired()

    def create_command(self, *arguments):
        return create_command(arguments, self)

    def run_step(self, *arguments, check=True):
        return run_printed_command(self, *arguments, check=check)

    def call_with_retries(self, method_name, request, timeout_s=30):
        """Repeats a call on each node in turn while it is unavailable or timed out."""
        deadline = time.monotonic() + timeout_s
        while True:
            for stub in self.stubs:
                try:
                    return getattr(stub, method_name)(request, timeout=4)
                except grpc.RpcError as error:
                    if error.code().name not in ("UNAVAILABLE", "DEADLINE_EXCEEDED") or time.monotonic() > deadline:
                        raise
            time.sleep(0.1)

    def put_key(self, group, key):
        request = log_pb2.AppendRequest(group=group, idempotency_key=key, records=[{"key": key, "value": b"set"}])
        return self.call_with_retries("Append", request)

    def send_transfer(self, idempotency_key, payer, payee, amount, credit_wait_ms=3000):
        """Pays amount from payer to payee, each a tuple (group, key), and returns the AppendReply."""
        credit = {"group": payee[0], "key": payee[1], "amount": amount}
        transfer = {"payer": {"key": payer[1], "minimum": NO_MINIMUM}, "credits": [credit]}
        request = log_pb2.AppendRequest(
            group=payer[0], idempotency_key=idempotency_key, transfer=transfer, credit_wait_ms=credit_wait_ms
        )
        return self.call_with_retries("Append", request)

    def get_key(self, group, key):
        return self.call_with_retries("Get", log_pb2.GetRequest(group=group, keys=[key]))

    def get_balance(self, account):
        return int(self.get_key(*account).results[0].record.value or 0)

    def trim_to_end(self, group):
        reply = self.get_key(group, b"any")
        request = log_pb2.TrimRequest(group=group, before_offset=reply.end_offset, generation=reply.header.generation)
        self.call_with_retries("Trim", request)

    def get_trial_balance(self):
        summary = wait_until(lambda: self.run_command("scan", "--all", "--summary", check=False), 30)
        assert summary, "`scan --all` fails for 30 s"
        print(summary, end="")
        return int(summary.split()[-1])

    def kill_node(self, node_id):
        kill_node_and_isolate_peer(self, node_id)

    def lose_rack_a(self):
        """Erases the disks of rack-a, and starts all nodes."""
        self.inject_fault("wipe", "--target", "rack-a")
        self.run_command("local", "heal")
        time.sleep(4)

    def recover_group_0(self, stopped_node_ids=()):
        flags = ["--accept-data-loss", *(f"--stopped-node={node_id}" for node_id in stopped_node_ids)]
        return run_printed_command(self, "cluster", "recover", "--group", 0, "--keep-node", 1, *flags)


class FundedLedgerCluster(LedgerCluster):
    """Its payers have a minimum of 0 by default."""

    def send_transfer(self, idempotency_key, payer, payee, amount, minimum=0, credit_wait_ms=3000):
        """Pays amount from payer to payee, each a tuple (group, key), and returns the AppendReply."""
        credit = {"group": payee[0], "key": payee[1], "amount": amount}
        request = log_pb2.AppendRequest(
            group=payer[0],
            idempotency_key=idempotency_key,
            transfer={"payer": {"key": payer[1], "minimum": minimum}, "credits": [credit]},
            credit_wait_ms=credit_wait_ms,
        )
        return append_with_retries(self.stubs, request, attempt_timeout_s=5)


class TwoGroupCluster(LocalCluster):
    """4 nodes and 2 groups, in which the loss of rack-a loses a debit of group 0 and keeps its credit."""

    def __init__(self, settings=(), up_flags=()):
        super().__init__(4, 2, settings)
        self.up_arguments += up_flags

    def run_step(self, command, check=True, environment=None):
        return run_printed_command(self, *command.split(), check=check, environment=environment)

    def place_groups(self):
        """Puts group 0 on the nodes 0 and 1, and group 1 on the nodes 2 and 3. The nodes 0 and 3 lead."""
        for node_id in range(4):
            self.run_command("cluster", "move-group", node_id // 2, "--to", node_id, check=False)
        self.wait_until_paired()
        for group, node_id in ((0, 0), (1, 3)):
            self.run_command("cluster", "move-leader", group, "--to", node_id, check=False)

    def send_append(self, request):
        return append_with_retries([create_stub(endpoint) for endpoint in self.endpoints], request)

    def send_transfer(self, idempotency_key, payee, amount, credit_wait_ms=1500):
        """Pays amount from Alice in group 0 to payee in group 1, and returns the name of the credit's state."""
        credit = log_pb2.Credit(group=1, key=payee, amount=amount)
        transfer = log_pb2.Transfer(payer={"key": b"alice", "minimum": NO_MINIMUM}, credits=[credit])
        request = log_pb2.AppendRequest(
            group=0, idempotency_key=idempotency_key, transfer=transfer, credit_wait_ms=credit_wait_ms
        )
        return log_pb2.CreditState.Name(self.send_append(request).credit_states[0])

    def start_fault(self, *arguments):
        """Injects a fault, and returns its ID."""
        return json.loads(self.inject_fault(*arguments, "--json"))["id"]

    def read_trial_balance(self):
        return int(self.run_step("scan --all --summary --timeout 60s").stdout.split()[-1])


@contextlib.contextmanager
def run_load(cluster, rate, duration_s, mix):
    """Runs `twinlog bench` on cluster in the background. mix maps each kind of operation to its share."""
    path = cluster.directory / "workload.toml"
    lines = ['name = "load"', "seed = 1", "warmup_s = 0", f"duration_s = {duration_s}", "[cluster]"]
    lines += [f"nodes = {len(cluster.endpoints)}", f"groups = {cluster.group_count}"]
    lines += ["[load]", f"rate = {rate}", "clients = 2", "key_count = 100000"]
    lines += ["record_bytes = [[128, 0.95], [1200, 0.05]]", "[load.mix]"]
    path.write_text("\n".join(lines + [f"{kind} = {share}" for kind, share in mix.items()]))
    command = [TWINLOG, "bench", "--quiet", "--workload", path, "--dir", cluster.directory]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        try:
            yield process
        finally:
            process.kill()


def create_stubs(cluster):
    return [create_stub(endpoint) for endpoint in cluster.endpoints]


def create_transfer(idempotency_key, group, payer_key, credits=(), minimum=NO_MINIMUM, **fields):
    """Returns an AppendRequest with a transfer. credits has tuples (group, key, amount)."""
    credits = [log_pb2.Credit(group=credit_group, key=key, amount=amount) for credit_group, key, amount in credits]
    transfer = log_pb2.Transfer(payer=log_pb2.Payer(key=payer_key, minimum=minimum), credits=credits, **fields)
    return log_pb2.AppendRequest(group=group, idempotency_key=idempotency_key, transfer=transfer)


def get_balance(stub, group, key):
    reply = stub.Get(log_pb2.GetRequest(group=group, keys=[key]), timeout=10)
    return int(reply.results[0].record.value or 0)
