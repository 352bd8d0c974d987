//! One connection of the replication kind: frame assembly and flow control.

use std::collections::VecDeque;
use std::mem;
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use twinlog_consensus::{MonotonicTime, ProcessId};
use twinlog_proto::format::ClusterVersion;
use twinlog_storage::WriteSequence;

use super::frame::{Item, encode_item, finish_frame};
use super::report::{LinkReport, RackNotice};
use crate::interface::{LinkId, Output};

/// A frame ends with the item that reaches this size, so that a slow link still delivers frames often.
const TARGET_FRAME_BYTES: usize = 256 << 10;
/// Flushed bytes are reported in a frame of their own once this many have accumulated.
const FLUSH_REPORT_BYTES: u64 = 16 << 10;

/// A connection to one process. Both ends count item bytes from its start.
pub(crate) struct Link {
    pub id: LinkId,
    pub remote: ProcessId,
    pub established_at: MonotonicTime,
    /// When a part of a frame last arrived, or `established_at`.
    pub partial_frame_at: MonotonicTime,
    /// The items of complete frames that have not been output yet.
    full_buffers: Vec<Vec<u8>>,
    buffer: Vec<u8>,
    sent_bytes: u64,
    /// The part of `sent_bytes` that the remote process has flushed.
    acknowledged_bytes: u64,
    /// For each part of a backfill or a prefill in flight, `sent_bytes` at its end, and its size.
    backfill_parts: VecDeque<(u64, u64)>,
    received_bytes: u64,
    /// The part of `received_bytes` that this process has flushed, and the part of that which it has reported.
    flushed_bytes: u64,
    reported_bytes: u64,
    /// For each unflushed frame, the last storage write after handling it, and `received_bytes` at its end.
    unflushed_frames: VecDeque<(WriteSequence, u64)>,
    pub is_report_due: bool,
    /// The next frame is a ping, even if the remote process keeps sending.
    pub is_ping_due: bool,
    unsent_notice: Option<RackNotice>,
    /// When the last frame was output.
    pub sent_at: MonotonicTime,
    /// The first tick from this time on sends a heartbeat.
    pub heartbeat_due_at: MonotonicTime,
}

impl Link {
    pub fn new(id: LinkId, remote: ProcessId, now: MonotonicTime) -> Self {
        Self {
            id,
            remote,
            established_at: now,
            partial_frame_at: now,
            full_buffers: Vec::new(),
            buffer: Vec::new(),
            sent_bytes: 0,
            acknowledged_bytes: 0,
            backfill_parts: VecDeque::new(),
            received_bytes: 0,
            flushed_bytes: 0,
            reported_bytes: 0,
            unflushed_frames: VecDeque::new(),
            is_report_due: true,
            is_ping_due: false,
            unsent_notice: None,
            sent_at: now,
            heartbeat_due_at: now,
        }
    }

    /// Adds `item` to the next frame.
    pub fn send_item(&mut self, item: &Item) {
        let previous_length = self.buffer.len();
        encode_item(&mut self.buffer, item);
        self.sent_bytes += (self.buffer.len() - previous_length) as u64;
        if self.buffer.len() >= TARGET_FRAME_BYTES {
            self.full_buffers.push(mem::take(&mut self.buffer));
        }
    }

    /// Like [`Self::send_item`], for an item that counts for [`Self::count_backfill_bytes_in_flight`].
    pub fn send_backfill_item(&mut self, item: &Item) {
        let start = self.sent_bytes;
        self.send_item(item);
        self.backfill_parts.push_back((self.sent_bytes, self.sent_bytes - start));
    }

    pub fn count_backfill_bytes_in_flight(&mut self) -> u64 {
        self.backfill_parts.retain(|(end, _)| *end > self.acknowledged_bytes);
        self.backfill_parts.iter().map(|(_, byte_count)| byte_count).sum()
    }

    /// Adds `notice` to the report of the next frame.
    pub fn send_notice(&mut self, notice: RackNotice) {
        (self.unsent_notice, self.is_report_due) = (Some(notice), true);
    }

    /// Records that a frame is output, and returns the time until the next heartbeat, which is within `intervals`.
    ///
    /// The first frames of a link confirm the clocks. Later ones get a phase from the random boot ID, because nodes that
    /// have started together would otherwise notice a cut only once per interval.
    pub fn schedule_heartbeat(&mut self, now: MonotonicTime, intervals: RangeInclusive<Duration>) -> Duration {
        let (min_interval, max_interval) = intervals.into_inner();
        let phase_ns = now.0.wrapping_add(self.remote.boot_id.0) % max_interval.as_nanos() as u64;
        let interval = if now < self.established_at + min_interval {
            min_interval
        } else {
            min_interval.max(max_interval - Duration::from_nanos(phase_ns))
        };
        (self.sent_at, self.heartbeat_due_at) = (now, now + interval);
        interval
    }

    pub fn get_sent_bytes(&self) -> u64 {
        self.sent_bytes
    }

    pub fn get_acknowledged_bytes(&self) -> u64 {
        self.acknowledged_bytes
    }

    /// Returns the bytes that were sent and that the remote process has not flushed.
    pub fn get_bytes_in_flight(&self) -> u64 {
        self.sent_bytes - self.acknowledged_bytes
    }

    /// Accounts for a handled frame, after which the last storage write was `last_sequence`.
    pub fn record_frame(&mut self, report: LinkReport, item_length: usize, last_sequence: WriteSequence) {
        self.is_report_due |= report.extension.is_ping;
        self.acknowledged_bytes = report.flushed_bytes.clamp(self.acknowledged_bytes, self.sent_bytes);
        if item_length > 0 {
            self.received_bytes += item_length as u64;
            self.unflushed_frames.pop_back_if(|(sequence, _)| *sequence == last_sequence);
            self.unflushed_frames.push_back((last_sequence, self.received_bytes));
        }
    }

    pub fn has_unflushed_frames(&self) -> bool {
        !self.unflushed_frames.is_empty()
    }

    /// Returns whether [`Self::output_frames`] is due.
    pub fn has_frames(&self) -> bool {
        self.is_report_due || !self.buffer.is_empty() || !self.full_buffers.is_empty()
    }

    /// Returns the remote process's window for the frames whose writes are durable.
    pub fn record_flush(&mut self, durable_sequence: WriteSequence) {
        while let Some((_, end)) = self.unflushed_frames.pop_front_if(|(sequence, _)| *sequence <= durable_sequence) {
            self.flushed_bytes = end;
        }
        self.is_report_due |= self.flushed_bytes - self.reported_bytes >= FLUSH_REPORT_BYTES;
    }

    /// Outputs the assembled frames, or a heartbeat if a report is due.
    pub fn output_frames(&mut self, version: ClusterVersion, report: LinkReport, outputs: &mut Vec<Output>) {
        let mut report = LinkReport { flushed_bytes: self.flushed_bytes, ..report };
        if let Some(notice) = self.unsent_notice.take() {
            report.set_rack_notice(notice);
        }
        for mut buffer in self.full_buffers.drain(..) {
            finish_frame(&mut buffer, version, &report);
            outputs.push(Output::SendFrame { link_id: self.id, frame: buffer.into() });
        }
        if mem::take(&mut self.is_report_due) || !self.buffer.is_empty() {
            finish_frame(&mut self.buffer, version, &report);
            outputs.push(Output::SendFrame { link_id: self.id, frame: Bytes::copy_from_slice(&self.buffer) });
            self.buffer.clear();
        }
        self.reported_bytes = self.flushed_bytes;
    }
}
