//! The CPU time and the bytes that the background jobs spend on a payment. Time is virtual, and the disk is real.

use std::{collections::BTreeMap, path::Path, time::Duration};

use rand::Rng;
use rustix::time::{ClockId, clock_gettime};
use twinlog_consensus::{GroupId, MonotonicTime};
use twinlog_state_machine::{Fingerprint, LoggedChange, RecordRef, RequestId, ResultRef};
use twinlog_storage::{JobClass, StorageConfig};

use crate::driver::{Driver, format_key, remove_directory};

/// The payments of one flush.
const BATCH_SIZE: u32 = 250;

#[derive(clap::Args)]
pub struct Arguments {
    /// Replicas on the node
    #[arg(long, default_value_t = 1000)]
    groups: u32,
    #[arg(long, default_value_t = 2_500_000)]
    accounts: u32,
    #[arg(long, default_value_t = 7_000_000)]
    payments: u32,
    /// The payments per second of virtual time
    #[arg(long, default_value_t = 37_500)]
    rate: u32,
}

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("the time is not negative")
}

fn append_payment(node: &mut Driver, arguments: &Arguments) {
    // This approximates a Zipf distribution with the exponent 0.8.
    let account_number = (node.random.random::<f64>().powi(5) * f64::from(arguments.accounts)) as u32;
    let (account, receipt_key) = (format_key(account_number.into()), node.random.random::<[u8; 16]>());
    let request_id = RequestId::IdempotencyKey(&receipt_key);
    let result = ResultRef { request_id, fingerprint: Some(Fingerprint::from_bits(1)), outcome: &[0; 2] };
    let change = Some(LoggedChange { delta: 50, previous_offset: None });
    let balance = RecordRef { key: &account, value: b"2000", change, ..RecordRef::default() };
    let receipt = RecordRef { key: &receipt_key, value: &[7; 250], expires: true, ..RecordRef::default() };
    node.append_records(GroupId(account_number % arguments.groups), Some(result), [balance, receipt].into_iter());
}

pub fn run(directory: &Path, config: &StorageConfig, arguments: &Arguments) {
    let mut node = Driver::open(directory, config.clone());
    node.create_groups(arguments.groups);
    let (mut now, mut jobs, mut cpu_times) = (MonotonicTime(0), Vec::new(), BTreeMap::<_, Duration>::new());
    for _ in 0..arguments.payments / BATCH_SIZE {
        (0..BATCH_SIZE).for_each(|_| append_payment(&mut node, arguments));
        let end_time = now + Duration::from_secs(BATCH_SIZE.into()) / arguments.rate;
        while let Some(deadline) = node.storage.get_next_deadline().filter(|deadline| *deadline < end_time) {
            now = now.max(deadline);
            node.storage.poll_jobs(now, &mut jobs);
            for job in jobs.drain(..) {
                let (name, class, start_time) = (job.get_name(), job.get_class(), read_cpu_time());
                node.storage.complete_job(job.run());
                if class != JobClass::Wal {
                    *cpu_times.entry(name).or_default() += read_cpu_time() - start_time;
                }
            }
            while node.storage.poll_event().is_some() {}
        }
        now = end_time;
    }
    let payment_count = u64::from(arguments.payments);
    for (name, cpu_time) in cpu_times.clone().into_iter().chain([("all jobs", cpu_times.values().sum())]) {
        println!("{name}: {} ns", cpu_time.as_nanos() as u64 / payment_count);
    }
    for name in ["background_written_bytes", "segment_bytes", "key_index_bytes"] {
        println!("{name}: {}", node.get_metric(name) / payment_count);
    }
    println!("at the end: {} segments, {} key runs", node.get_metric("segments"), node.get_metric("key_runs"));
    drop(node);
    remove_directory(directory);
}
