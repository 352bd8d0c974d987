//! Joins a log to its [detached entries](crate::disk::detached_entries), with the missing ones from another replica.
//!
//! A leader refills an old replica by itself. This is for a group without one, in which each log may have a gap of its own.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use twinlog_consensus::{Entry, Generation, GroupId, LogIndex, LogPosition, NodeId};
use twinlog_state_machine::{get_entry_offsets, visit_index_rows};

use crate::codec::{compute_checksum, decode_entries};
use crate::disk::detached_entries::{DetachedEntries, Fragment, get_last_generation};
use crate::storage::context::Context;
use crate::storage::state_sync::message::{GapRequest, Message, Offer, send_message};
use crate::storage::state_sync::ranges::collect_chunk;
use crate::{DecodeError, Event, RestorationStep};

#[derive(Default)]
pub(in crate::storage) struct Reattachment {
    /// The latest answer for each group, and the end of the log that it applies to.
    received_steps: BTreeMap<GroupId, (LogPosition, RestorationStep)>,
    /// For each group, whether each of its latest requests has been answered.
    requests: BTreeMap<GroupId, BTreeMap<RequestKey, bool>>,
}

/// The source of a request, the end of the log, and the index of the link.
type RequestKey = (NodeId, LogPosition, LogIndex);

impl Reattachment {
    pub fn take_restoration_step(
        &mut self,
        context: &mut Context,
        group_id: GroupId,
        sources: &[NodeId],
    ) -> Option<RestorationStep> {
        let received = self.received_steps.remove(&group_id);
        self.drop_attached_fragments(context, group_id)?;
        let (log, detached) = (context.get_log(group_id)?, context.replicas.get_detached_entries().get(&group_id)?);
        let (generation, previous) = (detached.generation, log.get_summary().get_last_position());
        let own_entries = collect_chunk(&context.disk.config, detached.find_successors(previous).iter());
        if !own_entries.is_empty() {
            return Some(RestorationStep::Append(own_entries));
        }
        let mut links = detached.list_links_after(previous);
        // A fragment that continues an earlier entry of the log shows that the corruption has destroyed a truncation.
        let has_diverged = links.iter().any(|link| link.is_in_log(log.get_summary()));
        let received_step = received.filter(|(position, _)| *position == previous).map(|(_, step)| step);
        let mut steps = has_diverged.then_some(RestorationStep::RemoveLastEntry).into_iter().chain(received_step);
        let step = steps.find(|step| can_apply_step(context, group_id, step));
        if step.is_none() {
            // Most sources have the first link, unless a lost truncation had removed it. None has removed the last.
            if links.len() > 2 {
                links.drain(1..links.len() - 1);
            }
            let (earlier_requests, mut requests) =
                (self.requests.remove(&group_id).unwrap_or_default(), BTreeMap::new());
            for link in links {
                let keys = sources.iter().map(|peer| (*peer, previous, link.position.index));
                requests.extend(keys.map(|key| (key, earlier_requests.get(&key) == Some(&true))));
                let message = Message::RequestGap(GapRequest { generation, previous, link });
                sources.iter().for_each(|peer| send_message(context, group_id, *peer, &message));
            }
            self.requests.insert(group_id, requests);
        }
        step
    }

    pub fn record_answer(&mut self, group_id: GroupId, peer: NodeId, request: GapRequest) {
        let key = (peer, request.previous, request.link.position.index);
        if let Some(is_answered) = self.requests.get_mut(&group_id).and_then(|requests| requests.get_mut(&key)) {
            *is_answered = true;
        }
    }

    pub fn has_pending_step(&self, group_id: GroupId) -> bool {
        self.received_steps.contains_key(&group_id)
            || self.requests.get(&group_id).is_some_and(|requests| requests.values().any(|is_answered| !is_answered))
    }

