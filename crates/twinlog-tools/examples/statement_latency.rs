//! Fills group 0 of a new local cluster with payments, and measures statements with and without the page cache.
//!
//! Usage: `statement_latency CLUSTER_DIRECTORY ENDPOINT PAYMENT_COUNT`

use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use twinlog_client::{AppendRequest, Client, ClientConfig, HistoryRequest, NewRecord, ReadRequest};

const RUN_COUNT: usize = 7;
const BUSY_CHANGE_COUNT: u64 = 60_000;

#[tokio::main]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [directory, endpoint, payment_count] = arguments.as_array().context("expected 3 arguments")?;
    let payment_count: u64 = payment_count.parse()?;
    ensure!(payment_count >= BUSY_CHANGE_COUNT, "PAYMENT_COUNT is below {BUSY_CHANGE_COUNT}");
    let config = ClientConfig { timeout: Duration::from_secs(60), ..ClientConfig::default() };
    let client = Client::connect(&[endpoint], config).await?;
    if client.get_offset_range(0).await?.is_empty() {
        let appends = stream::iter(0..payment_count).map(|number| client.append(create_payment(number, payment_count)));
        appends.buffered(1000).try_for_each(async |_| Ok(())).await?;
    }
    let from_offset = client.get_offset_range(0).await?.end / 3;
    let old_time = client.read(ReadRequest { from_offset, ..Default::default() }).await?.records[0].timestamp;
    let cases =
        [("sparse", 0, 100), ("put", 0, 100), ("busy", old_time, 100), ("busy", old_time, 15_000), ("new", 0, 100)];
    for (key, to_time, max_row_count) in cases {
        for is_cached in [false, true] {
            let (mut durations, mut row_count) = (Vec::new(), 0);
            for _ in 0..RUN_COUNT {
                if !is_cached {
                    let eviction = "-name *.data -exec dd if={} iflag=nocache count=0 status=none ;".split(' ');
                    Command::new("find").arg(directory).args(eviction).status()?;
                }
                let start_time = Instant::now();
                row_count =
                    count_rows(&client, HistoryRequest { to_time, ..HistoryRequest::new(key) }, max_row_count).await?;
                durations.push(start_time.elapsed());
            }
            durations.sort();
            let (median, maximum) = (durations[RUN_COUNT / 2], durations[RUN_COUNT - 1]);
            println!("{key}: {row_count} rows, cached {is_cached}: median {median:.1?}, maximum {maximum:.1?}");
        }
    }
    Ok(())
}

/// `sparse` and `put` get 100 evenly spaced records, and `new` is opened by the last payment.
fn create_payment(number: u64, payment_count: u64) -> AppendRequest {
    let account = format!("account/{}", rand::random_range(0..100_000));
    let mut records = vec![NewRecord::add_to_balance(account, -1, None), NewRecord::put("", vec![b'x'; 150])];
    for (change_count, record) in [
        (BUSY_CHANGE_COUNT, NewRecord::add_to_balance("busy", 1, None)),
        (100, NewRecord::add_to_balance("sparse", 1, None)),
        (100, NewRecord::put("put", "1")),
    ] {
        records.extend(number.is_multiple_of(payment_count / change_count).then_some(record));
    }
    records.extend((number + 1 == payment_count).then(|| NewRecord::put("new", "1")));
    AppendRequest { group: Some(0), ..AppendRequest::new(records) }.with_idempotency_key(format!("payment-{number}"))
}

async fn count_rows(client: &Client, mut request: HistoryRequest, max_row_count: u32) -> Result<u32> {
    let mut row_count = 0;
    loop {
        (request.group, request.max_changes) = (Some(0), (max_row_count - row_count).min(1000));
        let page = client.get_history(request.clone()).await?;
        row_count += page.changes.len() as u32;
        request.cursor = page.next_cursor;
        if row_count == max_row_count || request.cursor.is_none() {
            return Ok(row_count);
        }
    }
}
