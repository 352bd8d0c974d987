//! Keeps a leader's [`twinlog_state_machine::LeaderState`] at the end of its log.

use bytes::Bytes;
use twinlog_consensus::LogIndex;
use twinlog_core::StoredVersion;

use crate::context::ShardContext;
use crate::group::Group;

impl Group {
    /// Appends `command` to the leader's log. Returns its index, or `None` if the replica accepts no command now.
    pub fn append_command(&mut self, context: &mut ShardContext, command: Bytes) -> Option<LogIndex> {
        if self.is_locked_for_restore() {
            return None;
        }
        // A backup takes the entry before the mark for the last one that the recovery has kept.
        if context.channels.has_unlogged_marks() {
            self.log_recovery_mark(context);
        }
        self.append_command_unchecked(context, command)
    }

    /// Like [`Self::append_command`], for a command without a logical time. It would take that of the previous entry, and
    /// so be part of earlier snapshots of a backup, which may start later. A seal therefore precedes it, also if a time
    /// mark has the same time, since backups do not count those.
    pub fn append_untimed_command(&mut self, context: &mut ShardContext, command: Bytes) -> Option<LogIndex> {
        // Without a cursor, release 0.5.0 logs no seal, so a backup could not tell a single one from that of an earlier snapshot.
        if context.get_log(self.id).get_state().get_format_version() < StoredVersion::V6
            && self.leader_state.as_ref()?.state.get_cursors().iterate_cursors().next().is_none()
        {
            self.append_seal(context)?;
        }
        self.append_seal(context)?;
        self.append_command(context, command)
    }

    /// Raises the logical time to the present. Returns `None` if the replica accepts no command.
    pub fn append_seal(&mut self, context: &mut ShardContext) -> Option<()> {
        let (state, unix_ms) = (&self.leader_state.as_ref()?.state, context.clock.estimate_unix_ms(context.now));
        let seal = context.encoder.encode_seal(unix_ms.max(state.get_logical_time()));
        self.append_command(context, seal).map(drop)
    }

    /// Like [`Self::append_command`], also while a restore has locked the group.
    #[inline]
    pub(in crate::group) fn append_command_unchecked(
        &mut self,
        context: &mut ShardContext,
        command: Bytes,
    ) -> Option<LogIndex> {
        let index = self
            .step_replica_with_holder(context, None, |replica, step_context| {
                replica.append_command(step_context, command.clone())
            })
            .ok()?;
        self.leader_state.as_mut()?.apply_command(index, &command);
        self.track_outbox(context);
        self.credit_catch_up(context, command.len());
        if self.is_solo() {
            context.witness.get_waits_mut().record_logged_bytes(command.len());
        }
        Some(index)
    }
}
