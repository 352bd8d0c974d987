//! The bare relay: it forwards bytes to one follower, flushes them, and acknowledges what both have flushed.
//!
//! A connection starts with one byte that names the sender's role. Everything after it is payload, and each
//! acknowledgement is the little-endian count of the connection's durable bytes. So the relay parses nothing.
//! Each thread does its next step itself: there is one hand-off per relay, from a reader to a flusher.

use std::{
    collections::VecDeque,
    fs::{self, File},
    io::{self, Read, Write},
    net::{SocketAddr, TcpListener, TcpStream},
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::PathBuf,
    sync::{Arc, Condvar, Mutex, OnceLock, PoisonError, mpsc},
    thread,
};

use anyhow::{Context, Result};
use rustix::fs::OFlags;

use crate::lock_mutex;

/// The first byte from a client.
pub const CLIENT_ROLE: u8 = b'C';
const LEADER_ROLE: u8 = b'L';
const PAGE_BYTES: usize = 4096;
const READ_BYTES: usize = 256 << 10;
/// Readers wait while this much is not yet being flushed.
const MAX_BATCH_BYTES: usize = 1 << 20;
const MAX_CONNECTIONS: usize = 4096;

/// The settings of one relay.
#[derive(Clone, Debug, clap::Args)]
pub struct RelayConfig {
    /// The address of the relay that holds the second copy
    #[arg(long, value_name = "HOST:PORT")]
    pub follower: String,
    /// The directory of the relay's file
    #[arg(long, value_name = "DIR")]
    pub data_dir: PathBuf,
    /// The size of the file, which is written in a circle
    #[arg(long, default_value_t = 64, value_parser = clap::value_parser!(u32).range(2..=4096))]
    pub file_mb: u32,
    /// The number of flushes that may overlap
    #[arg(long, default_value_t = DEFAULT_FLUSH_THREADS, value_parser = clap::value_parser!(u32).range(1..=64))]
    pub flush_threads: u32,
}

/// See journal/checks/floor.md for the measurements behind this value.
pub const DEFAULT_FLUSH_THREADS: u32 = 1;

/// The sending side of an accepted connection.
struct Sender {
    socket: TcpStream,
    /// The bytes that are durable here and at the follower, and the count that was last acknowledged.
    byte_counts: Mutex<[u64; 3]>,
}

/// A sender, and the count of its bytes up to some point of a stream.
type Position = (Arc<Sender>, u64);

#[derive(Default)]
struct Batch {
    bytes: Vec<u8>,
    positions: Vec<Position>,
    next_sequence: u64,
    next_file_position: u64,
}

struct Relay {
    config: RelayConfig,
    file: File,
    batch: Mutex<Batch>,
    batch_filled: Condvar,
    batch_taken: Condvar,
    /// Overlapping flushes are acknowledged in the order of their sequences.
    published_sequence: Mutex<u64>,
    sequence_published: Condvar,
    /// The connection to the follower, with the count of the bytes sent on it.
    follower: OnceLock<Mutex<(TcpStream, u64)>>,
    /// What the follower has not acknowledged, by the count of the bytes sent to it.
    forwarded: Mutex<VecDeque<(u64, Position)>>,
    errors: mpsc::Sender<io::Error>,
}

/// Serves on `address` until a flush or the follower's connection fails.
pub fn run_relay(address: SocketAddr, config: RelayConfig) -> Result<()> {
    let path = config.data_dir.join("floor.dat");
    fs::create_dir_all(&config.data_dir)
        .and_then(|()| fs::write(&path, vec![0; (config.file_mb as usize) << 20]))
        .and_then(|()| File::open(&path)?.sync_all())
        .with_context(|| format!("cannot create {}", path.display()))?;
    let open_file = |flags: OFlags| File::options().write(true).custom_flags(flags.bits() as i32).open(&path);
    let file = open_file(OFlags::DSYNC | OFlags::DIRECT).or_else(|_| open_file(OFlags::DSYNC))?;
    let listener = TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
    let (errors, first_error) = mpsc::channel();
    let relay = Arc::new(Relay {
        config,
        file,
        batch: Mutex::default(),
        batch_filled: Condvar::new(),
        batch_taken: Condvar::new(),
        published_sequence: Mutex::default(),
        sequence_published: Condvar::new(),
        follower: OnceLock::new(),
        forwarded: Mutex::default(),
        errors,
    });
    (0..relay.config.flush_threads).for_each(|_| relay.spawn_essential_thread(|relay| relay.flush_batches()));
    relay.spawn_essential_thread(|relay| relay.serve_follower());
    relay.spawn_essential_thread(move |relay| {
        loop {
            let (socket, _) = listener.accept()?;
            if Arc::strong_count(relay) < MAX_CONNECTIONS {
                let relay = relay.clone();
                // A connection's error ends only that connection, and its sender sees it.
                thread::spawn(move || relay.serve_connection(socket));
            }
        }
    });
    Err(first_error.recv()?).context("the relay has failed")
}

impl Sender {
    /// Raises the count with index `side`, and acknowledges the bytes that are now durable on both sides.
    fn advance_count(&self, side: usize, byte_count: u64) {
        let mut counts = lock_mutex(&self.byte_counts);
        counts[side] = byte_count;
        let durable_count = counts[0].min(counts[1]);
        if durable_count > counts[2] {
            counts[2] = durable_count;
            // A sender that has left needs no acknowledgement.
            let _ = (&self.socket).write_all(&durable_count.to_le_bytes());
        }
    }
}

