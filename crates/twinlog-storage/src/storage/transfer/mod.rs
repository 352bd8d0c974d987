//! Bulk catch-up (R14) and repair. In both, the receiver pulls chunks of committed entries by index,
//! stages them as segments of its own with a key index of its own, and installs them at the end.

mod admission;
mod download;
mod loss_search;
mod message;
mod reattachment;
mod receiver;
mod refill;
mod repair;
mod sender;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use twinlog_consensus::{BootId, GroupId, NodeId};

use super::Storage;
use crate::disk::{entry_search::LostEntries, losses::Losses};
use crate::timer::Timer;
use crate::{DecodeError, Event};
pub(super) use admission::count_exclusive_bytes;
pub(super) use loss_search::LossSearch;
use message::Message;
use receiver::Chunk;
pub(super) use repair::SegmentRepair;
use sender::ChunkScope;

/// The unit of all timeouts here. The timer runs only while there is a transfer, a hold or damage.
const TICK_INTERVAL: Duration = Duration::from_millis(500);
/// The ticks without a message after which either side gives a transfer up.
const MAX_SILENT_TICK_COUNT: u32 = 120;
/// The ticks for which compaction waits after a peer last read from disk. Otherwise the entries
/// after a snapshot could be compacted before they are sent, and transfers would never end.
const HOLD_TICK_COUNT: u32 = 60;
/// The hold after a transfer that was cancelled within the compacted prefix, or ten minutes. It outlasts a reboot of the
/// receiver, whose staged data a dropped tombstone would make useless.
const INTERRUPTED_HOLD_TICK_COUNT: u32 = 1200;

pub(super) struct Transfers {
    pub sender: sender::Sender,
    pub receiver: receiver::Receiver,
    pub tick_timer: Timer,
    admission: admission::Admission,
    reattachment: reattachment::Reattachment,
    /// The remaining ticks for which each group's trimmed entries must stay.
    holds: BTreeMap<GroupId, u32>,
    /// The lost ranges that each group's leader has named last, until a snapshot is installed, also if the group has moved away.
    pub offered_losses: BTreeMap<GroupId, LostEntries>,
    /// The peers from which a chunk or a part of a message has arrived in this tick. Their answers may wait behind it.
    sending_node_ids: BTreeSet<NodeId>,
    last_id: u64,
}

impl Transfers {
    pub fn new(boot_id: BootId) -> Self {
        // A message for an earlier process must not match an ID of this one.
        let last_id = xxhash_rust::xxh3::xxh3_64(&boot_id.0.to_le_bytes());
        Self {
            sender: Default::default(),
            receiver: Default::default(),
            tick_timer: Timer::Stopped,
            admission: Default::default(),
            reattachment: Default::default(),
            holds: BTreeMap::new(),
            offered_losses: BTreeMap::new(),
            sending_node_ids: BTreeSet::new(),
            last_id,
        }
    }

    pub fn is_compaction_held(&self, group_id: GroupId) -> bool {
        self.holds.contains_key(&group_id) || self.sender.is_sending(group_id)
    }

    /// Drops what is known about a replica that is removed.
    pub fn forget_group(&mut self, group_id: GroupId) {
        self.admission.forget_group(group_id);
        self.sender.forget_failures(group_id);
    }

    fn extend_hold(&mut self, group_id: GroupId, min_tick_count: u32) {
        let tick_count = self.holds.entry(group_id).or_default();
        *tick_count = min_tick_count.max(*tick_count);
    }

    fn allocate_id(&mut self) -> u64 {
        self.last_id = self.last_id.wrapping_add(1);
        self.last_id
    }
}

