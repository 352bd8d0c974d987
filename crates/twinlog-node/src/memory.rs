//! The memory budget of a node, and the memory that the kernel counts for it (journal/node/memory-budget.md).

use std::{fs::File, io::Read, sync::LazyLock};

use sysinfo::{MemoryRefreshKind, ProcessRefreshKind, ProcessesToUpdate, System};

use crate::cgroup::read_throttling_limit;

const MEBIBYTE: u64 = 1 << 20;
/// Gives storage about 1 GB.
const BASE_BUDGET_BYTES: u64 = 1536 * MEBIBYTE;
/// This much of a larger budget goes only to the key filters, which then cover 900 million keys. They take it as the keys
/// accumulate, so it costs a node with less data nothing.
const MAX_EXTRA_FILTER_BYTES: u64 = 1024 * MEBIBYTE;
/// A node cannot know how many others share its machine.
const MAX_DEFAULT_BUDGET_BYTES: u64 = BASE_BUDGET_BYTES + MAX_EXTRA_FILTER_BYTES;
/// The program, its threads, and the buffers of the WAL and of peer connections.
const PROCESS_BYTES: u64 = 32 * MEBIBYTE;
/// With less, one client address could not send the largest message.
const MIN_BUFFER_BYTES: u64 = 32 * MEBIBYTE;
const MAX_DEFAULT_BUFFER_BYTES: u64 = 256 * MEBIBYTE;
/// A call is also held as an entry, a peer frame and a WAL frame, which no client is charged for.
const BUFFER_COPY_COUNT: u64 = 2;
/// Storage gets this much of a budget that is too small for all parts.
const MIN_STORAGE_BYTES: u64 = 32 * MEBIBYTE;

/// The division of a node's memory budget.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemoryPlan {
    pub budget_bytes: u64,
    /// For the requests and replies of all clients.
    pub buffer_bytes: u64,
    pub storage_bytes: u64,
    /// For key filters, in addition to their share of `storage_bytes`.
    pub extra_filter_bytes: u64,
}

impl MemoryPlan {
    /// Divides `budget_bytes`. An unset parameter has its default.
    pub(crate) fn new(budget_bytes: Option<u64>, buffer_bytes: Option<u64>) -> Self {
        static MEMORY_LIMIT_BYTES: LazyLock<u64> = LazyLock::new(read_memory_limit);
        let budget_bytes = budget_bytes.unwrap_or_else(|| choose_default_budget(*MEMORY_LIMIT_BYTES));
        let buffer_bytes = buffer_bytes.unwrap_or((budget_bytes / 6).clamp(MIN_BUFFER_BYTES, MAX_DEFAULT_BUFFER_BYTES));
        let extra_filter_bytes = budget_bytes.saturating_sub(BASE_BUDGET_BYTES).min(MAX_EXTRA_FILTER_BYTES);
        let remaining_bytes =
            budget_bytes.saturating_sub(PROCESS_BYTES + extra_filter_bytes + BUFFER_COPY_COUNT * buffer_bytes);
        let min_storage_bytes = MIN_STORAGE_BYTES.clamp(budget_bytes / 4, budget_bytes);
        Self { budget_bytes, buffer_bytes, storage_bytes: remaining_bytes.max(min_storage_bytes), extra_filter_bytes }
    }
}

/// Leaves half of `limit_bytes` to the page cache and the sockets.
fn choose_default_budget(limit_bytes: u64) -> u64 {
    (limit_bytes / 2).min(MAX_DEFAULT_BUDGET_BYTES)
}

/// Returns the memory of the machine, or the lowest `memory.max` or `memory.high` of this process's cgroups.
fn read_memory_limit() -> u64 {
    let Ok(mut system) = System::new() else { return u64::MAX };
    let process_id = sysinfo::Pid::from_u32(std::process::id());
    system.refresh_memory_specifics(MemoryRefreshKind::nothing().with_ram());
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[process_id]), false, ProcessRefreshKind::nothing());
    let limits = system.process(process_id).and_then(|process| process.cgroup_limits());
    limits.map_or(system.total_memory(), |limits| limits.total_memory).min(read_throttling_limit().unwrap_or(u64::MAX))
}

/// The resident memory of this process.
#[derive(Clone, Copy, Debug)]
pub struct MemoryUsage {
    pub resident_bytes: u64,
    pub peak_resident_bytes: u64,
}

/// Returns `None` without `/proc`.
pub fn read_memory_usage() -> Option<MemoryUsage> {
    // The file reports a size of 0, so a buffer without capacity would take eight reads.
    let mut process_status = String::with_capacity(4096);
    File::open("/proc/self/status").ok()?.read_to_string(&mut process_status).ok()?;
    let parse_bytes = |key| {
        let kibibytes = process_status.lines().find_map(|line| line.strip_prefix(key)?.split_whitespace().next())?;
        Some(kibibytes.parse::<u64>().ok()? * 1024)
    };
    Some(MemoryUsage { resident_bytes: parse_bytes("VmRSS:")?, peak_resident_bytes: parse_bytes("VmHWM:")? })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn storage_gets_what_the_process_and_its_calls_leave() {
        let cases = [
            (1536, None, (256, 992)),
            (2560, None, (256, 992)),
            (4096, None, (256, 2528)),
            (384, None, (64, 224)),
            (128, None, (32, 32)),
            (1536, Some(64), (64, 1376)),
            (1536, Some(1024), (1024, 384)),
            (8, None, (32, 8)),
        ];
        for (budget_mb, buffer_mb, expected) in cases {
            let plan = MemoryPlan::new(Some(budget_mb * MEBIBYTE), buffer_mb.map(|buffer_mb| buffer_mb * MEBIBYTE));
            assert_eq!(
                (plan.buffer_bytes / MEBIBYTE, plan.storage_bytes / MEBIBYTE),
                expected,
                "budget_mb {budget_mb}"
            );
        }
    }

    #[test]
    fn help_names_the_default_budget() {
        let command = <crate::NodeArguments as clap::Args>::augment_args(clap::Command::new("node"));
        let argument = command.get_arguments().find(|argument| argument.get_id() == "memory_budget_mb").unwrap();
        let help = argument.get_help().unwrap().to_string();
        assert!(help.contains(&format!("at most {}]", MAX_DEFAULT_BUDGET_BYTES / MEBIBYTE)), "{help}");
    }

    #[test]
    fn default_budget_follows_a_low_memory_limit() {
        let budgets_mb = [512, 2048, 128_000].map(|limit_mb| choose_default_budget(limit_mb * MEBIBYTE) / MEBIBYTE);
        assert_eq!(budgets_mb, [256, 1024, 2560]);
        assert!(read_memory_limit() > read_memory_usage().unwrap().resident_bytes);
    }
}
