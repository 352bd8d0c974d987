//! Keeps the process off the CPU that completes the machine's disk requests.
//!
//! A disk with one queue, as in most virtual machines, interrupts one CPU for every write and flush. The kernel's
//! scheduler does not count that time, and a shard that it places there falls behind for tens of milliseconds
//! (`journal/node/tail-latency.md`).

use rustix::thread::{sched_getaffinity, sched_setaffinity};

/// With fewer CPUs, giving one up costs more than its interrupts.
const MIN_CPU_COUNT: u32 = 8;

/// Removes that CPU, if there is one, from the affinity of the calling thread and of the threads that it starts later.
pub fn avoid_disk_interrupt_cpu() -> std::io::Result<()> {
    let mut cpus = sched_getaffinity(None)?;
    if cpus.count() >= MIN_CPU_COUNT
        && let Some(cpu) = find_disk_interrupt_cpu(&std::fs::read_to_string("/proc/softirqs")?)
    {
        cpus.unset(cpu);
        sched_setaffinity(None, &cpus)?;
    }
    Ok(())
}

/// Returns the CPU that has completed most of all block requests, given the contents of `/proc/softirqs`.
fn find_disk_interrupt_cpu(softirqs: &str) -> Option<usize> {
    let row = softirqs.lines().find_map(|line| line.trim_start().strip_prefix("BLOCK:"))?;
    let counts: Vec<u64> = row.split_whitespace().map(str::parse).collect::<Result<_, _>>().ok()?;
    let total_count: u64 = counts.iter().sum();
    counts.iter().take(rustix::thread::CpuSet::MAX_CPU).position(|count| *count > total_count / 2)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_cpu_with_most_completions_is_found() {
        let cases = [("3 0 900 7", Some(2)), ("400 500 450 0", None), ("0 0 0 0", None), ("1 x", None)];
        for (counts, expected) in cases {
            let softirqs = format!("      CPU0 CPU1 CPU2 CPU3\n  NET_RX: 9 0 0 0\n   BLOCK: {counts}\n");
            assert_eq!(find_disk_interrupt_cpu(&softirqs), expected, "{counts}");
        }
    }
}
