# Smoke test: the backup on MinIO, as DuckDB reads it
"""A backup to MinIO has each record once, although its processes are killed, the racks are cut and MinIO restarts.

Steps:
1. Run transfers and holds on 6 nodes, and two backup processes.
2. Kill and restart the backup processes, cut the racks, kill a node, and kill and restart MinIO.
3. Stop the load, wait until the lag metric shows a complete backup, verify it, and query its files with DuckDB.

Expected: DuckDB returns exactly the cluster's records, and every declined transfer.
--control injects no fault.
Duration: about 20 s.
"""

import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import duckdb
from minio import Minio
from support import TWINLOG, LocalCluster, ProcessCluster, fetch_metrics, log_pb2, report_result, wait_until
from transfers_support import CLIENT_COUNT, GROUP_COUNT, NODE_COUNT, ScenarioRun

BUCKET, URL = "witness", "s3://witness/backup"


def start_backup(index):
    store.stop_process(f"backup-{index}")
    command = [TWINLOG, "backup", "run", "--to", URL, "--dir", cluster.directory, "--interval", "300ms"]
    store.start_process(f"backup-{index}", [*command, "--metrics-address", store.get_metrics_address(index)], variables)


def inject_faults():
    for index, fault in enumerate(["cut --from rack-a --to rack-b", "kill --target node:1"]):
        run.run_step(f"local fault {fault}", 1)
        start_backup(index)
        run.run_step("local heal", 1)
    store.stop_process("minio")
    time.sleep(1)
    store.start_minio()


def is_backup_complete(unix_time):
    request_time = time.time()
    return request_time - fetch_metrics(store.get_metrics_address(0))["backup_lag_seconds"] > unix_time


def download_log_files():
    client = Minio(f"{store.host}:{store.MINIO_PORT}", "test-user", "test-password", secure=False)
    for entry in client.list_objects(BUCKET, "backup/log/", recursive=True):
        client.fget_object(BUCKET, entry.object_name, str(store.directory / entry.object_name))
    duckdb.read_parquet(f"{store.directory}/backup/log/*/*.parquet").create_view("log")


def convert_record(group, record):
    common_fields = (group, record.offset, record.timestamp, record.logical_time)
    if record.HasField("system"):
        return (*common_fields, None, None, None, None)
    header = record.headers[0].value if record.headers else None
    return (*common_fields, record.key, record.delta, int(record.value), header)


with ProcessCluster(node_count=0) as store, LocalCluster(NODE_COUNT, GROUP_COUNT) as cluster:
    store.start_minio()
    variables = {
        "AWS_ENDPOINT": f"http://{store.host}:{store.MINIO_PORT}",
        "AWS_ACCESS_KEY_ID": "test-user",
        "AWS_SECRET_ACCESS_KEY": "test-password",
    }
    run = ScenarioRun(cluster, seed=1)
    with ThreadPoolExecutor(CLIENT_COUNT + 1) as executor:
        run.start_load(executor)
        try:
            start_backup(0)
            start_backup(1)
            time.sleep(2)
            if "--control" not in sys.argv:
                inject_faults()
        finally:
            run.stop_load()
    assert wait_until(run.is_settled, 120), "holds or credits stay open"
    settled_time = time.time()
    assert wait_until(lambda: is_backup_complete(settled_time), 120), "the backup does not catch up"
    subprocess.run([TWINLOG, "backup", "verify", "--from", URL], env=variables, check=True)
    download_log_files()
    # Settlements can still follow.
    end_ms = int(settled_time * 1000)
    records = [(group, record) for group in range(GROUP_COUNT) for record in run.read_log(group)]
    expected_rows = Counter(
        convert_record(group, record) for group, record in records if record.timestamp < end_ms - 500
    )
    rows = duckdb.sql(
        "SELECT group_id, record_offset, epoch_ms(timestamp) AS unix_ms, logical_time, key, "
        "if(kind = 'record', delta, NULL), balance, headers[1].value "
        f"FROM log WHERE record_offset IS NOT NULL AND unix_ms < {end_ms - 500}"
    ).fetchall()
    run.compare_counts("records", expected_rows, Counter(rows))
    declined = {call.request.idempotency_key for call in run.operations if call.result == log_pb2.ERROR_CODE_OVERDRAFT}
    copied = duckdb.sql(
        "SELECT idempotency_key FROM log WHERE kind = 'decline' AND error_code = 'OVERDRAFT'"
    ).fetchall()
    run.violations += [f"the declined transfer {key} is missing" for key in declined - {key for (key,) in copied}]
    total = duckdb.sql(
        "SELECT sum(delta) FILTER (kind = 'record') "
        "+ sum(if(kind = 'hold', amount, -amount)) FILTER (hold_id IS NOT NULL) FROM log"
    ).fetchall()[0][0]

report_result(
    "the same records, and a total of 0",
    f"{len(rows)} rows, {len(declined)} declined transfers, a total of {total}, violations: {run.violations[:3]}",
    bool(rows and declined) and total == 0 and not run.violations,
)
