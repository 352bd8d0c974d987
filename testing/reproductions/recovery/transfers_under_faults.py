# Covered by: interrupted_and_repeated_repairs_under_load_conserve_money_through_two_losses_of_a_rack
"""A forced recovery leaves credits without their debits, and debits without their credits.

Steps, under a load of transfers, holds and snapshots:
1. Cut the racks, and wipe a survivor and its holder. --control wipes only the survivor. A long fence_timeout lets the
   leaders of the losing rack log debits that only the forced recovery commits.
2. Recover the unavailable groups, which repairs the channels, and repeat every call.

The arguments `SCENARIO SEED [SETTING=VALUE...]` run another function of SCENARIOS.

Expected: every balance matches the replies, and the trial balance is 0. Duration: about 40 s.
"""

import contextlib
import json
import sys
import time
from pathlib import Path

from rollback_support import flip_bit
from support import wait_until
from transfers_support import GROUP_COUNT, NODE_COUNT, run_scenario

RACK_CUT = "local fault cut --from rack-a --to rack-b"


def inject_random_faults(run, trims=False):
    for _ in range(10):
        node = f"node:{run.random.randrange(NODE_COUNT)}"
        faults = [f"{kind} --target {node}" for kind in ("kill", "pause", "stop", "disk_full", "kill --reboot")]
        faults += [f"delay --from {node} --to nodes --delay-ms 300 --jitter-ms 300", f"cut --from {node} --to nodes"]
        faults += ["cut --from rack-a --to rack-b" + flag for flag in ("", " --one-way", " --flap-ms 200")]
        run.run_step(f"local fault {run.random.choice(faults)}", 1.5)
        if trims:
            run.trim_groups()
        run.run_step("local heal", 1)


def trim_during_faults(run):
    inject_random_faults(run, trims=True)


def move_and_wipe(run):
    for node in range(4):
        for group in run.random.sample(range(GROUP_COUNT), 3):
            run.run_step(f"cluster move-group {group} --to {run.random.randrange(NODE_COUNT)}")
        run.trim_groups()
        run.cluster.wait_until_paired()
        run.run_step(f"local fault wipe --target node:{node}", 1)
        run.run_step("local heal", 1)
        run.cluster.wait_until_paired()


def fail_holders_during_cut(run):
    run.run_step(RACK_CUT, 3)
    for fault in ("kill", "pause", "stop", "kill --reboot", "disk_full", "flush_error"):
        groups = json.loads(run.run_command("cluster status --json").stdout)["single_copy_groups"]
        holder = run.random.choice([group["holder_node_id"] for group in groups if group["holder_node_id"] is not None])
        run.run_step(f"local fault {fault} --target node:{holder} --duration-s 1.5", 4)
    run.run_step("local heal")


def cut_racks_during_preparation(run):
    """Each first cut ends about when the followers have read their registers, and the second one uses those values."""
    for delay_ms in (1, 10, 25, 45, 300):
        run.run_step(f"local fault witness_delay --delay-ms {delay_ms} --reply-loss {run.random.choice([0, 0.2])}")
        run.run_step(f"{RACK_CUT} --duration-s {run.random.uniform(0.03, 0.12):.3f}", run.random.uniform(0, 0.2))
        run.run_step(RACK_CUT, 2)
        run.run_step("local heal", 5)


def evacuate_rack_and_lose_node(run):
    run.run_step("local fault kill --target rack-b", 3)
    for command in ("cluster evacuate-rack rack-b", "cluster status --wait-paired 60s"):
        assert run.run_step(command).returncode == 0, f"`{command}` has failed"
    run.run_step("local fault wipe --target node:2 --duration-s 2", 3)
    run.run_step("local heal", 10)


def lose_survivor(run):
    run.run_step(RACK_CUT, 4)
    run.run_step("local fault wipe --target node:0", 2)
    run.run_step("local heal", 3)
    run.recover_groups()


def lose_holder_then_survivor(run):
    run.run_step(RACK_CUT, 3)
    run.run_step("local fault kill --target node:2", 4)
    run.run_step("local fault wipe --target node:0", 1)
    run.run_step("local heal", 3)
    run.recover_groups()


def reboot_rack_and_lose_survivor(run):
    run.run_step(RACK_CUT, 4)
    run.run_step("local fault wipe --target node:0")
    run.run_step("local fault kill --reboot --target rack-a", 1)
    run.run_step("local heal", 4)
    run.recover_groups()


def lose_rack_during_cut(run):
    run.may_lose_protected_writes = True  # The tails are in the lost rack.
    run.run_step(RACK_CUT, 4)
    run.run_step("local fault wipe --target rack-a", 1)
    run.run_step("local heal", 3)
    run.recover_groups()


