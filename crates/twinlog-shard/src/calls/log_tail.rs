//! Keeps a leader's [`twinlog_state_machine::LogTail`] at the end of its log.

use bytes::Bytes;
use twinlog_consensus::LogIndex;

use crate::group::Group;
use crate::host::Host;

impl Group {
    /// Appends `command` to the leader's log. Returns its index, or `None` if the replica accepts no command now.
    pub fn append_command(&mut self, host: &mut Host, command: Bytes) -> Option<LogIndex> {
        let index =
            self.step_replica(host, |replica, context| replica.append_command(context, command.clone())).ok()?;
        self.tail.as_mut()?.apply_command(index, &command);
        self.credit_catch_up(host, command.len());
        Some(index)
    }
}
