//! The report about the sending node at the end of each frame.
//!
//! It is a [`ReportExtension`], the length of that, and 25 bytes of fixed-size fields, of which the last holds flags.
//! The upper half of the flags is the frame's version minus 1.

use std::time::Duration;

use bytes::{Buf, BufMut};
use prost::Message;
use twinlog_proto::format::ClusterVersion;

use super::frame_error::FrameError;

const FIXED_FIELD_BYTES: usize = 25;

const FLAG_DISK_FULL: u8 = 1;
const FLAG_STOPPING: u8 = 2;
const FLAG_STOPPED: u8 = 4;
const VERSION_SHIFT: u32 = 4;

/// More space limits no catch-up.
pub(crate) const MAX_REPORTED_DISK_KIB: u32 = 1 << 20;

/// The state of the sending node, which every frame carries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct LinkReport {
    /// The item bytes received on this connection whose writes the sender has flushed.
    pub flushed_bytes: u64,
    pub metadata_version: u64,
    /// The time since the sender received a frame from the recipient.
    pub silence: Duration,
    /// The time that the sender's current flush has taken so far.
    pub flush_duration: Duration,
    pub is_disk_full: bool,
    /// The sender hands over its leaderships, and accepts none.
    pub is_stopping: bool,
    /// The sender is about to exit.
    pub is_stopped: bool,
    pub extension: ReportExtension,
}

/// The optional fields of the report, as a protobuf message. A field with its default value takes no
/// bytes. An older release omits the newer fields, so each default must mean "unknown" or "healthy".
#[derive(Clone, Copy, PartialEq, Eq, Message)]
pub(crate) struct ReportExtension {
    /// The sender's wall clock.
    #[prost(uint64, tag = "1")]
    pub unix_ms: u64,
    #[prost(uint64, tag = "2")]
    pub uptime_ms: u64,
    /// The last `uptime_ms` that the sender has received from the recipient. It bounds the delay of `unix_ms`.
    #[prost(uint64, tag = "3")]
    pub echoed_uptime_ms: u64,
    /// The recipient must send a frame at once.
    #[prost(bool, tag = "4")]
    pub is_ping: bool,
    /// How far the sender's estimate of the time is ahead of `unix_ms`, if it has a confirmed origin. Version 6.
    #[prost(sint64, optional, tag = "5")]
    pub estimate_offset_ms: Option<i64>,
    /// For how long the sender would have noticed a step of the clocks. Only the first frames of a link have it.
    #[prost(uint64, tag = "90")]
    pub tracked_ms: u64,
    /// How far the slowest clock of that period is behind `unix_ms`.
    #[prost(uint64, tag = "91")]
    pub tracked_lag_ms: u64,
    /// The limits that the sender's memory sets on all producers of a group, and on one of them.
    #[prost(uint32, optional, tag = "10")]
    pub max_group_producer_bytes: Option<u32>,
    #[prost(uint32, optional, tag = "11")]
    pub max_producer_bytes: Option<u32>,
    /// The sender's lookups are slow until it has merged its key runs or its disk recovers, so it prefers not to lead. Version 3.
    #[prost(bool, tag = "20")]
    pub has_fragmented_key_index: bool,
    // Release 0.5 uses tag 25.
    /// The sender's WAL has a gap until its next checkpoint. Version 5.
    #[prost(bool, tag = "26")]
    pub is_wal_corrupt: bool,
    /// The share of their memory that the outboxes of the sender's followers take, or 100 if they lack disk space. Version 5.
    #[prost(uint32, tag = "31")]
    pub follower_outbox_percent: u32,
    /// The sender's disk is so full that only the writes that free space may take any.
    #[prost(bool, tag = "32")]
    pub is_free_space_nearly_used: bool,
    /// The sender has only the space of its reserve file.
    #[prost(bool, tag = "36")]
    pub is_free_space_used_up: bool,
    /// How much the sender's tails can grow before it retains no further one, unless that exceeds the type. Version 6.
    #[prost(uint32, optional, tag = "33")]
    pub spare_tail_kib: Option<u32>,
    /// The sender's usable disk space, if that is below [`MAX_REPORTED_DISK_KIB`]. Release 0.6 omits this.
    #[prost(uint32, optional, tag = "105")]
    pub usable_disk_kib: Option<u32>,
    /// The fields of a [`RackNotice`], unless the limit is 0. Version 5.
    #[prost(uint32, tag = "40")]
    pub notice_hop_limit: u32,
    #[prost(bool, tag = "41")]
    pub is_takeover_notice: bool,
    /// Set if the other rack has the claim. Release 0.6 takes such a notice for one of a silence.
    #[prost(bool, optional, tag = "50")]
    pub is_lost_claim_expired: Option<bool>,
    /// Release 0.6 takes this notice for one of a silence too.
    #[prost(bool, tag = "53")]
    pub is_claim_pending: bool,
    /// How far the time of the sender's claims is ahead of `unix_ms`. Version 7.
    #[prost(sint64, tag = "51")]
    pub claim_offset_ms: i64,
    /// How late the sender's event loop has recently run. Release 0.6 omits this.
    #[prost(uint32, tag = "52")]
    pub jitter_ms: u32,
    /// The sender leads a group alone. Release 0.5 omits this.
    #[prost(bool, tag = "42")]
    pub has_solo_leader: bool,
    /// How much later than usual the sender can claim a cut for a writer. Release 0.5 omits this.
    #[prost(uint32, tag = "43")]
    pub claim_lag_ms: u32,
    /// The sender's monotonic clock, which wraps. This and the next four fields are from version 7, for `SlownessMonitor`.
    #[prost(fixed32, optional, tag = "110")]
    pub sent_at_us: Option<u32>,
    /// The recipient's oldest `sent_at_us` since the sender's last frame, plus the time since its arrival.
    #[prost(fixed32, optional, tag = "111")]
    pub echoed_sent_at_us: Option<u32>,
    /// Only with `sent_at_us`: the duration of a flush that the sender has just ended, or the delay of its last tick.
    #[prost(uint32, optional, tag = "112")]
    pub recent_flush_us: Option<u32>,
    /// Only with `sent_at_us`, and if the sender has enough samples of the recipient.
    #[prost(bool, optional, tag = "113")]
    pub finds_recipient_slow: Option<bool>,
    /// Most peers find the sender slow.
    #[prost(bool, tag = "114")]
    pub is_slow: bool,
    /// The sender's next frame on this link follows within this time. Version 5.
    #[prost(uint32, tag = "15")]
    pub next_frame_ms: u32,
    /// The part of `LinkReport::silence` that the recipient's `next_frame_ms` explains. Version 5.
    #[prost(uint32, tag = "14")]
    pub expected_silence_ms: u32,
    /// No client waits for the entries of this frame, so they may share a later flush. Release 0.6 flushes them at once.
    #[prost(bool, tag = "125")]
    pub has_deferrable_entries: bool,
}