def lose_rack_while_node_is_down(run):
    run.confine_debits_to_rack_a()
    run.run_step("local fault wipe --target rack-a", 1)
    run.run_step("local heal", 3)
    run.recover_groups()
    run.check_repair()


def lose_rack_without_cut(run):
    """Node 0 reaches rack-b, so the tails of its groups can move there before the loss."""
    run.run_step("local fault kill --target node:1", 4)
    run.run_step("local fault wipe --target rack-a", 1)
    run.run_step("local heal", 3)
    run.recover_groups()
    run.check_repair()


def lose_rack_during_catch_up(run):
    run.run_step("local fault slow_disk --target node:1 --delay-ms 20000")
    run.run_step(f"{RACK_CUT} --duration-s 3", 5)
    run.run_step("local fault kill --reboot --target node:1")
    run.run_step("local fault wipe --target rack-a", 1)
    run.run_step("local heal", 3)
    run.recover_groups()
    run.check_repair()


def lose_survivor_and_holder(run):
    run.run_step(RACK_CUT, 4)
    run.run_step("local fault wipe --target node:0")
    run.run_step("local fault wipe --target node:2", 1)
    run.run_step("local heal", 3)
    run.recover_groups()
    run.check_repair()


def lose_rack_twice(run):
    """Repairs the same channels again. With shard.max_credits_per_channel=8, stopped channels also get OUTBOX_FULL."""
    for _ in range(2):
        lose_rack_while_node_is_down(run)
        run.cluster.wait_until_paired()


def lose_rack_with_retention(run):
    """Needs storage.small_files=true and shard.maintenance_interval=1s."""
    run.checks_logs = False
    run.run_step("cluster retention --retention-age 25s --yes", 35)
    assert run.get_start_offset(0) > 0, "no log is trimmed"
    lose_rack_while_node_is_down(run)


