//! The node's cache of what the segments hold for keys.
//!
//! Entries are packed into ring buffers, so a balance takes about 58 bytes and no allocation. Checkpoint jobs write the
//! latest rows into the cache before the entries leave the memtable, on leaders and followers alike. The shard never waits
//! for them: a partition that is locked counts as a miss.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};

use bytes::{BufMut, Bytes};
use hashbrown::HashTable;
use twinlog_state_machine::RowTarget;

use crate::codec::{Decoder, put_varint};
use crate::disk::key_run::{HASH_BYTES, KeyHash, RowRef, Version};

/// Entries start at multiples of this, so that a `u16` can address a ring.
const ALIGNMENT_BYTES: usize = 4;
const MAX_RING_BYTES: usize = ALIGNMENT_BYTES << u16::BITS;
/// The key and the length of the body.
const HEADER_BYTES: usize = HASH_BYTES + size_of::<u16>();
const MAX_VERSION_BYTES: usize = 10;

/// What the segments hold for a key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct StoredKey {
    /// `None` if the key has no row.
    pub target: Option<RowTarget>,
    /// The part of the target's entry that answers a lookup, if it has been read.
    pub command: Option<Bytes>,
}

/// Separates the entries of replicas. A replica that takes a new ID loses all its entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct CacheId(u64);

impl CacheId {
    pub fn get_next(self) -> Self {
        Self(self.0 + 1)
    }

    /// The multiplier is odd, so one hash has different keys under different IDs.
    fn derive_key(self, hash: KeyHash) -> KeyHash {
        let mask = self.0.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        KeyHash(hash.0 ^ mask, hash.1 ^ mask)
    }
}

pub(crate) struct KeyCache {
    partitions: Box<[Mutex<Partition>]>,
    /// The size that the ring of a partition gets with its first entry.
    ring_bytes: AtomicUsize,
    allocated_partition_count: AtomicU64,
}

/// Returns the part of the cache's memory that is not for its hash tables.
fn get_total_ring_bytes(cache_bytes: u64) -> usize {
    (cache_bytes / 6 * 5) as usize
}

impl KeyCache {
    /// Creates a cache of about `cache_bytes`, which can be resized up to `max_bytes`.
    pub fn new(cache_bytes: u64, max_bytes: u64) -> Self {
        let partition_count = get_total_ring_bytes(max_bytes).div_ceil(MAX_RING_BYTES).max(1);
        let cache = Self {
            partitions: (0..partition_count).map(|_| Mutex::default()).collect(),
            ring_bytes: AtomicUsize::new(0),
            allocated_partition_count: AtomicU64::new(0),
        };
        cache.resize(cache_bytes);
        cache
    }

    /// Changes the memory of the cache, and keeps the entries that still fit. It may block.
    pub fn resize(&self, cache_bytes: u64) {
        let ring_bytes = get_total_ring_bytes(cache_bytes) / self.partitions.len() / ALIGNMENT_BYTES * ALIGNMENT_BYTES;
        assert!(ring_bytes <= MAX_RING_BYTES, "cache_bytes {cache_bytes} exceeds the maximum of the cache");
        if self.ring_bytes.swap(ring_bytes, Relaxed) == ring_bytes {
            return;
        }
        for mut partition in self.partitions.iter().filter_map(|partition| partition.lock().ok()) {
            if !partition.ring.is_empty() {
                partition.resize_ring(ring_bytes);
            }
        }
    }

    pub fn get_allocated_bytes(&self) -> u64 {
        self.allocated_partition_count.load(Relaxed) * self.ring_bytes.load(Relaxed) as u64 / 5 * 6
    }

    /// Starts to load the memory that [`Self::get_key`] reads first.
    pub fn prefetch_key(&self, cache_id: CacheId, hash: KeyHash) {
        twinlog_consensus::prefetch_value(self.get_partition(cache_id.derive_key(hash)));
    }

    fn get_partition(&self, key: KeyHash) -> &Mutex<Partition> {
        &self.partitions[((u128::from(key.0) * self.partitions.len() as u128) >> 64) as usize]
    }

    /// Returns a cached key, and protects it from the next evictions.
    pub fn get_key(&self, cache_id: CacheId, hash: KeyHash) -> Option<StoredKey> {
        let key = cache_id.derive_key(hash);
        let mut partition = self.get_partition(key).try_lock().ok()?;
        let position = partition.find_entry(key)?;
        let mut decoder = Decoder::new(get_body(&partition.ring, position));
        let version = decoder.read_varint().ok()?.checked_sub(1).map(Version::from_bits);
        let command = Bytes::copy_from_slice(decoder.remaining);
        if partition.is_eviction_near(position) {
            self.insert_entry(&mut partition, key, version, &command);
        }
        Some(StoredKey { target: version.map(Version::get_target), command: (!command.is_empty()).then_some(command) })
    }

