# Covered by: replay_of_a_credit_that_an_earlier_correction_has_declared_in_doubt_becomes_a_hold
"""A second repair replays an in-doubt credit as a payment, so the payee receives it twice.

Steps, on 4 nodes with default settings. Group 0 is on nodes 0 and 1, and group 1 on nodes 2 and 3:
1. Alice pays Bob 100. Stop rack b with the leader of group 0, before it settles the credit. Pay Carol 7 through node 0.
2. Rack a loses its disks. Recover group 0 with --skip-repair. Delete the repair's cursor, and trim group 1.
3. While the two pairs cannot reach each other, repair with --accept-incomplete. The plan warns that the credit is in doubt.
4. Kill node 3, and end the cut. The pending credit becomes an in-doubt hold on node 2.
5. Rack a loses its disks again. Recover group 1, which repairs the channel. --control only starts node 3 instead.

After the payments without rack b, all groups but group 0 catch up.

Expected: Bob still has 100, and the credit is an in-doubt hold, or the repair fails as incomplete. Duration: about 50 s.
"""

import json
import time

from ledger_support import LedgerCluster, stop_rack_b
from support import IS_CONTROL, report_result, wait_until

ALICE, BOB, CAROL = (0, b"alice"), (1, b"bob"), (1, b"carol")


def has_in_doubt_hold():
    return "in-doubt" in cluster.run_command("credits", "rejected", check=False)


def cut_link(source_id, destination_id):
    arguments = ["cut", "--from", f"node:{source_id}", "--to", f"node:{destination_id}", "--json"]
    return json.loads(cluster.inject_fault(*arguments))["id"]


with LedgerCluster(2) as cluster:
    cluster.run_command("cluster", "move-leader", 0, "--to", 1)
    cluster.send_transfer(b"first", ALICE, CAROL, 1)
    time.sleep(2)
    cluster.send_transfer(b"to-bob", ALICE, BOB, 100)
    with stop_rack_b(cluster):
        cluster.send_transfer(b"lost", ALICE, CAROL, 7)
        assert cluster.get_balance(CAROL) == 8, "the credit of the later leader is not applied"
    cluster.lose_rack_a()
    cluster.run_step("cluster", "recover", "--group", 0, "--keep-node", 1, "--accept-data-loss", "--skip-repair")
    cluster.wait_until_paired()
    cluster.run_command("cursor", "delete", "credits-repair", "--holding")
    cluster.trim_to_end(1)

    cut_ids = [cut_link(source_id, destination_id) for source_id in (0, 1) for destination_id in (2, 3)]
    time.sleep(2)
    result = cluster.run_step("credits", "repair", "--accept-incomplete", check=False)
    assert "doubt" in result.stdout + result.stderr, "the plan does not warn of an in-doubt credit"
    cluster.kill_node(3)
    for cut_id in cut_ids:
        cluster.run_command("local", "heal", "--id", cut_id)
    assert wait_until(has_in_doubt_hold, 30), "the pending credit has not become an in-doubt hold after 30 s"
    time.sleep(5)
    cluster.run_step("credits", "pending")
    cluster.run_step("credits", "rejected")
    assert cluster.get_balance(BOB) == 100, f"Bob has {cluster.get_balance(BOB)} before the second loss, expected 100"

    exit_status = 0
    if IS_CONTROL:
        cluster.run_command("local", "heal")
    else:
        cluster.lose_rack_a()
        arguments = ["cluster", "recover", "--group", 1, "--keep-node", 3, "--accept-data-loss"]
        exit_status = cluster.run_step(*arguments, check=False).returncode
    cluster.wait_until_paired()
    time.sleep(3)
    balance = cluster.get_balance(BOB)
    got = f"Bob has {balance}; in-doubt hold: {has_in_doubt_hold()}; the last repair exits with {exit_status}"

report_result("Bob has 100 after one transfer of 100", got, balance == 100)
