//! Continues the background tasks that have waited for their turn.

use super::Shard;
use crate::background::BackgroundTask;

impl Shard {
    pub(super) fn resume_background_tasks(&mut self) {
        while let Some(task) = self.context.background.resume_next_task(self.context.now.monotonic) {
            let context = &mut self.context;
            match task {
                BackgroundTask::LongPolls(group_id) => {
                    self.groups.get_mut(group_id).into_iter().for_each(|group| group.serve_due_long_polls(context));
                }
                BackgroundTask::HoldExpiry(group_id) => {
                    self.groups.get_mut(group_id).into_iter().for_each(|group| group.resume_hold_expiry(context));
                }
                BackgroundTask::Feeds => self.feeds.answer_polls(context, &self.groups),
                BackgroundTask::StatusRequests => self.advance_later_status_requests(),
            }
        }
    }
}
