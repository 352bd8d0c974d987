# Covered by: generation_exceeds_the_restored_one_that_any_group_reports
"""The repair finds no disagreement, and money is created, if the restore of the cluster ran on a clock that was ahead.

Steps, with 4 nodes, 2 groups and default settings:
1. Restore a backup with a command whose clock is 1 h ahead. With --control, it is right, like those of the nodes.
2. Stop rack b. Alice in group 0 pays 30 to Bob in group 1.
3. Rack a loses its disks. `cluster recover` keeps node 1, which lacks the debit. Run `credits repair --all` too.

After the payments without rack b, all groups but group 0 catch up.

Expected: the credit is reversed, and the trial balance is 0. Duration: about 25 s.
"""

import os
import struct
import subprocess
import sys
import time
from pathlib import Path

import support
from ledger_support import TwoGroupCluster, stop_rack_b
from support import report_result

CLOCK_OFFSET_S = 0 if "--control" in sys.argv else 3600

with TwoGroupCluster() as source, TwoGroupCluster(up_flags=["--for-restore"]) as target:
    url, library_path, offset_path = (source.directory / name for name in ("backup", "preload.so", "clock"))
    subprocess.check_call(["cc", "-shared", "-fPIC", "-o", library_path, Path(support.__file__).with_name("preload.c")])
    offset_path.write_bytes(struct.pack("q", CLOCK_OFFSET_S))
    source.send_transfer(b"order-1", b"bob", 5)
    source.run_step(f"backup run --to {url} --once")
    environment = {**os.environ, "LD_PRELOAD": str(library_path), "CLOCK_OFFSET_FILE": str(offset_path)}
    target.run_step(f"backup restore --from {url}", environment=environment)
    target.place_groups()
    time.sleep(2)

    with stop_rack_b(target):
        assert target.send_transfer(b"order-2", b"bob", 30) == "CREDIT_STATE_APPLIED", "the credit is not applied"
    target.inject_fault("wipe", "--target", "rack-a")
    target.run_command("local", "heal")
    time.sleep(4)
    target.run_step("cluster recover --group 0 --keep-node 1 --accept-data-loss")
    target.wait_until_paired()
    repair = target.run_step("credits repair --all", check=False)
    total = target.read_trial_balance()
    report_result(
        "a trial balance of 0 after a successful repair",
        f"a trial balance of {total}, after a repair with exit status {repair.returncode}: {repair.stdout}",
        total == 0 or repair.returncode != 0,
    )
