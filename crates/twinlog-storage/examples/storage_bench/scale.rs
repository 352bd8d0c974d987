//! Memory, disk use, restart, reads and catch-up of one node as a function of the stored data.

use std::{
    path::Path,
    time::{Duration, Instant},
};

use bytes::Bytes;
use rand::Rng;
use twinlog_consensus::{GroupId, NodeId};
use twinlog_storage::{Event, KeyDetail, Lookup, ReadLimits, StorageConfig};

use crate::driver::{Driver, format_key, remove_directory};
use crate::{create_histogram, format_percentiles};

const POLL_TIMEOUT: Duration = Duration::from_millis(1);

#[derive(clap::Args)]
pub struct Arguments {
    /// Replicas on the node
    #[arg(long, default_value_t = 13)]
    groups: u32,
    #[arg(long, default_value_t = 3_000_000)]
    records: u64,
    /// Distinct keys
    #[arg(long, default_value_t = 2_000_000)]
    keys: u64,
    /// Appends per second while the node is filled
    #[arg(long, default_value_t = 500_000)]
    rate: u64,
}

pub fn run(directory: &Path, config: &StorageConfig, arguments: &Arguments) {
    let (source_directory, target_directory) = (directory.join("source"), directory.join("target"));
    let mut source = Driver::open(&source_directory, config.clone());
    fill_node(&mut source, arguments);
    // Dropping storage writes nothing, so it leaves the disk as SIGKILL does. The lock ends with the last job.
    drop(source);
    let start_time = Instant::now();
    let mut source = Driver::open(&source_directory, config.clone());
    println!(
        "restart: {:.0?} with {} MB of memtable",
        start_time.elapsed(),
        source.get_metric("memtable_bytes") / 1_000_000
    );
    source.storage.request_checkpoint();
    while source.get_metric("checkpoints") == 0 {
        source.poll_events(POLL_TIMEOUT);
    }
    source.wait_until_idle();
    measure_lookups(&mut source, arguments);
    measure_scan(&mut source, arguments);
    measure_state_sync(&mut source, &mut Driver::open(&target_directory, config.clone()), arguments);
    remove_directory(&source_directory);
    remove_directory(&target_directory);
}

fn get_peak_memory_mb() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let peak_kib =
        status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.trim().strip_suffix(" kB")?.parse::<u64>().ok());
    peak_kib.unwrap_or(0) * 1024 / 1_000_000
}

fn get_group_id(key_number: u64, arguments: &Arguments) -> GroupId {
    GroupId((key_number % u64::from(arguments.groups)) as u32)
}

fn fill_node(node: &mut Driver, arguments: &Arguments) {
    node.create_groups(arguments.groups);
    let start_time = Instant::now();
    for number in 0..arguments.records {
        node.append_record(get_group_id(number % arguments.keys, arguments), number % arguments.keys);
        if number.is_multiple_of(500) {
            node.poll_events(Duration::ZERO);
            while let pressure = node.storage.get_pressure()
                && (pressure.is_memory_full
                    || pressure.unflushed_bytes > 8 << 20
                    || number as f64 > start_time.elapsed().as_secs_f64() * arguments.rate as f64)
            {
                node.poll_events(POLL_TIMEOUT);
            }
        }
    }
    let rate = arguments.records as f64 / start_time.elapsed().as_secs_f64();
    node.wait_until_idle();
    let get_end_offset =
        |group| node.storage.get_log(GroupId(group)).map_or(0, |log| log.get_end_offset_at(log.get_checkpoint_index()));
    let stored_count: u64 = (0..arguments.groups).map(get_end_offset).sum();
    let written_bytes = node.get_metric("wal_written_bytes") + node.get_metric("background_written_bytes");
    // The key has 16 bytes, and the average value 303.2.
    let amplification = written_bytes as f64 / (arguments.records as f64 * 319.2);
    println!(
        "fill: {rate:.0} records/s, peak memory {} MB, {} MB in {} segments, {:.1} B/record, {:.1} B/key, write amplification {amplification:.2}",
        get_peak_memory_mb(),
        node.get_metric("segment_bytes") / 1_000_000,
        node.get_metric("segments"),
        node.get_metric("segment_bytes") as f64 / stored_count as f64,
        node.get_metric("key_index_bytes") as f64 / stored_count.min(arguments.keys) as f64,
    );
}

