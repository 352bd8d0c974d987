//! The memory that the kernel counts for this process.

/// The resident memory of this process.
#[derive(Clone, Copy, Debug)]
pub struct MemoryUsage {
    pub resident_bytes: u64,
    pub peak_resident_bytes: u64,
}

/// Returns `None` without `/proc`.
pub fn read_memory_usage() -> Option<MemoryUsage> {
    let process_status = std::fs::read_to_string("/proc/self/status").ok()?;
    let parse_bytes = |key| {
        let kibibytes = process_status.lines().find_map(|line| line.strip_prefix(key)?.split_whitespace().next())?;
        Some(kibibytes.parse::<u64>().ok()? * 1024)
    };
    Some(MemoryUsage { resident_bytes: parse_bytes("VmRSS:")?, peak_resident_bytes: parse_bytes("VmHWM:")? })
}
