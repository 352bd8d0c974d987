//! The memory and the disk reads of a payment's lookups on a node with very many keys.

use std::{
    path::Path,
    time::{Duration, Instant},
};

use rand::Rng;
use rustix::fs::{Advice, fadvise};
use twinlog_consensus::GroupId;
use twinlog_state_machine::{IndexKey, IndexQuery, RecordRef};
use twinlog_storage::{Event, Lookup, StorageConfig};

use crate::driver::{Driver, remove_directory};
use crate::{create_histogram, format_percentiles};

const POLL_TIMEOUT: Duration = Duration::from_millis(1);
/// The first record of an append is an account. The others have no value, so that the index is most of the data.
const KEYS_PER_APPEND: u64 = 20;
const PAYMENT_COUNT: u32 = 5000;

#[derive(clap::Args)]
pub struct Arguments {
    /// Replicas on the node
    #[arg(long, default_value_t = 13)]
    groups: u32,
    /// Distinct keys, of which one in 20 is an account
    #[arg(long, default_value_t = 20_000_000)]
    keys: u64,
    /// The memory budgets to measure, in MB
    #[arg(long, value_delimiter = ',', default_value = "1000")]
    budgets_mb: Vec<u64>,
}

pub fn run(directory: &Path, config: &StorageConfig, arguments: &Arguments) {
    // Merges must keep up with a fill that is far faster than any node's appends.
    let fill_config =
        StorageConfig { compaction_bytes_per_second: 1 << 30, checkpoint_bytes: 16 << 20, ..config.clone() };
    fill_node(&mut Driver::open(directory, fill_config), arguments);
    for budget_mb in &arguments.budgets_mb {
        evict_files(directory);
        let start_time = Instant::now();
        let mut node =
            Driver::open(directory, StorageConfig { memory_budget_bytes: budget_mb * 1_000_000, ..config.clone() });
        node.wait_until_idle();
        println!(
            "budget {budget_mb} MB: idle {:.1?} after the start, with {} of {} MB of filters",
            start_time.elapsed(),
            node.get_metric("key_filter_bytes") / 1_000_000,
            node.get_metric("key_filter_needed_bytes") / 1_000_000,
        );
        evict_files(directory);
        measure_payments(&mut node, arguments);
    }
    remove_directory(directory);
}

fn get_group_id(append_number: u64, arguments: &Arguments) -> GroupId {
    GroupId((append_number % u64::from(arguments.groups)) as u32)
}

fn fill_node(node: &mut Driver, arguments: &Arguments) {
    node.create_groups(arguments.groups);
    let start_time = Instant::now();
    for append_number in 0..arguments.keys / KEYS_PER_APPEND {
        let keys: [_; KEYS_PER_APPEND as usize] =
            std::array::from_fn(|position| (append_number * KEYS_PER_APPEND + position as u64).to_le_bytes());
        let records = keys.iter().enumerate().map(|(position, key)| match position {
            0 => RecordRef { key, value: b"2000", ..RecordRef::default() },
            _ => RecordRef { key, expires: true, ..RecordRef::default() },
        });
        node.append_records(get_group_id(append_number, arguments), None, records);
        if append_number.is_multiple_of(500) {
            node.poll_events(Duration::ZERO);
            while node.get_metric("memtable_bytes") > 64 << 20 {
                node.poll_events(POLL_TIMEOUT);
            }
        }
    }
    node.storage.request_checkpoint();
    while node.get_metric("memtable_bytes") > 0 {
        node.poll_events(POLL_TIMEOUT);
    }
    node.wait_until_idle();
    let index_bytes_per_key = node.get_metric("key_index_bytes") as f64 / arguments.keys as f64;
    println!("fill: {:.0?}, {index_bytes_per_key:.1} B of index per key", start_time.elapsed());
}

fn evict_files(directory: &Path) {
    for entry in std::fs::read_dir(directory).expect("the directory exists") {
        let file = std::fs::File::open(entry.expect("the directory is readable").path()).expect("no job deletes files");
        fadvise(file, 0, None, Advice::DontNeed).expect("the file system has a page cache");
    }
}

fn count_read_calls() -> u64 {
    let counters = std::fs::read_to_string("/proc/self/io").expect("the kernel counts I/O");
    counters.lines().find_map(|line| line.strip_prefix("syscr: ")?.parse().ok()).expect("syscr is a counter")
}

/// Looks up a new idempotency key and a random account, one payment at a time.
fn measure_payments(node: &mut Driver, arguments: &Arguments) {
    let (mut histogram, first_read_count) = (create_histogram(), count_read_calls());
    for _ in 0..PAYMENT_COUNT {
        let append_number = node.random.random_range(0..arguments.keys / KEYS_PER_APPEND);
        let (idempotency_key, account) =
            (node.random.random::<[u8; 16]>(), (append_number * KEYS_PER_APPEND).to_le_bytes());
        let queries =
            [IndexKey::Idempotency(&idempotency_key), IndexKey::Record(&account)].map(|key| IndexQuery::new(key, true));
        let start_time = Instant::now();
        let lookup = node.storage.read_index(get_group_id(append_number, arguments), &queries, usize::MAX);
        let values = match lookup.expect("the group exists") {
            Lookup::Ready(values) => values,
            Lookup::Pending(_) => loop {
                if let Some(Event::IndexRead { result, .. }) =
                    node.poll_events(POLL_TIMEOUT).into_iter().find(|event| matches!(event, Event::IndexRead { .. }))
                {
                    break result.expect("the data is intact");
                }
            },
        };
        histogram += start_time.elapsed().as_nanos() as u64;
        assert!(matches!(values[..], [None, Some(_)]), "the account of append {append_number} has {values:?}");
    }
    let reads_per_payment = (count_read_calls() - first_read_count) as f64 / f64::from(PAYMENT_COUNT);
    println!("  {reads_per_payment:.2} reads per payment, {}", format_percentiles(&histogram));
}
