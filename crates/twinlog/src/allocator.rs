//! The memory allocator and its settings.

use libmimalloc_sys::{mi_option_set, mi_option_t};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay`, which the bindings do not name.
const PURGE_DELAY_OPTION: mi_option_t = 15;

/// Keeps freed memory for reuse. By default, whichever thread allocates next returns it to the kernel, which stalls
/// the shard for 10 ms after each checkpoint (`journal/tail-latency.md`). Call this before a second thread starts.
#[allow(unsafe_code, reason = "the mimalloc crate has no safe setter for options")]
pub fn disable_purging() {
    // SAFETY: the option exists, and no other thread reads it yet.
    unsafe { mi_option_set(PURGE_DELAY_OPTION, -1) }
}

#[cfg(test)]
mod tests {
    #[test]
    #[allow(unsafe_code, reason = "the mimalloc crate has no safe getter for options")]
    fn option_number_is_that_of_the_purge_delay() {
        // SAFETY: no test sets an option.
        let default_delay_ms = unsafe { libmimalloc_sys::mi_option_get(super::PURGE_DELAY_OPTION) };
        assert_eq!(default_delay_ms, 1000);
    }
}
