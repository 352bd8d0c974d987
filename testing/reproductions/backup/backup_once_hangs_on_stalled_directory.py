# Covered by: blocked_operation_in_a_directory_times_out
"""`backup run --once` ignores --timeout if a flush in its directory blocks, as on a hard NFS mount without its server.

Steps:
1. Back up one payment to a directory, and append another.
2. Make every fsync of the next process block. --control leaves it working.
3. Run `backup run --once --timeout 2s`, and wait 45 s. A silent S3 endpoint ends that command after 20 s.

Expected: the command has exited.
Duration: about 50 s.
"""

from support import IS_CONTROL, TWINLOG, LocalCluster, ProcessCluster, report_result, wait_until

with ProcessCluster(node_count=0) as host, LocalCluster() as cluster:
    arguments = ["backup", "run", "--once", "--timeout", "2s", "--to", host.directory / "backup"]
    cluster.run_command("append", "--group", 0, "--key", "alice", "--add", 1)
    cluster.run_command(*arguments)
    cluster.run_command("append", "--group", 0, "--key", "alice", "--add", 1)
    host.set_flush_stall("backup", not IS_CONTROL)
    host.start_process("backup", [TWINLOG, *arguments, "--dir", cluster.directory])
    has_exited = wait_until(lambda: host.processes["backup"].poll() is not None, 45)
    output = (host.directory / "backup.log").read_text()

report_result("the command exits", f"has_exited={has_exited}, output: {output!r}", has_exited)