    /// Caches what a lookup has read for a key that the memtable does not have.
    pub fn insert_key(&self, cache_id: CacheId, hash: KeyHash, stored: &StoredKey) {
        let key = cache_id.derive_key(hash);
        if let Ok(mut partition) = self.get_partition(key).try_lock() {
            let command = stored.command.as_deref().unwrap_or_default();
            self.insert_entry(&mut partition, key, stored.target.map(Version::new), command);
        }
    }

    /// Replaces what is cached for the key of a row that is about to leave the memtable. It may block.
    pub fn update_row(&self, cache_id: CacheId, row: RowRef<'_>) {
        if matches!(row.version.get_target(), RowTarget::Result { .. }) {
            // Idempotency keys are never cached.
            return;
        }
        let key = cache_id.derive_key(row.hash);
        // After a panic the partition stays poisoned, so it answers no lookup.
        let Ok(mut partition) = self.get_partition(key).lock() else { return };
        if row.command.is_empty() {
            partition.remove_entry(key);
        } else {
            self.insert_entry(&mut partition, key, Some(row.version), row.command);
        }
    }

    fn insert_entry(
        &self,
        partition: &mut MutexGuard<'_, Partition>,
        key: KeyHash,
        version: Option<Version>,
        command: &[u8],
    ) {
        if partition.ring.is_empty() {
            partition.ring = vec![0; self.ring_bytes.load(Relaxed)];
            self.allocated_partition_count.fetch_add(1, Relaxed);
        }
        // A large record would evict many keys, so only its row is cached.
        let is_small = HEADER_BYTES + MAX_VERSION_BYTES + command.len() <= partition.ring.len() / 4;
        partition.insert_entry(key, version, if is_small { command } else { &[] });
    }
}

/// A ring of entries `key [16], body length u16, version + 1 or else 0 varint, command`, which evicts the oldest.
#[derive(Default)]
struct Partition {
    ring: Vec<u8>,
    /// The positions of the live entries, divided by [`ALIGNMENT_BYTES`].
    table: HashTable<u16>,
    write_position: usize,
    /// The entries of the previous round that are not evicted yet. They do not start before `write_position`.
    older_entries: std::ops::Range<usize>,
    encoded_entry: Vec<u8>,
}

fn get_entry_key(ring: &[u8], position: usize) -> KeyHash {
    KeyHash::from_bytes(*ring[position..].first_chunk().expect("an entry starts with its key"))
}

fn get_body(ring: &[u8], position: usize) -> &[u8] {
    let length = u16::from_le_bytes([ring[position + HASH_BYTES], ring[position + HASH_BYTES + 1]]);
    &ring[position + HEADER_BYTES..][..length.into()]
}

fn get_entry_bytes(ring: &[u8], position: usize) -> usize {
    (HEADER_BYTES + get_body(ring, position).len()).next_multiple_of(ALIGNMENT_BYTES)
}

fn get_position(slot: &u16) -> usize {
    usize::from(*slot) * ALIGNMENT_BYTES
}

impl Partition {
    fn find_entry(&self, key: KeyHash) -> Option<usize> {
        self.table.find(key.1, |slot| get_entry_key(&self.ring, get_position(slot)) == key).map(get_position)
    }

    fn remove_entry(&mut self, key: KeyHash) {
        if let Ok(entry) = self.table.find_entry(key.1, |slot| get_entry_key(&self.ring, get_position(slot)) == key) {
            entry.remove();
        }
    }

    fn resize_ring(&mut self, ring_bytes: usize) {
        let is_write_position_cut = self.write_position > ring_bytes;
        let entries = if is_write_position_cut { 0..self.write_position } else { self.older_entries.clone() };
        let mut kept_end = entries.start;
        while kept_end < entries.end && kept_end + get_entry_bytes(&self.ring, kept_end) <= ring_bytes {
            kept_end += get_entry_bytes(&self.ring, kept_end);
        }
        if is_write_position_cut {
            (self.write_position, self.older_entries) = (kept_end, 0..0);
        } else {
            self.older_entries.end = kept_end;
        }
        let end_position = kept_end.max(self.write_position);
        self.table.retain(|slot| get_position(slot) < end_position);
        let mut ring = vec![0; ring_bytes];
        let copied_bytes = ring_bytes.min(self.ring.len());
        ring[..copied_bytes].copy_from_slice(&self.ring[..copied_bytes]);
        self.ring = ring;
        self.table.shrink_to_fit(|slot| get_entry_key(&self.ring, get_position(slot)).1);
    }

    fn is_eviction_near(&self, position: usize) -> bool {
        let distance = (position + self.ring.len() - self.write_position) % self.ring.len();
        distance < self.ring.len() / 4
    }

