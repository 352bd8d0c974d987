//! The final check that an operator's erasure completes, and leaves no trimmed value in any file.

use std::{collections::HashSet, time::Duration};

use twinlog_proto::v1::EraseTrimmedRequest;
use twinlog_shard::{AdminReply, AdminRequest};
use twinlog_storage::{FileSystem, OpenMode};

use crate::{Simulation, Violation, checker::History, violation::require};

/// A peer's catch-up holds back compaction for 30 s.
const ERASURE_TIMEOUT: Duration = Duration::from_secs(90);
const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The start of the first value of an append, which has the ID of its operation.
type ValuePrefix = [u8; 12];

impl Simulation {
    /// Erases the trimmed records of every group on every node, and searches the disks for their values.
    pub(crate) fn check_erasure(&mut self) -> Result<(), Violation> {
        let node_ids: Vec<u32> = self.get_metadata().nodes.iter().map(|node| node.node_id).collect();
        let (mut requests, mut erased_values) = (Vec::new(), HashSet::new());
        let mut end_offsets = Vec::new();
        for group in 0..self.config.group_count {
            let (generation, history) = self.checker.get_history(group as usize);
            let (start_offset, end_offset) = (history.start_offset, history.get_end_offset());
            let request = EraseTrimmedRequest {
                group,
                generation: generation.0,
                start_offset,
                end_offset,
                delete_quarantined: true,
            };
            requests.extend(node_ids.iter().map(|node_id| (*node_id, request)));
            erased_values.extend(list_erasable_values(history));
            end_offsets.push(end_offset);
        }
        let deadline = self.now + ERASURE_TIMEOUT;
        // All nodes must confirm in one round, because a move can copy records to a node that has confirmed before.
        loop {
            let mut pending = Vec::new();
            for &(node_id, request) in &requests {
                match self.call_admin(node_id, AdminRequest::EraseTrimmed(request))? {
                    Some(AdminReply::Erasure(reply)) if reply.complete => {}
                    reply => pending.push((node_id, request, reply)),
                }
            }
            if pending.is_empty() {
                break;
            }
            require!(self.now < deadline, Liveness, "the erasure has not completed: {pending:?}");
            self.run_for(POLL_INTERVAL)?;
        }
        for (group, end_offset) in end_offsets.into_iter().enumerate() {
            // A late repeat, whose idempotency key has expired, can log the value again during the erasure.
            for record in &self.checker.get_history(group).1.records[end_offset as usize..] {
                erased_values.retain(|prefix: &ValuePrefix| !record.value.starts_with(prefix));
            }
        }
        self.statistics.add_count("erased_values", erased_values.len() as u64);
        node_ids.into_iter().try_for_each(|node_id| self.search_files(node_id, &erased_values))
    }

    fn search_files(&self, node_id: u32, erased_values: &HashSet<ValuePrefix>) -> Result<(), Violation> {
        let file_system = &self.nodes[node_id as usize].file_system;
        for (name, size) in file_system.list_files().expect("all faults have ended") {
            let mut bytes = vec![0; size as usize];
            let file = file_system.open_file(&name, OpenMode::Read);
            file.and_then(|file| file.read_at(&mut bytes, 0)).expect("all faults have ended");
            let value = bytes.windows(size_of::<ValuePrefix>()).find(|window| erased_values.contains(*window));
            require!(value.is_none(), Retention, "file {name} of node {node_id} has the erased value {value:?}");
        }
        Ok(())
    }
}

/// Returns the values of the wholly trimmed appends, except for the latest of each key.
fn list_erasable_values(history: &History) -> HashSet<ValuePrefix> {
    let state = history.get_state_before(history.get_end_offset());
    let (mut erasable_values, mut kept_values) = (HashSet::new(), HashSet::new());
    let end_offsets = history.append_indexes.keys().skip(1).chain([&state.end_offset]);
    for (offset, end_offset) in history.append_indexes.keys().zip(end_offsets) {
        let record = &history.records[*offset as usize];
        let is_kept = *end_offset > state.start_offset || history.find_live_record(&record.key, state) == Some(record);
        let values = if is_kept { &mut kept_values } else { &mut erasable_values };
        // Without letters after the ID, the same bytes occur in the header of a WAL frame.
        values.extend(
            record.value.first_chunk().filter(|prefix| prefix[8..].iter().all(u8::is_ascii_lowercase)).copied(),
        );
    }
    // An append is logged again if it is repeated after its idempotency key has expired.
    &erasable_values - &kept_values
}
