# Covered by: continued_backup_of_release_0_5_ends_in_a_file_that_it_cannot_read
"""A running `backup run` of 0.5.0 can overwrite the head that should stop it, and goes on with a backup of version 2.

Steps, up to 15 times, on a cluster of $TWINLOG_0_5 that gets a payment every 10 ms:
1. Start `backup run --interval 100ms` of 0.5.0 at a new URL.
2. Run `backup run --once` of this release there. --control waits until the old process is between two rounds of 3 s.
3. Count the files that are added afterwards.

Expected: none. Duration: up to 70 s.
"""

import random
import subprocess
import threading
import time

from backup_support import BackupCluster
from command_support import run_json, stop_process
from support import IS_CONTROL, append_with_retries, create_payment, find_binary, report_result

OLD_BINARY = find_binary("TWINLOG_0_5")
INTERVAL_S = 3 if IS_CONTROL else 0.1

with BackupCluster(group_count=2, binary=OLD_BINARY) as cluster:
    stop_event = threading.Event()

    def send_payments():
        while not stop_event.wait(0.01):
            append_with_retries(cluster.stubs, create_payment(0))

    def count_later_files(url):
        flags = ["--to", url, "--interval", f"{INTERVAL_S * 1000:.0f}ms", "--dir", cluster.directory]
        old_process = subprocess.Popen([OLD_BINARY, "backup", "run", *flags], stderr=subprocess.DEVNULL)
        try:
            time.sleep(0.8 + random.random() * 0.1)
            cursor = run_json("backup", "run", "--once", "--to", url, cluster=cluster)["cursor"]
            time.sleep(0.5)
            file_count = len(list(url.glob("log/*/*.parquet")))
            time.sleep(max(INTERVAL_S, 0.5))
            later_file_count = len(list(url.glob("log/*/*.parquet"))) - file_count
        finally:
            stop_process(old_process)
        cluster.run_command("cursor", "delete", cursor, "--holding")
        return later_file_count

    load = threading.Thread(target=send_payments)
    load.start()
    try:
        counts = (count_later_files(cluster.directory / f"backup-{index}") for index in range(15))
        later_file_count = next(filter(None, counts), 0)
    finally:
        stop_event.set()
        load.join()

report_result("no later file of 0.5.0", f"{later_file_count} later files of 0.5.0", later_file_count == 0)
