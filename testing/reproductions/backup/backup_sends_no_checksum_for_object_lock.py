"""A backup can be written to a bucket with a default Object Lock retention.

Amazon S3 rejects a PUT to such a bucket unless it has Content-MD5 or an x-amz-checksum- header. A proxy applies that rule here.

Steps:
1. Start MinIO behind the proxy, and a cluster with 1 group. --control turns the rule off.
2. Append a payment, and run `backup run --once`.

Expected: exit status 0. Duration: about 10 s. Needs MinIO.
"""

from backup_support import S3_URL, run_backup_command, start_backup_store
from command_support import summarize_output
from support import IS_CONTROL, LocalCluster, ProcessCluster, report_result
from witness_support import HttpProxyHandler

ERROR_BODY = (
    b"<Error><Code>InvalidRequest</Code><Message>a PUT to this bucket needs a checksum header</Message></Error>"
)


class ObjectLockHandler(HttpProxyHandler):
    def create_response(self):
        has_checksum = any(name.lower().startswith(("content-md5", "x-amz-checksum-")) for name in self.headers)
        if self.command == "PUT" and not has_checksum and not IS_CONTROL:
            return 400, {}, ERROR_BODY
        return self.forward_request()


with ProcessCluster(node_count=0) as store, LocalCluster() as source:
    variables = start_backup_store(store, ObjectLockHandler)
    source.run_command("append", "--group", 0, "--key", "alice", "--add", 1)
    result = run_backup_command(
        variables, "run", "--to", S3_URL, "--dir", source.directory, "--once", "--timeout", "5s"
    )
report_result(
    "exit status 0", f"exit status {result.returncode}: {summarize_output(result, 400)}", result.returncode == 0
)
