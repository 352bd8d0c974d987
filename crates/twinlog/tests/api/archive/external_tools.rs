//! The archive on MinIO, and in DuckDB. These tests need `minio` and `duckdb` on `PATH`, and `.ci/run` runs them.

use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use twinlog_harness::local::PortReservation;

use super::*;

const ACCESS_KEY: &str = "twinlog";
const SECRET_KEY: &str = "twinlog-test-secret";
/// Of this many writes, one is refused, one is delayed and one loses its reply.
const FAULT_PERIOD: usize = 7;

/// Passes the requests of `client` to `server_address`. While `write_count` is not 0, it counts and disturbs the writes.
async fn forward_connection(client: TcpStream, server_address: &str, write_count: &AtomicUsize) -> std::io::Result<()> {
    let (mut client, mut server) = (client, TcpStream::connect(server_address).await?);
    let (mut request, mut response, mut drops_reply) = (vec![0; 65_536], vec![0; 65_536], false);
    loop {
        tokio::select! {
            length = client.read(&mut request) => {
                let bytes = &request[..length?];
                if bytes.is_empty() {
                    return Ok(());
                }
                if bytes.starts_with(b"PUT /") && write_count.load(Relaxed) > 0 {
                    match write_count.fetch_add(1, Relaxed) % FAULT_PERIOD {
                        1 => return client.write_all(b"HTTP/1.1 503 Slow Down\r\nconnection: close\r\n\r\n").await,
                        3 => tokio::time::sleep(Duration::from_millis(300)).await,
                        5 => drops_reply = true,
                        _ => {}
                    }
                }
                server.write_all(bytes).await?;
            }
            length = server.read(&mut response) => {
                let bytes = &response[..length?];
                if bytes.is_empty() || drops_reply {
                    return Ok(());
                }
                client.write_all(bytes).await?;
            }
        }
    }
}

/// Returns the URL of a proxy in front of `server_address`.
async fn start_proxy(server_address: String, write_count: Arc<AtomicUsize>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let (server_address, write_count) = (server_address.clone(), write_count.clone());
            tokio::spawn(async move { forward_connection(client, &server_address, &write_count).await });
        }
    });
    url
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs minio"]
async fn slow_refused_and_unanswered_writes_to_s3_leave_each_record_once() {
    let (directory, ports) = (TempDir::new().unwrap(), PortReservation::reserve_ports(1).unwrap());
    let address = format!("127.0.0.1:{}", ports.ports[0]);
    std::fs::create_dir_all(directory.path().join("data/backups")).unwrap();
    let mut minio = Command::new("minio");
    minio.args(["server", "--address", &address]).arg(directory.path().join("data")).env("HOME", directory.path());
    minio.envs([("MINIO_ROOT_USER", ACCESS_KEY), ("MINIO_ROOT_PASSWORD", SECRET_KEY)]);
    minio.envs([("MINIO_UPDATE", "off"), ("MINIO_BROWSER", "off")]);
    let (_minio, write_count) = (start_process(minio), Arc::new(AtomicUsize::new(0)));
    let endpoint = start_proxy(address, write_count.clone()).await;
    let create_command = |shell: &Shell, arguments: &str| {
        let mut command = shell.create_command(arguments);
        command.env_clear().env("TWINLOG_ENDPOINTS", &shell.cluster.get_layout().endpoints[0]);
        command.envs([("AWS_ACCESS_KEY_ID", ACCESS_KEY), ("AWS_SECRET_ACCESS_KEY", SECRET_KEY)]);
        command.env("AWS_ENDPOINT_URL", &endpoint);
        command
    };
    let (source, target) = (Shell::start().await, Shell::start().await);
    let run_command = |shell, arguments: &str| create_command(shell, arguments).output().unwrap();
    let is_created = async || run_command(&source, "archive run --once --to s3://backups/a/b").status.success();
    wait_until("MinIO to serve", CONDITION_TIMEOUT, is_created).await.unwrap();
    assert_failure(&run_command(&source, "archive run --to s3://missing"), "NoSuchBucket");
    let mut command = create_command(&source, "archive run --to s3://backups/a/b");
    assert_failure(&command.env("AWS_SECRET_ACCESS_KEY", "wrong").output().unwrap(), "SignatureDoesNotMatch");
    command.env_remove("AWS_ACCESS_KEY_ID").env_remove("AWS_SECRET_ACCESS_KEY").env("AWS_METADATA_ENDPOINT", &endpoint);
    assert_failure(&command.output().unwrap(), "needs credentials");

    write_count.store(1, Relaxed);
    let client = source.cluster.connect_client().await;
    let _archivers =
        [0, 1].map(|_| start_process(create_command(&source, "archive run --interval 30ms --to s3://backups/a/b")));
    let load = PaymentLoad::start(&client);
    wait_until("the faults", CONDITION_TIMEOUT, async || write_count.load(Relaxed) > 8 * FAULT_PERIOD).await.unwrap();
    load.stop_load().await;
    let record_count: u64 = wait_until_archived(&client).await.iter().sum();
    let output = run_command(&source, "archive verify --json --from s3://backups/a/b");
    assert_eq!(serde_json::from_slice::<Value>(&output.stdout).unwrap()["record_count"], record_count);
    assert!(run_command(&target, "archive restore --from s3://backups/a/b").status.success());
    assert!(read_all_groups(&target.cluster.connect_client().await).await == read_all_groups(&client).await);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs duckdb"]
async fn documented_query_returns_the_payments_of_one_account_and_year() {
    let (source, archive) = (Shell::new(TestCluster::start(2, 8).await), TestArchive::new());
    let client = source.cluster.connect_client().await;
    for numbers in [0..200, 200..400] {
        send_payments(&client, 8, numbers).await;
        archive.run_once(&source);
    }
    let records = read_log(&client, 7).await;
    let expected_rows =
        records.as_chunks().0.iter().filter(|[change, _]| change.key == "account/1").map(|[change, payment]| {
            let number = convert_to_text(&payment.key).replace("payment/", "");
            format!("order-{number},{},{},details {number}", change.delta.unwrap(), change.parse_balance().unwrap())
        });
    let (_, query) = include_str!("../../../../../docs/backup.md").split_once("```sql\n").unwrap();
    let query = query.split_once("```").unwrap().0.replace("account/alice", "account/1");
    let run_query = |year: u32| {
        let query = query
            .replace("2027-", "NEXT-")
            .replace("2026-", &format!("{year}-"))
            .replace("NEXT", &(year + 1).to_string());
        let output =
            Command::new("duckdb").args(["-csv", "-noheader", "-c", &query]).current_dir(&archive.0).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        // The first two columns are the timestamp and the offset.
        let text = convert_to_text(&output.stdout);
        Vec::from_iter(text.lines().filter_map(|line| line.splitn(3, ',').nth(2)).map(str::to_owned))
    };
    let year: u32 = format_time(records[0].timestamp)[..4].parse().unwrap();
    let rows = [run_query(year), run_query(year + 1)].concat();
    assert!(rows.len() > 10 && run_query(year - 1).is_empty());
    assert_eq!(rows, Vec::from_iter(expected_rows));
}
