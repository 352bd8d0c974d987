//! The time in a claim, which tells the claim of the current cut from that of an earlier one.
//!
//! A reader knows its own clock and those of its peers. So a writer whose clock differs from most of those that it knows uses
//! theirs: a reader without a link to it would take its claim for an old one, and replace it.

use smallvec::SmallVec;
use twinlog_core::ClusterVersion;
use twinlog_witness_scheduler::TakeoverClaim;

use super::MonitorIo;

impl MonitorIo<'_> {
    /// Returns the wall clocks of this node and of each peer that has reported one, in Unix ms.
    fn list_clocks_ms(&self) -> impl Iterator<Item = u64> {
        let peer_clocks_ms = self.peers.nodes.values().filter_map(|peer| {
            let reported_ms = Some(peer.detector.get_report().extension.unix_ms).filter(|unix_ms| *unix_ms > 0)?;
            Some(reported_ms.saturating_add(peer.detector.get_silence(self.now.monotonic).as_millis() as u64))
        });
        peer_clocks_ms.chain([self.now.unix_ms])
    }

    /// Returns how far the time of this node's claims is ahead of its wall clock.
    pub(super) fn compute_claim_offset_ms(&self) -> i64 {
        let mut clocks_ms: SmallVec<[u64; 16]> = self.list_clocks_ms().collect();
        let median_index = clocks_ms.len() / 2;
        let offset_ms = clocks_ms.select_nth_unstable(median_index).1.wrapping_sub(self.now.unix_ms).cast_signed();
        let is_outvoted = u128::from(offset_ms.unsigned_abs()) > self.config.max_clock_offset.as_millis();
        // A node of release 0.6 compares a claim with its writer's reported clock, without the offset.
        if is_outvoted && self.format_version >= ClusterVersion::V7 { offset_ms } else { 0 }
    }

    /// Returns whether the writer of `claim` has received a frame of this node after writing it. In a one-way cut, the writer's own
    /// frames still arrive after its claim.
    pub(super) fn has_link_worked_since(&self, claim: &TakeoverClaim) -> bool {
        self.peers.get_report(claim.writer).is_some_and(|report| {
            let sent_ms = report.extension.unix_ms.saturating_add_signed(report.extension.claim_offset_ms);
            sent_ms.saturating_sub(report.silence.as_millis() as u64) > claim.unix_ms
        })
    }

    /// Returns whether `claim` follows the last frame from the other rack by any known clock. The writer's clock may differ from
    /// all of them by a margin.
    pub(super) fn is_claim_recent(&self, claim: &TakeoverClaim) -> bool {
        let margin_ms = self.config.max_clock_offset.as_millis() as u64 * 2;
        let max_age_ms = self.peers.get_rack_silence(self.now.monotonic).as_millis() as u64 + margin_ms;
        self.list_clocks_ms().any(|clock_ms| {
            (clock_ms.saturating_sub(max_age_ms)..=clock_ms.saturating_add(margin_ms)).contains(&claim.unix_ms)
        })
    }
}
