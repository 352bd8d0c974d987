//! A split block Bloom filter: a key sets one bit in each word of one cache line.

use std::sync::Arc;

use bytes::BufMut;

use super::KeyHash;

const WORDS_PER_BLOCK: usize = 8;
pub(super) const BLOCK_BYTES: usize = size_of::<Block>();

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(align(64))]
struct Block([u64; WORDS_PER_BLOCK]);

/// A set of hashes with false positives: 1% at 10 bits per key, and 0.1% at 16.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct KeyFilter {
    blocks: Arc<[Block]>,
}

/// Uses the bits of `hash` that the order of rows does not depend on, since a filter covers a narrow range of hashes.
fn locate_key(hash: KeyHash, block_count: usize) -> (usize, Block) {
    let block_index = (u64::from(hash.0 as u32) * block_count as u64) >> 32;
    (block_index as usize, Block(std::array::from_fn(|word| 1 << ((hash.1 >> (6 * word)) % 64))))
}

impl KeyFilter {
    /// Builds a filter of `byte_count` bytes, rounded up to whole blocks.
    pub fn build(hashes: &[KeyHash], byte_count: usize) -> Self {
        let mut blocks = vec![Block::default(); byte_count.div_ceil(BLOCK_BYTES).max(1)];
        for hash in hashes {
            let (block_index, mask) = locate_key(*hash, blocks.len());
            blocks[block_index].0.iter_mut().zip(mask.0).for_each(|(word, bit)| *word |= bit);
        }
        Self { blocks: blocks.into() }
    }

    #[inline]
    pub fn may_contain(&self, hash: KeyHash) -> bool {
        let (block_index, mask) = locate_key(hash, self.blocks.len());
        self.blocks[block_index].0.iter().zip(mask.0).fold(0, |missing, (word, bit)| missing | (bit & !word)) == 0
    }

    #[inline]
    pub fn prefetch_block(&self, hash: KeyHash) {
        twinlog_consensus::prefetch_value(&self.blocks[locate_key(hash, self.blocks.len()).0]);
    }

    pub fn get_byte_count(&self) -> usize {
        self.blocks.len() * BLOCK_BYTES
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        self.blocks.iter().flat_map(|block| block.0).for_each(|word| output.put_u64_le(word));
    }

    /// Returns `None` unless `bytes` are one or more whole blocks.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (blocks @ [_, ..], []) = bytes.as_chunks::<BLOCK_BYTES>() else { return None };
        let decode_block = |block: &[u8; BLOCK_BYTES]| {
            Block(std::array::from_fn(|word| u64::from_le_bytes(block.as_chunks().0[word])))
        };
        Some(Self { blocks: blocks.iter().map(decode_block).collect() })
    }
}
