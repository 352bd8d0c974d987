//! Resumes the replication streams whose timer has expired or whose window has opened.

use super::Shard;

impl Shard {
    /// Sends the commit notices that are due. Each has its own time, because thousands at once would delay writes.
    pub(crate) fn send_due_commit_notices(&mut self) {
        let context = &mut self.context;
        while let Some(group_id) = context.scheduler.pop_due_commit_notice(context.now.monotonic) {
            if let Some(group) = self.groups.get_mut(group_id) {
                group.send_commit_notice(context);
            }
        }
    }

    /// Advances the groups that waited for a replication window which has opened.
    pub(crate) fn resume_blocked_streams(&mut self) {
        for (node_id, group_id) in self.context.peers.take_unblocked_groups(&self.context.config) {
            let Some(group) = self.groups.get_mut(group_id) else { continue };
            for stream in group.streams.streams.iter_mut().filter(|stream| stream.follower.node_id == node_id) {
                stream.is_blocked = false;
            }
            group.mark_ready(&mut self.context);
        }
    }
}