    pub fn release_detached_entries(
        &mut self,
        context: &mut Context,
        group_id: GroupId,
        leader_generation: Option<Generation>,
    ) {
        self.received_steps.remove(&group_id);
        self.requests.remove(&group_id);
        let Some(detached) = context.replicas.take_detached_entries(group_id) else { return };
        let losses = context.get_log(group_id).map(|log| &log.stored.layout.losses).filter(|losses| !losses.is_empty());
        if leader_generation != Some(detached.generation) {
            context.replicas.archive_detached_entries(group_id, &detached);
        } else if let Some(losses) = losses {
            let mut entries = detached.merge_fragments();
            entries.retain(|entry| losses.affects(entry.index..=entry.index, false));
            let fragments = vec![Fragment { entries, ..Fragment::default() }];
            context.replicas.archive_detached_entries(group_id, &DetachedEntries { fragments, ..*detached });
        }
        context.replicas.add_garbage(detached);
        // The manifest of a checkpoint does not wait for the rate limit of its large predecessor.
        context.request_checkpoint();
    }

    /// Frees the space of the detached entries for a refill, once the compaction of `offer` leaves nothing of them. Its
    /// sender may not have noticed corruption of its own copy, and keys outlive a compaction.
    pub fn release_compacted_detached_entries(&mut self, context: &mut Context, group_id: GroupId, offer: &Offer) {
        let Some(detached) = context.replicas.get_detached_entries().get(&group_id) else { return };
        let is_needed = |entry: &Entry| {
            let mut has_data = entry.index > offer.prefix.compacted_index && get_entry_offsets(entry).is_some();
            visit_index_rows(entry, |_, _| has_data = true);
            has_data
        };
        if !detached.merge_fragments().iter().any(is_needed) {
            self.release_detached_entries(context, group_id, Some(get_last_generation(&offer.summary)));
        }
    }

    /// Drops the fragments that are in the log again. Returns `None` if the log has a later generation.
    fn drop_attached_fragments(&mut self, context: &mut Context, group_id: GroupId) -> Option<()> {
        let (log, detached) =
            (context.get_log(group_id)?.get_summary(), context.replicas.get_detached_entries().get(&group_id)?);
        let generation = Some(detached.generation).filter(|generation| get_last_generation(log) <= *generation)?;
        let is_detached = |fragment: &&Fragment| !log.contains(fragment.get_last_position());
        let fragments: Vec<_> = detached.fragments.iter().filter(is_detached).collect();
        if fragments.is_empty() {
            self.release_detached_entries(context, group_id, Some(generation));
        } else if fragments.len() < detached.fragments.len() {
            let fragments = fragments.into_iter().cloned().collect();
            context.replicas.set_detached_entries(group_id, Arc::new(DetachedEntries { generation, fragments }));
        }
        Some(())
    }

    pub fn advance_tick(&mut self, context: &mut Context) {
        for group_id in context.replicas.get_detached_entries().keys().copied().collect::<Vec<_>>() {
            match context.get_log(group_id) {
                Some(_) => context.events.push_back(Event::RepairNeeded { group_id }),
                None => self.release_detached_entries(context, group_id, None),
            }
        }
    }

    pub fn handle_gap_entries(
        &mut self,
        context: &mut Context,
        group_id: GroupId,
        request: GapRequest,
        checksum: u32,
        bytes: &Bytes,
    ) -> Result<(), DecodeError> {
        if compute_checksum(bytes) != checksum {
            return Err(DecodeError("the checksum of the entries of a gap does not match"));
        }
        // An event for a repeated answer would repeat the next request too.
        if context
            .replicas
            .get_detached_entries()
            .get(&group_id)
            .is_some_and(|detached| detached.generation == request.generation)
            && context.get_log(group_id).is_some_and(|log| log.get_summary().get_last_position() == request.previous)
        {
            let entries = decode_entries(bytes).collect::<Result<_, _>>()?;
            let step =
                if bytes.is_empty() { RestorationStep::RemoveLastEntry } else { RestorationStep::Append(entries) };
            if can_apply_step(context, group_id, &step)
                && self.received_steps.insert(group_id, (request.previous, step)).is_none()
            {
                context.events.push_back(Event::RepairNeeded { group_id });
            }
        }
        Ok(())
    }
}

fn can_apply_step(context: &Context, group_id: GroupId, step: &RestorationStep) -> bool {
    *step != RestorationStep::RemoveLastEntry
        || context.get_log(group_id).is_some_and(|log| log.get_applied_index() < log.get_last_index())
}
