# Covered by: access_list_that_precedes_the_first_round_is_required_until_its_removal
"""`restore --until` demands an access list that was removed before its snapshot, and that list denies every client.

Steps, on clusters with TLS and default settings:
1. Create the default list `*`, and remove it again. --control omits this step.
2. Deposit, note the time, deposit again, and run the first backup.
3. Restore the noted time into a cluster without access lists, as the backed-up one was at that time and since.

Expected: the restore succeeds. Duration: about 10 s.
"""

import time

from api_support import TlsCluster
from command_support import deposit_money, run_twinlog, summarize_output
from support import IS_CONTROL, get_unix_ms, report_result

target = TlsCluster()
target.up_arguments.append("--for-restore")
with TlsCluster() as source, target:
    if not IS_CONTROL:
        source.run_command("cluster", "access", "withdraw-all", "*")
        source.run_command("cluster", "access", "reset", "*")
    time.sleep(1)
    deposit_money(source, "deposit-1")
    time.sleep(1)
    until = get_unix_ms()
    time.sleep(1)
    deposit_money(source, "deposit-2")
    url = source.directory / "backup"
    source.run_command("backup", "run", "--to", url, "--once")
    result = run_twinlog("backup", "restore", "--from", url, "--until", until, cluster=target)

report_result("the restore succeeds", summarize_output(result), result.returncode == 0)
