"""With `monkey.patch_all(thread=False)`, two concurrent calls of the Python client block the whole process for 1.5 s.

Steps, on 2 nodes with default settings and no fault:
1. A gevent program patches everything but `threading`. --control patches that too.
2. Four greenlets append one record after another for 5 s.

Expected: no call takes over 1 s, as with release 0.5.0. Duration: about 15 s. Needs gevent.
"""

import subprocess
import sys

from support import IS_CONTROL, LocalCluster, report_result

PROGRAM = f"""
from gevent import monkey; monkey.patch_all(thread={IS_CONTROL})
import sys, time, gevent
from twinlog_client import Client, NewRecord

def append_records():
    while (start_time := time.monotonic()) < end_time:
        client.append([NewRecord.put("payment", "1")], group=0)
        durations_s.append(time.monotonic() - start_time)

with Client.connect(sys.argv[1:]) as client:
    end_time, durations_s = time.monotonic() + 5, []
    gevent.joinall([gevent.spawn(append_records) for _ in range(4)], raise_error=True)
print(len(durations_s), max(durations_s))
"""

with LocalCluster() as cluster:
    cluster.wait_until_paired()
    output = subprocess.check_output([sys.executable, "-c", PROGRAM, *cluster.endpoints], timeout=60, text=True)
call_count, max_duration_s = map(float, output.split())
report_result("no call takes over 1 s", f"{call_count:.0f} calls, of up to {max_duration_s:.2f} s", max_duration_s <= 1)