fn measure_lookups(node: &mut Driver, arguments: &Arguments) {
    let key_numbers: Vec<_> =
        (0..3000).map(|_| node.random.random_range(0..arguments.keys.min(arguments.records))).collect();
    for name in ["uncached", "cached"] {
        let mut histogram = create_histogram();
        for key_number in &key_numbers {
            let (start_time, detail) = (Instant::now(), KeyDetail::Value { max_bytes: usize::MAX });
            let mut result = match node.storage.read_keys(
                get_group_id(*key_number, arguments),
                &[format_key(*key_number)],
                detail,
            ) {
                Ok(Lookup::Pending(_)) => None,
                Ok(Lookup::Ready(results)) => Some(Ok(results)),
                Err(error) => Some(Err(error)),
            };
            while result.is_none() {
                let get_result = |event| if let Event::KeysRead { result, .. } = event { Some(result) } else { None };
                result = node.poll_events(POLL_TIMEOUT).into_iter().find_map(get_result);
            }
            histogram += start_time.elapsed().as_nanos() as u64;
            assert!(matches!(result, Some(Ok(results)) if results[0].is_some()), "key {key_number} was not found");
        }
        println!("{name} key: {}", format_percentiles(&histogram));
    }
}

/// Reads the first half of the groups, with four readers.
fn measure_scan(node: &mut Driver, arguments: &Arguments) {
    let limits = ReadLimits { max_records: 16_384, max_bytes: 1 << 20 };
    let (start_time, mut byte_count) = (Instant::now(), 0);
    let mut cursors: Vec<_> = (0..arguments.groups.div_ceil(2)).map(|group| (GroupId(group), 0)).collect();
    let mut pending = std::collections::BTreeMap::new();
    while !(cursors.is_empty() && pending.is_empty()) {
        while pending.len() < 4
            && let Some((group_id, offset)) = cursors.pop()
        {
            if let Lookup::Pending(read_id) =
                node.storage.read_records(group_id, offset, limits).expect("the offset is retained")
            {
                pending.insert(read_id, (group_id, offset));
            }
        }
        for event in node.poll_events(POLL_TIMEOUT) {
            let Event::RecordsRead { read_id, result } = event else { continue };
            let (records, (group_id, offset)) =
                (result.expect("the data is intact"), pending.remove(&read_id).expect("the read is pending"));
            byte_count += records.iterate_records().map(|record| record.key.len() + record.value.len()).sum::<usize>();
            cursors.push((group_id, offset + records.len() as u64));
        }
    }
    println!("scan: {:.0} MB/s", byte_count as f64 / 1e6 / start_time.elapsed().as_secs_f64());
}

/// Copies the second half of the groups, which the scan has not brought into the page cache.
fn measure_state_sync(source: &mut Driver, target: &mut Driver, arguments: &Arguments) {
    let (start_time, groups) = (Instant::now(), arguments.groups / 2..arguments.groups);
    for group_id in groups.clone().map(GroupId) {
        target.storage.create_replica(group_id, Bytes::new()).expect("the group is new");
        source.storage.start_state_sync(group_id, NodeId(0), Bytes::new()).expect("the group exists");
    }
    let deliver_events = |node: &mut Driver, peer: &mut Driver| {
        for event in node.poll_events(Duration::from_micros(50)) {
            match event {
                Event::SendStateSyncMessage { message, .. } => {
                    peer.storage.handle_state_sync_message(NodeId(0), message).expect("the message is valid")
                }
                Event::SnapshotStaged { group_id, .. } => {
                    node.storage.install_snapshot(group_id).expect("the snapshot is staged");
                }
                _ => {}
            }
        }
    };
    while target.get_metric("installed_snapshots") < groups.len() as u64 {
        for _ in 0..100 {
            deliver_events(source, target);
            deliver_events(target, source);
        }
    }
    let rate = target.get_metric("segment_bytes") as f64 / 1e6 / start_time.elapsed().as_secs_f64();
    println!("catch-up: {rate:.0} MB/s; peak memory of both nodes {} MB", get_peak_memory_mb());
    target.wait_until_idle();
}
