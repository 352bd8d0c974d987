"""A restored cluster must agree with every reply that clients got before its snapshot.

Steps, under a recorded load of transfers and holds on 6 nodes:
1. Run the backup through the faults of a scenario.
2. Restore several snapshots into clusters of 4 nodes.
3. Compare the logs, capture the open holds, and repeat every call.

The arguments `SCENARIO SEED` run another function of SCENARIOS. --control injects no fault.

Expected: the same records and replies, balances that match them, and a trial balance of 0. Duration: about 90 s.
"""

import sys
import time
from collections import Counter

from restore_support import create_run, get_unix_ms
from support import log_pb2, report_result, wait_until
from transfers_support import GROUP_COUNT, NODE_COUNT

RACK_CUT = "local fault cut --from rack-a --to rack-b"
SETTINGS = ["storage.small_files=true", "shard.maintenance_interval=1s"]


def run_restore(target, command):
    target.run_json_command(command)


def check_restore(source, until=None, restore=run_restore, binding_time=None):
    """binding_time is the start of a loss: later replies and the logs of source then bind nothing."""
    with create_run(4, source.seed + 1, SETTINGS) as target:
        print(f"{restore.__name__} until {until}")
        restore(target, f"backup restore --from {source.url}" + (f" --until {until}" if until else ""))
        target.adopt_history(source, binding_time or until or get_unix_ms())
        if not binding_time:
            target.compare_logs(source, until or source.run_store_command("verify")["restorable_times"][-1]["end"])
        target.check_restored_ledger()
        source.violations += target.violations


def inject_no_fault(source):
    with source.apply_load():
        source.start_backup()
    source.finish_backup()
    check_restore(source)


def cut_racks_and_kill_backups(source):
    with source.apply_load():
        for fault in (RACK_CUT, "local fault kill --target node:0"):
            source.kill_processes()
            source.start_backup()
            source.start_backup()
            source.run_step(fault, 1.5)
            fault_time = get_unix_ms()
            source.run_step("local heal", 1)
    source.finish_backup()
    check_restore(source, fault_time)
    check_restore(source)


def trim_and_prune(source):
    with source.apply_load():
        source.trim_groups()
        time.sleep(2)
        for fault in (RACK_CUT, "local fault kill --target node:2", "cluster move-group 0 --to 4"):
            source.kill_processes()
            source.start_backup("--base-interval 1s")
            source.start_backup("--base-interval 1s")
            source.run_step(fault, 1.5)
            source.run_step("local heal", 1)
            trim_to_cursors(source)
            source.run_store_command("prune --before 2s")
    times = source.finish_backup()
    assert (source.url / "pruned.json").exists(), "no file is pruned"
    check_restore(source, times[0]["start"])
    check_restore(source)


def trim_to_cursors(source):
    for group in range(GROUP_COUNT):
        reply = source.send_request("ListCursors", log_pb2.ListCursorsRequest(group=group), 20)
        offset = min((cursor.offset for cursor in reply.cursors), default=0)
        request = log_pb2.TrimRequest(group=group, before_offset=offset, generation=reply.header.generation)
        source.send_request("Trim", request, 1)


def lose_rack(run, has_cut=True):
    """Returns a time between the loss and its repair."""
    if has_cut:
        run.confine_debits_to_rack_a()
    else:
        run.run_step("local fault kill --target node:1", 3)
    run.run_step("local fault wipe --target rack-a", 1)
    outage_time = get_unix_ms()
    run.run_step("local heal", 3)
    run.recover_groups()
    run.check_repair()
    return outage_time


def lose_backed_up_entries(source):
    """Restores two snapshots from before the loss, the first one after the recovery, and the latest."""
    with source.apply_load():
        source.start_backup()
        loss_time = get_unix_ms()
        outage_time = lose_rack(source)
    times = source.finish_backup()
    is_offered = any(span["start"] <= outage_time <= span["end"] for span in times)
    source.check_condition(not is_offered, f"mixed snapshot: {outage_time} is between the loss and the recovery")
    for until in (times[0]["end"], times[-1]["start"], None, loss_time):
        check_restore(source, until, binding_time=loss_time)


