//! Orders the reads of closed tails, so that any number of candidates takes a bounded amount of memory.

use std::collections::VecDeque;

use twinlog_consensus::{TailKey, TailRead};
use twinlog_storage::Storage;

use crate::peers::PeerTable;

/// The size of one part of a closed tail.
const MAX_REPLY_BYTES: u64 = 512 << 10;
const MAX_RUNNING_READS: usize = 4;
/// No read starts for a node that has this much unflushed, or that withholds its window because its memory is full.
const WINDOW_BYTES: u64 = 2 << 20;

#[derive(Default)]
pub(super) struct TailReadQueue {
    /// At most one for each tail and recipient.
    waiting: VecDeque<TailRead>,
    /// At most one for each tail.
    running: Vec<TailRead>,
}

impl TailReadQueue {
    /// Queues `read` in the place of its recipient's earlier request, if that still waits.
    pub fn push_read(&mut self, read: TailRead) {
        match self.waiting.iter_mut().find(|other| (other.key, other.recipient) == (read.key, read.recipient)) {
            Some(earlier) => *earlier = read,
            None if self.running.contains(&read) => {}
            None => self.waiting.push_back(read),
        }
    }

    pub fn start_due_reads(&mut self, storage: &mut Storage, peers: &mut PeerTable) {
        while self.running.len() < MAX_RUNNING_READS {
            let can_start = |read: &TailRead| {
                let link = peers.get_link(read.recipient.replica_id.node_id);
                link.is_none_or(|link| link.get_bytes_in_flight() < WINDOW_BYTES)
                    && self.running.iter().all(|other| other.key != read.key)
            };
            let Some(read) = self.waiting.iter().position(can_start).and_then(|index| self.waiting.remove(index))
            else {
                return;
            };
            storage.read_tail(read.key, read.previous.index.get_next(), MAX_REPLY_BYTES);
            self.running.push(read);
        }
    }

    pub fn finish_read(&mut self, key: TailKey) -> Option<TailRead> {
        self.running.extract_if(.., |read| read.key == key).next()
    }
}
