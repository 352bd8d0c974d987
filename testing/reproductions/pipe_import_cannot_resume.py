"""`twinlog export | twinlog append --records-file -` copies a group, and the export fails because its cluster stops.

The source cluster returns, and the pipeline is run again with --resume. With --control the import is killed instead.
"""

import subprocess
import sys

from clients_support import finish_command, format_lines, get_end_offset, start_command, start_import
from support import LocalCluster, report_result, wait_until

LINE_COUNT = 100_000


def start_pipeline(source, destination, *flags):
    exporter = start_command(source, "export", "--group", 0, "--timeout", "2s")
    importer = start_import(destination, "-", *flags, stdin=exporter.stdout)
    exporter.stdout.close()
    exporter.stdout = None
    return exporter, importer


with LocalCluster() as source, LocalCluster() as destination:
    source.wait_until_paired()
    destination.wait_until_paired()
    lines = format_lines({"key": f"payment/{index}", "value": "30"} for index in range(LINE_COUNT))
    status, output = finish_command(start_import(source, "-", stdin=subprocess.PIPE), lines)
    assert status == 0, output
    destination.inject_fault("slow_disk", "--target", "nodes", "--delay-ms", 100)
    exporter, importer = start_pipeline(source, destination)
    try:
        assert wait_until(lambda: get_end_offset(destination) > 0, 30, 0.01), (
            "the import has appended nothing after 30 s"
        )
        if "--control" in sys.argv:
            importer.kill()
        else:
            source.inject_fault("kill", "--target", "nodes")
        destination.run_command("local", "heal")
    finally:
        print("export:", finish_command(exporter), "\nimport:", finish_command(importer))
    assert get_end_offset(destination) < LINE_COUNT, "the pipeline has completed before the fault"
    source.run_command("local", "heal")
    source.wait_until_paired()
    exporter, importer = start_pipeline(source, destination, "--resume")
    status, output = finish_command(importer)
    finish_command(exporter)
    record_count = get_end_offset(destination)

report_result(
    f"--resume completes the copy with {LINE_COUNT} records",
    f"status {status} ({output}), and {record_count} records",
    record_count == LINE_COUNT,
)