def lose_rack_without_cut(source):
    """The tails in rack-b have every entry, so the time between the loss and the recovery is restorable too."""
    with source.apply_load():
        source.start_backup()
        outage_time = lose_rack(source, has_cut=False)
    source.finish_backup()
    for until in (outage_time, None):
        check_restore(source, until)


def trim_after_repair(source):
    """The repair that ends the restore must not need the trimmed records."""
    with source.apply_load():
        lose_rack(source)
        time.sleep(2)
        source.trim_groups()
        time.sleep(3)
    source.finish_backup()
    check_restore(source, binding_time=1)


def lose_rack_after_restore(source):
    with source.apply_load():
        source.start_backup()
    source.finish_backup()
    with create_run(NODE_COUNT, source.seed + 10, SETTINGS) as restored:
        run_restore(restored, f"backup restore --from {source.url}")
        restored.adopt_history(source, get_unix_ms())
        with restored.apply_load():
            lose_rack(restored)
        for operation in restored.operations[len(source.operations) :]:
            operation.result = None
        restored.check_restored_ledger()
        source.violations += restored.violations


def interrupt_restore(target, command):
    """Kills the restore and a node while groups are locked, and continues with two processes."""
    target.run_step("local fault slow_disk --target nodes --delay-ms 200")
    for fault in ("kill --target node:0", "kill --reboot --target nodes"):
        target.start_command(command)
        is_locked = wait_until(lambda: "restored" in target.run_command("get --group 0 a").stderr, 30, 0.02)
        assert is_locked, "group 0 is not locked"
        time.sleep(target.random.uniform(0.2, 0.5))
        target.kill_processes()
        target.run_step(f"local fault {fault}")
    target.run_step("local heal")
    exit_statuses = [process.wait() for process in [target.start_command(command) for _ in range(2)]]
    assert 0 in exit_statuses, f"both restores failed: {exit_statuses}"


def kill_and_double_restore(source):
    with source.apply_load():
        source.trim_groups()
        time.sleep(3)
        source.start_backup()
        time.sleep(2)
    source.finish_backup()
    check_restore(source, restore=interrupt_restore)


def back_up_restored_cluster(source):
    """The second backup already runs during the first restore."""
    with source.apply_load():
        source.trim_groups()
        time.sleep(3)
    source.finish_backup()
    with create_run(4, source.seed + 10, SETTINGS) as restored:
        start_time = get_unix_ms()
        restored.finish_backup()
        restored.start_backup("--base-interval 1s")
        time.sleep(1)
        run_restore(restored, f"backup restore --from {source.url}")
        restored.adopt_history(source, get_unix_ms())
        restored.reply_times.update(source.reply_times)
        with restored.apply_load():
            load_time = get_unix_ms()
            trim_to_cursors(restored)
            time.sleep(2)
        if (first_time := restored.finish_backup()[0]["start"]) < start_time:
            source.violations.append(f"early snapshot: {first_time} precedes the restore")
        check_restore(restored, load_time)
        check_restore(restored)
        source.violations += restored.violations


def omit_last_calls(source):
    """Tests the checker, which must report violations."""
    with source.apply_load():
        source.finish_backup()
        time.sleep(1)
    check_restore(source)


SCENARIOS = (
    inject_no_fault,
    cut_racks_and_kill_backups,
    trim_and_prune,
    lose_backed_up_entries,
    lose_rack_without_cut,
    trim_after_repair,
    lose_rack_after_restore,
    kill_and_double_restore,
    back_up_restored_cluster,
    omit_last_calls,
)

default_name = "inject_no_fault" if "--control" in sys.argv else "lose_backed_up_entries"
name, seed = (default_name, 1) if sys.argv[1:] in ([], ["--control"]) else sys.argv[1:]
with create_run(NODE_COUNT, int(seed), SETTINGS) as source_run:
    {scenario.__name__: scenario for scenario in SCENARIOS}[name](source_run)
kinds = dict(Counter(violation.split(":")[0] for violation in source_run.violations))
report_result("no violation", f"{len(source_run.operations)} calls, violations: {kinds}", not kinds)
