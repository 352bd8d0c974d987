# Covered by: each_metric_family_has_one_type
"""A node's /metrics has two families named twinlog_rejected_credits, a counter and a gauge, which OpenMetrics forbids.

`promtool check metrics`, and other parsers that check the format, then reject the whole response.

Steps:
1. Start a cluster, and fetch /metrics of node 0. The script ignores --control.
2. Count the TYPE lines of each name.

Expected: each name has one.
Duration: about 3 s.
"""

from collections import Counter

from support import HTTP, LocalCluster, report_result

with LocalCluster() as cluster:
    text = HTTP.open(f"http://{cluster.get_process(0)['metrics_address']}/metrics", timeout=10).read().decode()

type_counts = Counter(line.split()[2] for line in text.splitlines() if line.startswith("# TYPE "))
repeated_names = [name for name, count in type_counts.items() if count > 1]
report_result("no repeated family", f"repeated: {repeated_names}, of {len(type_counts)} families", not repeated_names)
