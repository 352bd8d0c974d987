"""The Python loop of consumers.md does not commit the last records before an idle period, so its lag grows without bound.

Steps:
1. Run the loop of docs/reference/consumers.md in a thread.
2. Append 20 records within a second, and then nothing. --control appends one more record after 3 s.
3. Read the lag of the cursor 10 s later.

Expected: all records are processed, and the lag is 0. Duration: about 15 s.
"""

import re
import threading
import time
from pathlib import Path

from command_support import run_json
from ledger_support import create_stubs
from support import IS_CONTROL, LocalCluster, append_with_retries, create_payment, report_result
from twinlog_client import Client

source = re.search(r"```python\n(.*?)```", Path("docs/reference/consumers.md").read_text(), re.DOTALL)[1]
with LocalCluster(2, 1) as cluster:
    stubs, records = create_stubs(cluster), []
    names = {"client": Client.connect(cluster.endpoints), "time": time, "process_records": records.extend}
    threading.Thread(target=exec, args=(source, names), daemon=True).start()
    time.sleep(2)
    for _ in range(20):
        append_with_retries(stubs, create_payment(0))
        time.sleep(0.01)
    time.sleep(3)
    if IS_CONTROL:
        append_with_retries(stubs, create_payment(0))
    time.sleep(7)
    cursor = run_json("cursor", "list", cluster=cluster)["cursors"][0]
    assert len(records) == 20 + IS_CONTROL, f"the loop has processed {len(records)} records"
report_result("lag 0", f"lag {cursor['lag_records']} records, {cursor['lag_ms']} ms", cursor["lag_records"] == 0)