def lose_rack_after_corruption(run):
    """Flips bits in the segments of one replica. Needs storage.small_files=true and storage.scrub_interval=1s."""
    for path in run.cluster.list_data_files(1) + run.cluster.list_data_files(3):
        with contextlib.suppress(FileNotFoundError, IndexError):  # The node deletes and creates files meanwhile.
            flip_bit(path, path.stat().st_size // 3)
    run.run_step("cluster status", 8)
    run.cluster.wait_until_paired()
    lose_rack_while_node_is_down(run)


def lose_rack_without_repair(run):
    run.confine_debits_to_rack_a()
    run.run_step("local fault wipe --target rack-a", 1)
    run.run_step("local heal", 3)
    run.recover_groups("--accept-data-loss --skip-repair")
    run.cluster.wait_until_paired()
    assert "  reverse " in run.run_command("credits repair --dry-run").stdout, "the plan has no reversal"


def kill_repair(run, delay_s):
    """Kills a repair delay_s after the first line of its plan."""
    with run.start_command("credits repair") as process:
        print(f"killed repair: {process.stdout.readline()}", end="")
        time.sleep(delay_s)
        process.kill()


def kill_and_duplicate_repair(run):
    lose_rack_without_repair(run)
    run.run_step("local fault slow_disk --target node:3 --delay-ms 40")
    for delay_s in (0, 0.002, 0.005):
        kill_repair(run, delay_s)
    for process in [run.start_command("credits repair") for _ in range(3)]:
        print(process.communicate()[0].splitlines()[-1:])
        run.check_condition(process.returncode == 0, "repair: a concurrent run has failed")
    run.run_step("local heal")
    run.check_repair()


def repeat_calls_before_repair(run):
    lose_rack_without_repair(run)
    for operation in run.operations[::3]:
        if not operation.request.credit_wait_ms:
            run.send_request("Append", operation.request, 1)
    run.run_step("credits repair")
    run.check_repair()


def repair_during_cut(run):
    lose_rack_without_repair(run)
    run.run_step(RACK_CUT, 3)
    run.run_step("credits repair")
    run.check_repair()
    run.run_step("local fault wipe --target node:0", 2)
    run.run_step("local heal", 3)
    run.recover_groups()


def lose_rack_during_repair(run):
    """The second loss includes corrections of the first."""
    lose_rack_without_repair(run)
    run.run_step("local fault kill --target node:3", 2)
    with run.start_command("credits repair") as process:
        process.stdout.readline()
        run.run_step("local fault wipe --target rack-a", 1)
        run.run_step("local heal", 3)
        run.recover_groups()
        process.communicate()
    run.check_repair()


def stop_holder_after_loss_of_survivor(run):
    """The seal at a graceful stop keeps the tails complete through a reboot."""
    run.run_step(RACK_CUT, 4)
    run.run_step("local fault wipe --target node:0")
    for node in (2, 4):
        process = run.cluster.get_process(node)
        run.cluster.inject_fault("stop", "--target", f"node:{node}")
        assert wait_until(lambda pid=process["pid"]: not Path(f"/proc/{pid}/fd/0").exists(), 20), f"node {node} runs"
        Path(process["marker_file"]).unlink()
    run.run_step("local heal", 4)
    run.recover_groups("")


def replace_holder(run):
    """Returns the former holder of node 0. Needs shard.catch_up_bytes_per_second=1000000 for a slow backfill."""
    run.run_step(RACK_CUT, 4)
    groups = json.loads(run.run_command("cluster status --json").stdout)["single_copy_groups"]
    group = next(group for group in groups if group["leader_node_id"] == 0)
    run.append_large_values(group["group"], 40)
    run.run_step(f"local fault kill --target node:{group['holder_node_id']} --duration-s 1", 3)
    return group["holder_node_id"]


def lose_survivor_during_backfill(run):
    replace_holder(run)
    run.run_step("local fault wipe --target node:0", 1)
    run.run_step("local heal", 3)
    assert "append   the tails on node" in run.recover_groups(), "the recovery has needed no former holder"


def remove_former_holder(run):
    """The holder has no replica, so only its tail can delay its removal."""
    for group in range(GROUP_COUNT):
        run.run_step(f"cluster move-group {group} --to 0")
        run.run_step(f"cluster move-leader {group} --to 0")
    run.cluster.wait_until_paired()
    result = run.run_step(f"cluster remove-node {replace_holder(run)} --stall-timeout 2s")
    run.check_condition("still holds tails" in result.stderr, "removal: it has not waited for the tail")
    run.run_step("local fault wipe --target node:0", 1)
    run.run_step("local heal", 3)
    run.recover_groups()


def recover_without_former_holder(run):
    holder = replace_holder(run)
    run.run_step("local fault wipe --target node:0", 1)
    run.run_step("local heal", 6)
    run.run_step(f"local fault kill --target node:{holder}", 2)
    result = run.run_step("cluster recover --all-unavailable --keep-node 1 --accept-data-loss --timeout 5s")
    run.check_condition(result.returncode != 0, "recovery: it has not waited for the holder")
    run.check_condition(
        f"node {holder} is unreachable or inactive" in result.stdout, "plan: no warning names the holder"
    )
    run.recover_groups(f"--accept-data-loss --stopped-node {holder}")
    run.run_step("local heal", 3)
    run.check_repair()


def fill_disks(run):
    for targets in (["node:0", "node:1"], ["rack-b", "node:2"], ["nodes"]):
        for target in targets:
            run.run_step(f"local fault disk_full --target {target}", 3)
        run.run_step("local heal", 3)


def reboot_all_nodes(run):
    for _ in range(3):
        run.run_step(RACK_CUT, 2)
        run.run_step("local fault kill --reboot --target nodes")
        run.run_step("local heal", 5)


def add_without_transfer(run):
    """Tests the checker, which must report a violation."""
    run.run_step("append --group 0 --key account/0 --add 1")


SCENARIOS = (
    inject_random_faults,
    trim_during_faults,
    move_and_wipe,
    fail_holders_during_cut,
    cut_racks_during_preparation,
    evacuate_rack_and_lose_node,
    lose_survivor,
    lose_holder_then_survivor,
    reboot_rack_and_lose_survivor,
    lose_rack_during_cut,
    lose_rack_while_node_is_down,
    lose_rack_without_cut,
    lose_rack_during_catch_up,
    lose_survivor_and_holder,
    lose_rack_twice,
    lose_rack_with_retention,
    lose_rack_after_corruption,
    kill_and_duplicate_repair,
    repeat_calls_before_repair,
    repair_during_cut,
    lose_rack_during_repair,
    stop_holder_after_loss_of_survivor,
    lose_survivor_during_backfill,
    remove_former_holder,
    recover_without_former_holder,
    fill_disks,
    reboot_all_nodes,
    add_without_transfer,
)


default_name = "lose_survivor" if "--control" in sys.argv else "lose_survivor_and_holder"
default_arguments = (default_name, 2, "shard.fence_timeout=400ms")
name, seed, *settings = default_arguments if sys.argv[1:] in ([], ["--control"]) else sys.argv[1:]
run_scenario({scenario.__name__: scenario for scenario in SCENARIOS}[name], int(seed), settings)
