# Covered by: restart_after_a_failed_read_repeats_that_read
"""After a `TwinlogError`, a Python iterator must repeat the failed step.

Steps, with default settings and no fault:
1. Append 10 records, commit the cursor `billing` at offset 2, and trim the group before offset 5.
2. `consume(cursor="billing")` raises OFFSET_OUT_OF_RANGE.
3. Apply the documented remedy, `twinlog cursor set billing --group 0 --to start`.
4. Call `next` on the same iterator. --control creates a new iterator first.

Expected: the iterator yields a page. Duration: about 5 s.
"""

import sys

from support import LocalCluster, report_result
from twinlog_client import Client, NewRecord, TwinlogError


def describe_next_page(iterator):
    try:
        return f"a page with next_position {next(iterator).next_position}"
    except TwinlogError as error:
        return f"{error.code}: {error}"


with LocalCluster() as cluster, Client.connect(cluster.endpoints) as client:
    cluster.wait_until_paired()
    for index in range(10):
        client.append([NewRecord.put("payment", str(index))], group=0)
    client.commit_cursor("billing", (0, 2, 1))
    client.trim(0, 5)
    iterator = client.consume(cursor="billing")
    first_result = describe_next_page(iterator)
    assert first_result.startswith("OFFSET_OUT_OF_RANGE"), f"the first step returned {first_result}"
    cluster.run_command("cursor", "set", "billing", "--group", 0, "--to", "start")
    if "--control" in sys.argv:
        iterator = client.consume(cursor="billing")
    results = [describe_next_page(iterator)]
    if not results[0].startswith("a page"):
        results += [describe_next_page(iterator) for _ in range(2)]
report_result("a page", f"{len(results)} calls, the last: {results[-1]}", results[-1].startswith("a page"))
