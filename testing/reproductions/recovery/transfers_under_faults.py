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
import sys

from rollback_support import flip_bit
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
    run.run_step(RACK_CUT, 4)
    run.run_step("local fault wipe --target rack-a", 1)
    run.run_step("local heal", 3)
    run.recover_groups()


def lose_rack_while_node_is_down(run):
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
    lose_survivor,
    lose_holder_then_survivor,
    reboot_rack_and_lose_survivor,
    lose_rack_during_cut,
    lose_rack_while_node_is_down,
    lose_rack_during_catch_up,
    lose_survivor_and_holder,
    lose_rack_twice,
    lose_rack_with_retention,
    lose_rack_after_corruption,
    fill_disks,
    reboot_all_nodes,
    add_without_transfer,
)


default_name = "lose_survivor" if "--control" in sys.argv else "lose_survivor_and_holder"
default_arguments = (default_name, 2, "shard.fence_timeout=400ms")
name, seed, *settings = default_arguments if sys.argv[1:] in ([], ["--control"]) else sys.argv[1:]
run_scenario({scenario.__name__: scenario for scenario in SCENARIOS}[name], int(seed), settings)
