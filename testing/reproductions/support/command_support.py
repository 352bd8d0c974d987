"""Commands whose exit status and output a script examines."""

import json
import os
import subprocess

from support import TWINLOG


def create_command(arguments, cluster):
    return [TWINLOG, *map(str, arguments), *(["--dir", cluster.directory] if cluster else [])]


def run_twinlog(*arguments, cluster=None, check=False, environment=None, timeout_s=170):
    """Runs twinlog with arguments, the --dir of cluster and the added variables of environment. Returns the CompletedProcess."""
    variables = {name: value for name, value in os.environ.items() if not name.startswith("TWINLOG_")}
    result = subprocess.run(
        create_command(arguments, cluster),
        capture_output=True,
        text=True,
        timeout=timeout_s,
        env=variables | (environment or {}),
    )
    assert not (check and result.returncode), (
        f"twinlog {arguments} exited with status {result.returncode}: {result.stderr}"
    )
    return result


def run_printed_command(cluster, *arguments, check=False, environment=None):
    """Runs and prints twinlog with arguments on the LocalCluster cluster, and returns the CompletedProcess."""
    result = run_twinlog(*arguments, cluster=cluster, environment=environment, timeout_s=120)
    lines = result.stdout.splitlines()[-14:] + result.stderr.splitlines()[-3:]
    print(f"$ twinlog {' '.join(map(str, arguments))}", *lines, f"[exit status {result.returncode}]", sep="\n  ")
    assert not (check and result.returncode), f"twinlog {arguments} exited with status {result.returncode}"
    return result


def run_json(*arguments, cluster=None):
    """Returns the JSON output of a command that must succeed."""
    return json.loads(run_twinlog(*arguments, "--json", cluster=cluster, check=True).stdout)


def start_twinlog(*arguments, cluster=None, **options):
    return subprocess.Popen(
        create_command(arguments, cluster), **{"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL, **options}
    )


def stop_process(process):
    process.kill()
    process.wait()


def summarize_output(result, max_length=260):
    return " ".join((result.stdout + result.stderr).split())[-max_length:]


def deposit_money(cluster, idempotency_key, account="alice", amount=100):
    cluster.run_command(
        "transfer",
        "--from",
        "bank",
        "--external",
        "--to",
        account,
        "--amount",
        amount,
        "--idempotency-key",
        idempotency_key,
    )


def stop_replicas_of_group_zero(cluster):
    """Kills nodes 0 and 1, which hold both replicas of group 0 in a local cluster of four nodes."""
    for node_id in (0, 1):
        cluster.inject_fault("kill", "--target", f"node:{node_id}")
