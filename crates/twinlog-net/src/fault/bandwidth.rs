//! A link of limited bandwidth with one FIFO queue, which the processes of a machine share through a mapped file.

use std::{
    collections::VecDeque,
    fs::File,
    io,
    path::Path,
    pin::Pin,
    ptr::{self, NonNull},
    sync::atomic::{AtomicU64, Ordering},
    task::{Context, Poll, ready},
    time::Duration,
};

use rustix::{
    mm::{MapFlags, ProtFlags, mmap, munmap},
    time::{ClockId, clock_gettime},
};
use tokio::time::{Instant, Sleep, sleep_until};

use super::BandwidthLimit;

/// The most bytes that one connection has in the queue, like a TCP window. Busy connections so get equal shares.
const WINDOW_BYTES: usize = 256 << 10;
/// Tokio's timers round up to 1 ms, so a shorter wait would delay each message on an idle link by that much.
const MIN_WAIT: Duration = Duration::from_micros(500);

/// The contents of the file.
#[repr(C)]
struct LinkState {
    /// The time on `CLOCK_MONOTONIC` at which the last queued byte leaves.
    idle_at_ns: AtomicU64,
    /// The bytes that have entered the queue, for measurements of the link's utilization.
    total_bytes: AtomicU64,
}

/// A mapping of the file. A lock would stall all processes while its owner is paused.
struct SharedLink(NonNull<LinkState>);

#[allow(unsafe_code, reason = "the pointer is not tied to a thread")]
// SAFETY: the mapping holds only atomics, and stays valid until the drop.
unsafe impl Send for SharedLink {}
#[allow(unsafe_code, reason = "the pointer is not tied to a thread")]
// SAFETY: as for `Send`.
unsafe impl Sync for SharedLink {}

#[allow(unsafe_code, reason = "memory that processes share has no safe interface")]
impl SharedLink {
    fn open(path: &Path) -> io::Result<Self> {
        let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        file.set_len(size_of::<LinkState>() as u64)?;
        let protection = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the kernel chooses an unused, page-aligned address, and the file has the mapped length.
        let address = unsafe { mmap(ptr::null_mut(), size_of::<LinkState>(), protection, MapFlags::SHARED, file, 0) }?;
        NonNull::new(address.cast()).map(Self).ok_or_else(|| io::Error::other("mmap has returned a null address"))
    }

    /// Queues `byte_count` bytes, and returns the time until the last of them leaves.
    fn queue_bytes(&self, byte_count: usize, kbit_per_s: u32) -> Duration {
        // SAFETY: the mapping is valid until the drop, any bytes are a valid `LinkState`, and all writes are atomic.
        let state = unsafe { self.0.as_ref() };
        let now = clock_gettime(ClockId::Monotonic);
        let now_ns = now.tv_sec as u64 * 1_000_000_000 + now.tv_nsec as u64;
        let duration_ns = byte_count as u64 * 8_000_000 / u64::from(kbit_per_s);
        state.total_bytes.fetch_add(byte_count as u64, Ordering::Relaxed);
        state.idle_at_ns.fetch_max(now_ns, Ordering::Relaxed);
        Duration::from_nanos(state.idle_at_ns.fetch_add(duration_ns, Ordering::Relaxed) + duration_ns - now_ns)
    }
}

impl Drop for SharedLink {
    #[allow(unsafe_code, reason = "memory that processes share has no safe interface")]
    fn drop(&mut self) {
        // SAFETY: this is the mapping of `open`, and no reference to it is left.
        unsafe { munmap(self.0.as_ptr().cast(), size_of::<LinkState>()) }.ok();
    }
}

/// The bytes of one direction of one connection in the queue of a limited link.
pub(super) struct LinkQueue {
    link: SharedLink,
    kbit_per_s: u32,
    /// When each chunk leaves the queue, and its size.
    chunks: VecDeque<(Instant, usize)>,
    queued_bytes: usize,
    window_timer: Option<Pin<Box<Sleep>>>,
}

impl LinkQueue {
    pub fn open(limit: &BandwidthLimit) -> io::Result<Self> {
        let link = SharedLink::open(&limit.queue_file)?;
        Ok(Self {
            link,
            kbit_per_s: limit.kbit_per_s.get(),
            chunks: VecDeque::new(),
            queued_bytes: 0,
            window_timer: None,
        })
    }

    /// Completes while the connection has less than [`WINDOW_BYTES`] in the queue.
    pub fn poll_window(&mut self, context: &mut Context<'_>) -> Poll<()> {
        loop {
            let now = Instant::now();
            while let Some((_, byte_count)) = self.chunks.pop_front_if(|(departure_time, _)| *departure_time <= now) {
                self.queued_bytes -= byte_count;
            }
            let Some((departure_time, _)) = self.chunks.front().filter(|_| self.queued_bytes >= WINDOW_BYTES) else {
                return Poll::Ready(());
            };
            ready!(self.window_timer.insert(Box::pin(sleep_until(*departure_time))).as_mut().poll(context));
        }
    }

    /// Queues a chunk of `byte_count` bytes, and returns how long it waits.
    pub fn queue_chunk(&mut self, byte_count: usize) -> Duration {
        let wait = self.link.queue_bytes(byte_count, self.kbit_per_s);
        self.chunks.push_back((Instant::now() + wait, byte_count));
        self.queued_bytes += byte_count;
        if wait < MIN_WAIT { Duration::ZERO } else { wait }
    }
}
