//! The memory allocator, and when it returns freed memory to the kernel.
//!
//! By default, whichever thread allocates next does that after a second, which stalls the shard for 10 ms after each
//! checkpoint (`journal/node/tail-latency.md`).

use std::{ffi::c_long, io, thread, time::Duration};

use libmimalloc_sys::{mi_collect, mi_option_set, mi_option_t};
use twinlog_node::read_memory_usage;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay`, which the bindings do not name.
const PURGE_DELAY_OPTION: mi_option_t = 15;
/// 24 days. The value for "never" would also turn off [`purge_above`].
const PURGE_DELAY_MS: c_long = i32::MAX as c_long;
/// The bounds of the interval between two purges, within which a node can fill an eighth of its budget.
const MIN_PURGE_INTERVAL_MS: u64 = 20;
const MAX_PURGE_INTERVAL_MS: u64 = 200;
/// Faster than a node can fill memory. A node that is far from its limit need not check often.
const MAX_GROWTH_BYTES_PER_MS: u64 = 500_000;

/// Keeps freed memory for reuse. Call this before a second thread starts.
#[allow(unsafe_code, reason = "the mimalloc crate has no safe setter for options")]
pub fn defer_purging() {
    // SAFETY: the option exists, and no other thread reads it yet.
    unsafe { mi_option_set(PURGE_DELAY_OPTION, PURGE_DELAY_MS) }
}

/// Starts a thread that returns freed memory whenever the process holds more than two thirds of `budget_bytes`.
pub fn start_purging(budget_bytes: u64) -> io::Result<()> {
    let purge_interval_ms =
        (budget_bytes / 8 / MAX_GROWTH_BYTES_PER_MS).clamp(MIN_PURGE_INTERVAL_MS, MAX_PURGE_INTERVAL_MS);
    let run = move || {
        loop {
            let spare_bytes = purge_above(budget_bytes / 3 * 2);
            thread::sleep(Duration::from_millis((spare_bytes / MAX_GROWTH_BYTES_PER_MS).max(purge_interval_ms)));
        }
    };
    thread::Builder::new().name("purge".into()).spawn(run).map(drop)
}

/// Purges if the process holds more than `limit_bytes`. Returns by how much it was below that limit.
#[allow(unsafe_code, reason = "the mimalloc crate has no safe call for a purge")]
fn purge_above(limit_bytes: u64) -> u64 {
    let resident_bytes = read_memory_usage().map_or(0, |usage| usage.resident_bytes);
    if resident_bytes > limit_bytes {
        // SAFETY: any thread may call this at any time.
        unsafe { mi_collect(true) }
    }
    limit_bytes.saturating_sub(resident_bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Set in the process that runs only the test below.
    const CHILD_VARIABLE: &str = "TWINLOG_TEST_IN_OWN_PROCESS";

    #[test]
    #[allow(unsafe_code, reason = "the mimalloc crate has no safe getter for options")]
    fn freed_memory_is_returned_only_above_the_limit() {
        // Other tests of the process would add to its memory, and schedule purges with the default delay.
        if std::env::var_os(CHILD_VARIABLE).is_none() {
            let mut command = std::process::Command::new(std::env::current_exe().unwrap());
            command.arg("freed_memory_is_returned_only_above_the_limit").env(CHILD_VARIABLE, "1");
            let output = String::from_utf8(command.output().unwrap().stdout).unwrap();
            return assert!(output.contains("ok. 1 passed"), "{output}");
        }
        // SAFETY: only this test sets an option.
        let default_delay_ms = unsafe { libmimalloc_sys::mi_option_get(PURGE_DELAY_OPTION) };
        assert_eq!(default_delay_ms, 1000, "option {PURGE_DELAY_OPTION} is not the purge delay");
        defer_purging();
        // This performs any purge that the start of the process has scheduled.
        purge_above(0);
        drop(std::hint::black_box(vec![vec![1_u8; 32 << 10]; 8 << 10]));

        for (limit_mb, expected_mb) in [(1024, 256..1024), (128, 0..128)] {
            thread::spawn(move || purge_above(limit_mb << 20)).join().unwrap();
            let resident_mb = read_memory_usage().unwrap().resident_bytes >> 20;
            assert!(expected_mb.contains(&resident_mb), "{resident_mb} MiB are resident with limit_mb {limit_mb}");
        }
    }
}
