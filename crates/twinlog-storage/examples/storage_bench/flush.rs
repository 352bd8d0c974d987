//! The time from an append to its durability, with several nodes and their background work on one disk.

use std::{
    collections::VecDeque,
    path::Path,
    time::{Duration, Instant},
};

use hdrhistogram::Histogram;
use rand::Rng;
use twinlog_consensus::GroupId;
use twinlog_storage::StorageConfig;

use crate::driver::{Driver, remove_directory};
use crate::{create_histogram, format_percentiles};

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, default_value_t = 8)]
    nodes: u32,
    /// Replicas per node
    #[arg(long, default_value_t = 1000)]
    groups: u32,
    /// Appends per second and node
    #[arg(long, default_value_t = 37_500)]
    rate: u64,
    #[arg(long, default_value_t = 20)]
    duration_s: u64,
    /// Trim each group to this many records every two seconds
    #[arg(long)]
    retained_records: Option<u64>,
}

pub fn run(directory: &Path, config: &StorageConfig, arguments: &Arguments) {
    let directories: Vec<_> = (0..arguments.nodes).map(|node| directory.join(format!("node-{node}"))).collect();
    let results: Vec<_> = std::thread::scope(|scope| {
        let threads: Vec<_> =
            directories.iter().map(|directory| scope.spawn(|| run_node(directory, config, arguments))).collect();
        threads.into_iter().map(|thread| thread.join().expect("the node succeeds")).collect()
    });
    let (mut total, mut timeline) = (create_histogram(), String::new());
    for second in 0..arguments.duration_s as usize {
        let mut histogram = create_histogram();
        results.iter().for_each(|(seconds, _)| histogram += &seconds[second]);
        timeline += &format!(" {:.1}", histogram.value_at_quantile(0.99) as f64 / 1e6);
        total += histogram;
    }
    println!(
        "{}; {:.0} ns per append",
        format_percentiles(&total),
        results[0].1.as_nanos() as f64 / (arguments.rate * arguments.duration_s) as f64
    );
    println!("p99 by second:{timeline}");
    directories.iter().for_each(|directory| remove_directory(directory));
}

/// Returns the latencies of each second, and the time spent in appends.
fn run_node(directory: &Path, config: &StorageConfig, arguments: &Arguments) -> (Vec<Histogram<u64>>, Duration) {
    let mut driver = Driver::open(directory, config.clone());
    driver.create_groups(arguments.groups);
    driver.wait_until_idle();
    let mut seconds = vec![create_histogram(); arguments.duration_s as usize];
    let (start_time, total_count) = (Instant::now(), arguments.rate * arguments.duration_s);
    let (mut pending, mut sent_count, mut append_time) = (VecDeque::new(), 0, Duration::ZERO);
    let trim_interval = (2 * arguments.rate / u64::from(arguments.groups)).max(1);
    while sent_count < total_count || !pending.is_empty() {
        let now = start_time.elapsed();
        while let scheduled = Duration::from_nanos(sent_count * 1_000_000_000 / arguments.rate)
            && scheduled <= now
            && sent_count < total_count
            && !driver.storage.get_pressure().is_memory_full
        {
            let key_number = driver.random.random_range(0..500_000);
            pending.push_back((
                driver.append_record(GroupId(key_number as u32 % arguments.groups), key_number),
                scheduled,
            ));
            if let Some(record_count) = arguments.retained_records.filter(|_| sent_count.is_multiple_of(trim_interval))
            {
                driver.trim_group(GroupId((sent_count / trim_interval) as u32 % arguments.groups), record_count);
            }
            sent_count += 1;
        }
        append_time += start_time.elapsed() - now;
        driver.poll_events(Duration::from_micros(200));
        let (durable_sequence, now) = (driver.storage.get_durable_sequence(), start_time.elapsed());
        while let Some((_, scheduled)) = pending.pop_front_if(|(sequence, _)| *sequence <= durable_sequence) {
            seconds[scheduled.as_secs() as usize] += (now - scheduled).as_nanos() as u64;
        }
    }
    driver.wait_until_idle();
    (seconds, append_time)
}