/// Keeps one position for each sender: the latest.
fn add_position(positions: &mut Vec<Position>, position: Position) {
    match positions.iter_mut().find(|(sender, _)| Arc::ptr_eq(sender, &position.0)) {
        Some((_, byte_count)) => *byte_count = position.1,
        None => positions.push(position),
    }
}

impl Relay {
    fn spawn_essential_thread(self: &Arc<Self>, body: impl FnOnce(&Arc<Self>) -> io::Result<()> + Send + 'static) {
        let relay = self.clone();
        thread::spawn(move || body(&relay).map_err(|error| relay.errors.send(error)));
    }

    fn serve_connection(&self, mut socket: TcpStream) -> io::Result<()> {
        socket.set_nodelay(true)?;
        let mut role = [0];
        socket.read_exact(&mut role)?;
        let follower = (role[0] != LEADER_ROLE).then(|| self.follower.wait());
        let follower_count = if follower.is_some() { 0 } else { u64::MAX };
        let sender = Arc::new(Sender { socket: socket.try_clone()?, byte_counts: Mutex::new([0, follower_count, 0]) });
        // The first acknowledgement tells a client that the relay is ready.
        socket.write_all(&0u64.to_le_bytes())?;
        let (mut buffer, mut byte_count) = (vec![0; READ_BYTES], 0);
        loop {
            let read_bytes = socket.read(&mut buffer)?;
            if read_bytes == 0 {
                return Ok(());
            }
            byte_count += read_bytes as u64;
            if let Some(follower) = follower {
                let (follower_socket, forwarded_count) = &mut *lock_mutex(follower);
                *forwarded_count += read_bytes as u64;
                lock_mutex(&self.forwarded).push_back((*forwarded_count, (sender.clone(), byte_count)));
                follower_socket.write_all(&buffer[..read_bytes])?;
            }
            let batch =
                self.batch_taken.wait_while(lock_mutex(&self.batch), |batch| batch.bytes.len() >= MAX_BATCH_BYTES);
            let mut batch = batch.unwrap_or_else(PoisonError::into_inner);
            let was_empty = batch.bytes.is_empty();
            batch.bytes.extend_from_slice(&buffer[..read_bytes]);
            add_position(&mut batch.positions, (sender.clone(), byte_count));
            drop(batch);
            if was_empty {
                self.batch_filled.notify_one();
            }
        }
    }

    fn serve_follower(&self) -> io::Result<()> {
        let mut socket = loop {
            match TcpStream::connect(&self.config.follower) {
                Ok(socket) => break socket,
                Err(_) => thread::sleep(std::time::Duration::from_millis(100)),
            }
        };
        socket.set_nodelay(true)?;
        socket.write_all(&[LEADER_ROLE])?;
        let writer = socket.try_clone()?;
        self.follower.get_or_init(|| Mutex::new((writer, 0)));
        let (mut reader, mut positions) = (io::BufReader::new(socket), Vec::new());
        loop {
            let mut count_bytes = [0; 8];
            reader.read_exact(&mut count_bytes)?;
            let mut forwarded = lock_mutex(&self.forwarded);
            let durable_count =
                forwarded.partition_point(|(byte_count, _)| *byte_count <= u64::from_le_bytes(count_bytes));
            forwarded.drain(..durable_count).for_each(|(_, position)| add_position(&mut positions, position));
            drop(forwarded);
            positions.drain(..).for_each(|(sender, byte_count)| sender.advance_count(1, byte_count));
        }
    }

    fn flush_batches(&self) -> io::Result<()> {
        let file_bytes = u64::from(self.config.file_mb) << 20;
        let mut unaligned_buffer = vec![0; MAX_BATCH_BYTES + READ_BYTES + 2 * PAGE_BYTES];
        let alignment_bytes = unaligned_buffer.as_ptr().align_offset(PAGE_BYTES);
        let buffer = &mut unaligned_buffer[alignment_bytes..];
        let (mut bytes, mut positions) = (Vec::new(), Vec::new());
        loop {
            let batch = self.batch_filled.wait_while(lock_mutex(&self.batch), |batch| batch.bytes.is_empty());
            let mut batch = batch.unwrap_or_else(PoisonError::into_inner);
            std::mem::swap(&mut batch.bytes, &mut bytes);
            std::mem::swap(&mut batch.positions, &mut positions);
            let (sequence, write_bytes) = (batch.next_sequence, bytes.len().next_multiple_of(PAGE_BYTES));
            let fits = batch.next_file_position + write_bytes as u64 <= file_bytes;
            let file_position = if fits { batch.next_file_position } else { 0 };
            (batch.next_sequence, batch.next_file_position) = (sequence + 1, file_position + write_bytes as u64);
            drop(batch);
            if bytes.len() >= MAX_BATCH_BYTES {
                self.batch_taken.notify_all();
            }
            buffer[..bytes.len()].copy_from_slice(&bytes);
            bytes.clear();
            self.file.write_all_at(&buffer[..write_bytes], file_position)?;
            let published =
                self.sequence_published.wait_while(lock_mutex(&self.published_sequence), |next| *next != sequence);
            let mut published = published.unwrap_or_else(PoisonError::into_inner);
            positions.drain(..).for_each(|(sender, byte_count)| sender.advance_count(0, byte_count));
            *published += 1;
            if self.config.flush_threads > 1 {
                self.sequence_published.notify_all();
            }
        }
    }
}
