"""A ProcessCluster that can gain nodes, and helpers for the scripts that test operator commands."""

import shutil
import signal
import sys
import time

from support import TWINLOG, ProcessCluster, append_with_retries, create_payment, create_stub, grpc, log_pb2, wait_until

IS_CONTROL = "--control" in sys.argv


class OperatorCluster(ProcessCluster):
    def start_spare_node(self, *flags):
        """Starts a node with the next node ID on an empty directory, and returns that ID once it listens."""
        node_id = len(self.endpoints)
        self.endpoints.append(f"{self.host}:{self.CLIENT_PORT + node_id}")
        self.start_node(node_id, *flags)
        self.wait_until_listening(node_id)
        return node_id

    def wait_until_listening(self, node_id):
        def is_listening():
            try:
                return self.get_metrics(node_id)
            except OSError:
                return None

        assert wait_until(is_listening, 30, 0.05), f"node {node_id} serves no metrics after 30 s"

    def run_cluster_command(self, *arguments, uses_store=True, is_printed=True):
        """Runs `twinlog cluster` with arguments, and returns the CompletedProcess."""
        result = self.run_command("cluster", *arguments, *(self.store_flags if uses_store else []))
        if is_printed:
            lines = result.stderr.splitlines()[-3:] + result.stdout.splitlines()[-24:]
            print(
                f"$ twinlog cluster {' '.join(map(str, arguments))}",
                *lines,
                f"[exit status {result.returncode}]",
                sep="\n  ",
            )
        return result

    def start_cluster_command(self, name, *arguments, uses_store=True):
        """Starts `twinlog cluster` with arguments as the process name, and returns its Popen."""
        command = [TWINLOG, "cluster", *arguments, *(self.store_flags if uses_store else [])]
        self.start_process(name, command, {"TWINLOG_ENDPOINTS": ",".join(self.endpoints)})
        return self.processes[name]

    def get_metadata(self, node_id):
        return create_stub(self.endpoints[node_id]).GetMetadata(log_pb2.GetMetadataRequest(), timeout=5)

    def append_values(self, group, values, node_ids, key=b""):
        """Appends one record per value in one request through node_ids, and returns the reply."""
        records = [log_pb2.NewRecord(key=key, value=value) for value in values]
        request = log_pb2.AppendRequest(group=group, idempotency_key=b"%d" % time.time_ns(), records=records)
        return append_with_retries([create_stub(self.endpoints[node_id]) for node_id in node_ids], request)

    def wait_for_group_counts(self, timeout_s=30, **expected_counts):
        def has_counts():
            counts = self.get_status().get("groups", {})
            return all(counts.get(state) == count for state, count in expected_counts.items())

        assert wait_until(has_counts, timeout_s), (
            f"the groups are not {expected_counts} after {timeout_s} s: {self.get_status()}"
        )

    def wait_for_generation(self, node_id, group, generation):
        """Waits until the metadata that node_id has cached records generation for group."""
        assert wait_until(lambda: self.get_metadata(node_id).generations.get(group, 1) >= generation, 40), (
            f"node {node_id} has not cached generation {generation} of group {group} after 40 s"
        )

    def set_faults_and_wait(self, node_id, faults):
        """Sets the faults of node_id, and waits until the node has applied them."""
        applied_path = self.directory / f"node-{node_id}.faults.applied"
        applied_path.unlink(missing_ok=True)
        self.set_faults(node_id, faults)
        assert wait_until(applied_path.exists, 10, 0.001), f"node {node_id} has not applied its faults after 10 s"


class PaymentCluster(OperatorCluster):
    def create_stubs(self):
        """Returns a stub for each running node."""
        return [
            create_stub(address)
            for node_id, address in enumerate(self.endpoints)
            if f"node-{node_id}" in self.processes
        ]

    def send_payment(self, group, timeout_s=20, min_copies=0):
        """Adds 1 to the balance of alice in group. Returns the reply, or None after timeout_s."""
        request = create_payment(group)
        request.min_copies = min_copies
        try:
            return append_with_retries(self.create_stubs(), request, timeout_s, 1)
        except grpc.RpcError:
            return None

    def get_balance(self, group):
        """Returns the balance of alice in group, or None if the group does not answer."""
        result = self.run_command("get", "--group", group, "alice", "--timeout", "10s")
        if result.returncode:
            return 0 if "not found" in result.stderr or "absent" in result.stderr else None
        return int(result.stdout.split()[-1])

    def find_single_copy_group(self, group):
        return next((row for row in self.get_status()["single_copy_groups"] if row["group"] == group), None)

    def wait_until_protected(self, group):
        """Sends payments until one is protected by a tail, and returns the status row of group."""
        assert wait_until(lambda: getattr(self.send_payment(group), "tail_protected", False), 30), (
            f"no payment of group {group} is protected by a tail after 30 s"
        )
        return wait_until(lambda: self.find_single_copy_group(group), 10)

    def terminate_node(self, node_id):
        process = self.processes[f"node-{node_id}"]
        process.send_signal(signal.SIGTERM)
        process.wait(30)
        self.stop_process(f"node-{node_id}")

    def erase_node(self, node_id):
        """Kills node_id, and deletes its data directory and its restart marker."""
        self.stop_process(f"node-{node_id}", delete_marker=True)
        shutil.rmtree(self.directory / f"node-{node_id}")

    def replace_witness_store(self):
        """Restarts the CAS service on empty directories."""
        for index in range(3):
            self.stop_process(f"witness-{index}", delete_marker=True)
            shutil.rmtree(self.directory / f"witness-{index}")
        for index in range(3):
            self.start_witness(index)

    def is_safe_to_stop(self, node_id):
        return self.run_command("cluster", "status", "--safe-to-stop", node_id).returncode == 0
