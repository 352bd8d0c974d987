//! The deletion of tails after a holder has read the register, and its queries to the leader (T8).

use std::collections::BTreeSet;

use twinlog_consensus::{Entry, EntryPayload, ProcessId, TailId, TailKey, TailReply, TailReplyBody};

use super::GROUP_ID;
use crate::{Envelope, NodeIndex, Payload, World};

impl World {
    /// Makes the holder at `index` act on the register, and send its queries to the nodes that the register names.
    pub(super) fn clean_up_tails(&mut self, index: NodeIndex) -> Result<(), String> {
        let register = self.get_register().cloned().ok_or("the store has no register")?;
        let previous_keys = super::list_keys(&self.get_holder(index).holder);
        self.call_holder(index, |holder, context| holder.delete_outdated_tails(context, GROUP_ID, &register));
        let node = self.get_holder(index);
        if register.generation >= self.history.generation {
            let mut deleted_keys = previous_keys.into_iter().filter(|key| node.holder.get_tail(*key).is_none());
            deleted_keys.try_for_each(|key| self.check_tail_is_no_archive(index, key))?;
        }
        let end = TailKey { group_id: GROUP_ID, tail_id: TailId::from_register(&register) };
        let (sender, queries) = (node.process_id, Vec::from_iter(node.holder.build_deletion_queries(end)));
        let members = register.replication_set.to_pair().get_members();
        for destination in BTreeSet::from(members.map(|member| member.node_id.0 as NodeIndex)) {
            for query in queries.iter().cloned() {
                self.network.send(Envelope { source: index, destination, sender, payload: Payload::TailReply(query) });
            }
        }
        Ok(())
    }

    /// Passes `reply` to the replica at `index`. Its node answers a deletion query, as one without damage does.
    pub(crate) fn deliver_tail_reply(
        &mut self,
        index: NodeIndex,
        sender: ProcessId,
        reply: TailReply,
    ) -> Result<(), String> {
        let TailReplyBody::DeletionQuery { last } = reply.body else {
            return self.call_replica(index, |replica, context| replica.handle_tail_reply(context, sender, reply));
        };
        let Some(replica) = &self.nodes[index].replica else { return Ok(()) };
        let Some(request) = replica.approve_tail_deletion(reply.tail_id, last) else { return Ok(()) };
        let is_current_generation = replica.get_generation() == self.history.generation;
        if let Some(holder) = self.find_holder(sender.replica_id).filter(|_| is_current_generation) {
            self.check_tail_is_no_archive(holder, TailKey { group_id: GROUP_ID, tail_id: reply.tail_id })?;
        }
        self.send_tail_request(index, sender.replica_id, request);
        Ok(())
    }

    /// Checks that no forced recovery has given up a committed command of the tail of `key` on the holder at `index`.
    fn check_tail_is_no_archive(&self, index: NodeIndex, key: TailKey) -> Result<(), String> {
        let Some(tail) = self.get_holder(index).disk.get(&key) else { return Ok(()) };
        let is_given_up = |entry: &&Entry| {
            matches!(entry.payload, EntryPayload::Command(_))
                && self.history.iterate_committed_entries().all(|committed| committed != *entry)
        };
        match tail.entries.range(..=tail.stored.commit.index).map(|(_, entry)| entry).find(is_given_up) {
            Some(entry) => Err(format!("archive: a tail may be deleted, and only it has index {}", entry.index)),
            None => Ok(()),
        }
    }
}
