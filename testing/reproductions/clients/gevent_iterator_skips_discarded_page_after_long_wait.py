"""Under gevent, an iterator skips a page that an exception has discarded, if it had waited over 0.5 s for that page.

Steps, on 2 nodes with default settings and no fault. The program is monkey-patched by gevent:
1. A greenlet appends 8 records, one every 0.8 s. With --control it appends one every 0.2 s.
2. Each step evaluates `next(pages), fetch_rates()`. Every second call of `fetch_rates` ends with a `gevent.Timeout`,
   which discards the page before the program has stored it.

Expected: the program gets all 8 records. Duration: about 15 s.
"""

import json
import subprocess
import sys

from support import IS_CONTROL, LocalCluster, report_result

RECORD_COUNT = 8
PROGRAM = """
import gevent.monkey; gevent.monkey.patch_all()
import itertools, json, sys, time
from twinlog_client import Client, NewRecord

endpoints, record_count, interval_s = json.loads(sys.argv[1])
client, call_numbers, offsets = Client.connect(endpoints), itertools.count(), []

def append_records():
    for _ in range(record_count + 2):
        time.sleep(interval_s)
        client.append([NewRecord.put("payment", "1")], group=0)

def fetch_rates():
    with gevent.Timeout(0.05):
        time.sleep(next(call_numbers) % 2)

gevent.spawn(append_records)
pages = client.subscribe(0, 0)
while max(offsets, default=0) < record_count - 1:
    try:
        page, rates = next(pages), fetch_rates()
    except gevent.Timeout:
        continue
    offsets += [record.offset for record in page.records]
print(json.dumps([offset for offset in offsets if offset < record_count]))
"""

with LocalCluster() as cluster:
    cluster.wait_until_paired()
    argument = json.dumps([cluster.endpoints, RECORD_COUNT, 0.2 if IS_CONTROL else 0.8])
    offsets = json.loads(subprocess.check_output([sys.executable, "-c", PROGRAM, argument], timeout=60))
report_result(f"offsets 0 to {RECORD_COUNT - 1}", f"offsets {offsets}", offsets == list(range(RECORD_COUNT)))