/// What a node tells the others of its rack about a cut. Of two that are due together, the later variant is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum NoticeKind {
    /// The other rack is silent. Each kind makes the recipient ping its own peers there.
    Silence,
    /// A node of this rack is writing the claim.
    Pending,
    /// The other rack has the claim.
    Lost,
    /// The other rack no longer renews its claim.
    Expired,
    /// The first sender has detected a cut, and its rack has won the claim or renewed it.
    Won,
}

impl NoticeKind {
    pub const COUNT: usize = Self::Won as usize + 1;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RackNotice {
    pub kind: NoticeKind,
    /// The links that the notice may still cross, including the current one.
    pub hop_limit: u32,
}

impl LinkReport {
    pub fn get_rack_notice(&self) -> Option<RackNotice> {
        let kind = match (self.extension.is_takeover_notice, self.extension.is_lost_claim_expired) {
            (true, _) => NoticeKind::Won,
            (false, Some(true)) => NoticeKind::Expired,
            (false, Some(false)) => NoticeKind::Lost,
            (false, None) if self.extension.is_claim_pending => NoticeKind::Pending,
            (false, None) => NoticeKind::Silence,
        };
        let hop_limit = self.extension.notice_hop_limit;
        (hop_limit > 0).then_some(RackNotice { kind, hop_limit })
    }

    pub(super) fn set_rack_notice(&mut self, RackNotice { kind, hop_limit }: RackNotice) {
        let is_lost = matches!(kind, NoticeKind::Lost | NoticeKind::Expired);
        self.extension.notice_hop_limit = hop_limit;
        self.extension.is_claim_pending = kind == NoticeKind::Pending;
        self.extension.is_takeover_notice = kind == NoticeKind::Won;
        self.extension.is_lost_claim_expired = is_lost.then_some(kind == NoticeKind::Expired);
    }

    /// Appends the report to the items in `buffer`.
    pub(super) fn encode(&self, version: ClusterVersion, buffer: &mut Vec<u8>) {
        let start = buffer.len();
        self.extension.encode(buffer).expect("a vector accepts any message");
        let extension_length = u16::try_from(buffer.len() - start).expect("an extension has only scalar fields");
        buffer.put_u16_le(extension_length);
        let to_milliseconds = |duration: Duration| u32::try_from(duration.as_millis()).unwrap_or(u32::MAX);
        buffer.put_u64_le(self.flushed_bytes);
        buffer.put_u64_le(self.metadata_version);
        buffer.put_u32_le(to_milliseconds(self.silence));
        buffer.put_u32_le(to_milliseconds(self.flush_duration));
        let flags = u8::from(self.is_disk_full) * FLAG_DISK_FULL
            + u8::from(self.is_stopping) * FLAG_STOPPING
            + u8::from(self.is_stopped) * FLAG_STOPPED;
        buffer.put_u8(flags | ((version.get_number() - 1) << VERSION_SHIFT) as u8);
    }

    /// Removes the report from the end of `body`.
    pub(super) fn decode(body: &mut &[u8]) -> Result<Self, FrameError> {
        let mut fields = split_off_tail(body, FIXED_FIELD_BYTES)?;
        let extension_length = split_off_tail(body, size_of::<u16>())?.get_u16_le();
        let extension = ReportExtension::decode(split_off_tail(body, extension_length.into())?)?;
        Ok(Self {
            flushed_bytes: fields.get_u64_le(),
            metadata_version: fields.get_u64_le(),
            silence: Duration::from_millis(fields.get_u32_le().into()),
            flush_duration: Duration::from_millis(fields.get_u32_le().into()),
            is_disk_full: fields[0] & FLAG_DISK_FULL != 0,
            is_stopping: fields[0] & FLAG_STOPPING != 0,
            is_stopped: fields[0] & FLAG_STOPPED != 0,
            extension,
        })
    }
}

/// Returns the format version that the report at the end of `body` names.
pub(super) fn read_version_number(body: &[u8]) -> u32 {
    body.last().map_or(0, |flags| u32::from(flags >> VERSION_SHIFT)) + 1
}

/// Removes the last `length` bytes from `bytes`, and returns them.
pub(super) fn split_off_tail<'a>(bytes: &mut &'a [u8], length: usize) -> Result<&'a [u8], FrameError> {
    let available = bytes.len();
    let start = available.checked_sub(length).ok_or(FrameError::TooShort { available, expected: length })?;
    let (head, tail) = bytes.split_at(start);
    *bytes = head;
    Ok(tail)
}