    fn insert_entry(&mut self, key: KeyHash, version: Option<Version>, command: &[u8]) {
        let mut entry = std::mem::take(&mut self.encoded_entry);
        entry.clear();
        entry.put_slice(&key.to_bytes());
        entry.put_u16_le(0);
        put_varint(&mut entry, version.map_or(0, |version| version.to_bits() + 1));
        entry.put_slice(command);
        let body_bytes = (entry.len() - HEADER_BYTES) as u16;
        entry[HASH_BYTES..HEADER_BYTES].copy_from_slice(&body_bytes.to_le_bytes());
        let entry_bytes = entry.len().next_multiple_of(ALIGNMENT_BYTES);

        match self.find_entry(key) {
            Some(position)
                if get_entry_bytes(&self.ring, position) == entry_bytes && !self.is_eviction_near(position) =>
            {
                self.ring[position..][..entry.len()].copy_from_slice(&entry);
            }
            _ => {
                self.remove_entry(key);
                let position = self.allocate_entry(entry_bytes);
                self.ring[position..][..entry.len()].copy_from_slice(&entry);
                let rehash = |slot: &u16| get_entry_key(&self.ring, get_position(slot)).1;
                self.table.insert_unique(key.1, (position / ALIGNMENT_BYTES) as u16, rehash);
            }
        }
        // A large buffer in every partition would be memory outside the limit.
        entry.shrink_to(256);
        self.encoded_entry = entry;
    }

    /// Evicts the oldest entries until `entry_bytes` are free, and returns their position.
    fn allocate_entry(&mut self, entry_bytes: usize) -> usize {
        if self.write_position + entry_bytes > self.ring.len() {
            self.evict_entries_before(self.ring.len());
            self.older_entries = 0..std::mem::take(&mut self.write_position);
        }
        let position = self.write_position;
        self.write_position += entry_bytes;
        self.evict_entries_before(self.write_position);
        position
    }

    fn evict_entries_before(&mut self, end_position: usize) {
        while self.older_entries.start < end_position.min(self.older_entries.end) {
            let position = self.older_entries.start;
            let key = get_entry_key(&self.ring, position);
            if let Ok(entry) = self.table.find_entry(key.1, |slot| get_position(slot) == position) {
                entry.remove();
            }
            self.older_entries.start += get_entry_bytes(&self.ring, position);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use rand::{Rng, SeedableRng, rngs::SmallRng};

    use super::*;
    use crate::disk::key_run::KeyHasher;

    fn hash_number(number: u64) -> KeyHash {
        KeyHasher::new([7; 16]).hash_key(&number.to_le_bytes())
    }

    #[test]
    fn cached_key_is_always_the_latest_one() {
        let (cache, mut model, mut random) = (KeyCache::new(6000, 9000), HashMap::new(), SmallRng::seed_from_u64(1));
        let mut hit_count = 0;
        for offset in 0..200_000 {
            let (cache_id, hash) = (CacheId(random.random_range(0..2)), hash_number(random.random_range(0..100)));
            if random.random_ratio(1, 200) {
                cache.resize(random.random_range(3000..9000));
            } else if random.random_bool(0.5) {
                let command = vec![offset as u8; random.random_range(0..60)];
                let target = RowTarget::Record { offset };
                cache.update_row(cache_id, RowRef { hash, version: Version::new(target), command: &command });
                model.insert((cache_id.0, hash), StoredKey { target: Some(target), command: Some(command.into()) });
            } else if let Some(stored) = cache.get_key(cache_id, hash) {
                assert_eq!(Some(&stored), model.get(&(cache_id.0, hash)));
                hit_count += 1;
            }
        }
        assert!(hit_count > 20_000, "hit_count is {hit_count}");
    }

    #[test]
    fn balance_takes_less_than_64_bytes_and_a_used_key_stays() {
        const MAX_BYTES: u64 = 1_200_000;
        let (cache, cache_id) = (KeyCache::new(MAX_BYTES, MAX_BYTES), CacheId::default());
        for number in 0..100_000 {
            let version = Version::new(RowTarget::Record { offset: 1_000_000 + number });
            cache.update_row(cache_id, RowRef { hash: hash_number(number), version, command: &[1; 26] });
            assert!(cache.get_key(cache_id, hash_number(0)).is_some(), "key 0 was evicted by key {number}");
        }
        let count_entries = |partition: &Mutex<Partition>| partition.lock().unwrap().table.len() as u64;
        let entry_count: u64 = cache.partitions.iter().map(count_entries).sum();
        assert!(entry_count > MAX_BYTES / 64, "entry_count is {entry_count}");
        let count_table_bytes = |partition: &Mutex<Partition>| partition.lock().unwrap().table.allocation_size() as u64;
        let table_bytes: u64 = cache.partitions.iter().map(count_table_bytes).sum();
        assert!(table_bytes <= MAX_BYTES / 6, "table_bytes is {table_bytes}");
    }

    #[test]
    fn locked_partition_is_a_miss() {
        let (cache, cache_id, hash) = (KeyCache::new(6000, 6000), CacheId::default(), hash_number(1));
        let stored = StoredKey { target: None, command: None };
        cache.insert_key(cache_id, hash, &stored);
        let guard = cache.partitions[0].lock().unwrap();
        assert_eq!(cache.get_key(cache_id, hash), None);
        drop(guard);
        assert_eq!(cache.get_key(cache_id, hash), Some(stored));
    }
}