impl Storage {
    /// Handles a message that storage on `peer` sent. A malformed message is an error and changes nothing.
    pub fn handle_transfer_message(&mut self, peer: NodeId, message: Bytes) -> Result<(), DecodeError> {
        self.needs_poll = true;
        let (version, group_id, message, entries) = Message::decode(&message)?;
        self.raise_format_version(version);
        if !entries.is_empty() {
            self.record_transfer_progress(peer);
        }
        match message {
            Message::Offer(offer) => self.handle_offer(group_id, peer, offer, Losses::default())?,
            Message::OfferWithLosses(offer, losses) => {
                self.handle_offer(group_id, peer, offer, Losses::decode(&losses)?)?
            }
            Message::RequestGap(request) => self.handle_gap_request(group_id, peer, request),
            Message::GapEntries { request, checksum } => {
                self.handle_gap_entries(group_id, request, checksum, &entries)?
            }
            Message::Probe { transfer_id } => self.handle_probe(group_id, peer, transfer_id),
            Message::InProgress { transfer_id } => self.transfers.sender.record_progress(group_id, peer, transfer_id),
            Message::Ended { transfer_id, installed_index } => {
                self.handle_transfer_end(group_id, peer, transfer_id, installed_index)
            }
            Message::RequestChunk(request) => {
                self.transfers.sender.queue_request(group_id, peer, request, ChunkScope::Whole)
            }
            Message::RequestAvailableChunk(request) => {
                self.transfers.sender.queue_request(group_id, peer, request, ChunkScope::Available)
            }
            Message::Chunk(header) => {
                if !self.handle_search_chunk(group_id, peer, header, &entries) {
                    self.handle_chunk(group_id, peer, Chunk { header, entries, is_partial: false });
                    self.enforce_repair_space_limit(group_id);
                }
            }
            Message::PartialChunk(header) => {
                self.handle_chunk(group_id, peer, Chunk { header, entries, is_partial: true })
            }
            Message::ChunkUnavailable(request) => {
                if !self.handle_search_refusal(group_id, peer, request) {
                    self.handle_unavailable_chunk(group_id, peer, request);
                }
            }
            Message::RequestLossReport(request) => self.send_loss_report(group_id, peer, request),
            Message::LossReport(report) => self.handle_loss_report(group_id, peer, &report)?,
            Message::ChunkUnreadable(request) => {
                if let Some(damage) = self.damage.get_mut(group_id) {
                    damage.repair.postpone_salvage(peer);
                }
                self.handle_unavailable_chunk(group_id, peer, request);
            }
        }
        Ok(())
    }

    /// Reports that more bytes of a large message from `peer` have arrived, so that its other answers are not overdue.
    pub fn record_transfer_progress(&mut self, peer: NodeId) {
        self.transfers.sending_node_ids.insert(peer);
    }

    pub(super) fn hold_compaction(&mut self, group_id: GroupId) {
        self.transfers.extend_hold(group_id, HOLD_TICK_COUNT);
    }

    fn send_message(&mut self, group_id: GroupId, peer: NodeId, message: &Message) {
        self.events.push_back(Event::SendTransferMessage {
            peer,
            message: message.encode(self.format_version, group_id, &[]),
        });
    }

    pub(super) fn poll_transfers(&mut self) {
        if self.transfers.tick_timer.poll_expiry(self.now) {
            self.tick_sender();
            self.tick_reattachment();
            let sending_node_ids = std::mem::take(&mut self.transfers.sending_node_ids);
            self.tick_receiver(&sending_node_ids);
            self.tick_damage(&sending_node_ids);
            self.transfers.holds.retain(|group_id, tick_count| {
                *tick_count -= 1;
                self.compaction.add_candidates((*tick_count == 0).then_some(*group_id));
                *tick_count > 0
            });
        }
        self.poll_sender();
        self.poll_receiver();
        let transfers = &mut self.transfers;
        let is_active = transfers.sender.has_transfers() || transfers.receiver.count_downloads() > 0;
        if is_active || !transfers.holds.is_empty() || !self.damage.is_empty() || !self.replicas.detached.is_empty() {
            transfers.tick_timer.ensure_started(TICK_INTERVAL);
        }
    }
}
