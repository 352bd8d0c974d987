//! Sends the requests of the downloads, and repeats or ends those that time out.

use twinlog_consensus::GroupId;

use super::{Download, FetchOutcome, Goal, MAX_LATER_REQUEST_COUNT, MAX_STAGING_JOB_COUNT, RangeFetcher};
use crate::storage::context::Context;
use crate::storage::space::SpaceClass;
use crate::storage::state_sync::MAX_SILENT_TICK_COUNT;
use crate::storage::state_sync::message::{ChunkScope, Message, send_message};

impl RangeFetcher {
    pub fn start_due_jobs(&mut self, context: &mut Context) {
        if self.downloads.is_empty() {
            return self.peers.clear();
        }
        // A snapshot has its own, stricter limit. A repair must run on a full disk, because corruption stops compaction.
        let has_disk_space = has_space_for_chunk(context);
        while has_disk_space
            && self.has_buffer_space(context)
            && let Some(group_id) = self.take_waiting_group()
        {
            let download = &self.downloads[&group_id];
            let message = match download.get_scope() {
                ChunkScope::Whole => Message::RequestChunk(download.request),
                ChunkScope::Available => Message::RequestAvailableChunk(download.request),
            };
            send_message(context, group_id, download.peer, &message);
        }
        while self.staging_file_ids.len() < MAX_STAGING_JOB_COUNT && self.start_staging(context) {}
    }

    /// Takes a group that may request a chunk, from the peer with the fewest requests.
    fn take_waiting_group(&mut self) -> Option<GroupId> {
        loop {
            let queues = self.peers.iter_mut().filter(|(_, queue)| queue.can_request());
            let (peer, queue) = queues.min_by_key(|(_, queue)| queue.request_count)?;
            let group_id = queue.waiting.pop_front().or_else(|| queue.waiting_large.pop_front())?;
            let is_waiting = |download: &&mut Download| {
                let is_deferred = download.is_exclusive && self.exclusive_group_ids.front() != Some(&group_id);
                download.peer == *peer
                    && download.request_tick_count.is_none()
                    && !download.is_received()
                    && !is_deferred
            };
            if let Some(download) = self.downloads.get_mut(&group_id).filter(is_waiting) {
                download.request_tick_count = Some(0);
                queue.request_count += 1;
                queue.sent_count += 1;
                download.request_number = queue.sent_count;
                return Some(group_id);
            }
        }
    }

    pub fn advance_tick(&mut self, context: &mut Context) -> Vec<(GroupId, FetchOutcome)> {
        let sending_node_ids = std::mem::take(&mut self.sending_node_ids);
        self.probes.values_mut().for_each(|probe| probe.advance_tick(&sending_node_ids));
        let is_blocked = !has_space_for_chunk(context);
        let (mut timed_out, mut silent, mut rejected) = (Vec::new(), Vec::new(), Vec::new());
        for (group_id, download) in &mut self.downloads {
            let sent_count = self.peers.get(&download.peer).map_or(0, |queue| queue.sent_count);
            let is_overtaken =
                download.request_tick_count.is_some() && sent_count > download.request_number + MAX_LATER_REQUEST_COUNT;
            if sending_node_ids.contains(&download.peer) && !is_overtaken {
                // On a slow link, a repeated request would add a second copy of its chunk to the sender's queue.
                continue;
            }
            // No probes keep a repair alive while it waits for other downloads or for a job.
            let is_queued = matches!(download.goal, Goal::Repair { .. })
                && download.request_tick_count.is_none()
                && (download.is_staged() || !is_blocked);
            download.silent_tick_count += u32::from(!is_queued);
            download.request_tick_count = download.request_tick_count.map(|tick_count| tick_count + 1);
            let has_timed_out = download.request_tick_count >= Some(download.timeout_tick_count);
            // A sender does not answer such a request while it cannot read the chunk.
            let is_rejected = has_timed_out && download.get_scope() == ChunkScope::Available;
            let is_silent = download.silent_tick_count >= MAX_SILENT_TICK_COUNT;
            // Without space for a repair, only a salvage lets compaction free any.
            if is_rejected || (is_silent && is_blocked) {
                rejected.push(*group_id);
            } else if is_silent {
                silent.push(*group_id);
            } else if has_timed_out {
                download.timeout_tick_count = (2 * download.timeout_tick_count).min(MAX_SILENT_TICK_COUNT);
                timed_out.push((*group_id, download.peer));
            }
        }
        for (group_id, peer) in timed_out {
            self.end_request(group_id);
            self.peers.entry(peer).or_default().waiting.push_back(group_id);
        }
        let mut outcomes = Vec::new();
        for group_id in rejected {
            let cause = "the sender cannot read a chunk, or the disk has no space for it";
            outcomes.extend(self.reject_download(context, group_id, cause).map(|outcome| (group_id, outcome)));
        }
        for group_id in silent {
            self.fail_download(context, group_id, "the sender is silent");
            outcomes.push((group_id, FetchOutcome::TimedOut));
        }
        outcomes
    }

    /// Returns the groups that have a download while disk space is short.
    pub fn list_downloads_without_space(&self, context: &Context) -> Vec<GroupId> {
        let lacks_space = context.space.is_full() || !has_space_for_chunk(context);
        self.downloads.keys().copied().filter(|_| lacks_space).collect()
    }

    /// Returns whether no download can continue before space is freed.
    pub fn is_blocked(&self, context: &Context) -> bool {
        // The chunks of a running job can count twice, as reserved and as written.
        !has_space_for_chunk(context) && self.staging_file_ids.is_empty()
    }
}

fn has_space_for_chunk(context: &Context) -> bool {
    let config = &context.disk.config;
    context.space.has_space(SpaceClass::Repair, config.state_sync_chunk_bytes.min(config.segment_bytes))
}
