//! Sends the commands of one series to its group.
//!
//! The commands follow from the files and `until_ms` alone. So the number of those that the group has logged says where
//! an interrupted restore continues.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use twinlog_client::Client;
use twinlog_proto::limits::MAX_RESTORE_COMMANDS;
use twinlog_proto::{format::FormatVersion, v1::RestoreRequest, v1::RestoreStep};
use twinlog_state_machine::{Command, CommandEncoder, CommandHeader};

use super::{RestoreTotals, send_request};
use crate::manifest::GroupManifest;

/// Keeps one iteration of a node's event loop short.
const REQUEST_BYTES: usize = 128 << 10;

pub(super) struct GroupLoader {
    /// Has the fields that all requests share.
    template: RestoreRequest,
    series: GroupManifest,
    until_ms: u64,
    /// The part of `series` that has been passed.
    position: GroupManifest,
    has_reached_until: bool,
    passed_command_count: u64,
    logged_command_count: u64,
    sent_bytes: u64,
}

impl GroupLoader {
    pub fn new(
        template: RestoreRequest,
        series: GroupManifest,
        until_ms: Option<u64>,
        logged_command_count: u64,
    ) -> Self {
        Self {
            template: RestoreRequest { start_offset: series.start_offset, ..template },
            series,
            until_ms: until_ms.unwrap_or(u64::MAX),
            position: GroupManifest { start_offset: series.start_offset, ..GroupManifest::default() },
            has_reached_until: false,
            passed_command_count: 0,
            logged_command_count,
            sent_bytes: 0,
        }
    }

    /// Returns whether no later file matters.
    pub fn is_loaded(&self) -> bool {
        let get_end = |manifest: &GroupManifest| (manifest.request_count, manifest.end_offset);
        self.has_reached_until || get_end(&self.position) == get_end(&self.series)
    }

    pub fn add_to_totals(&self, totals: &mut RestoreTotals) {
        totals.record_count += self.position.record_count;
        totals.sent_bytes += self.sent_bytes;
    }

    /// Sends the group's part of one file, which ends at `manifest`.
    pub async fn load_part(&mut self, client: &Client, manifest: GroupManifest, archived: Vec<Bytes>) -> Result<()> {
        if manifest.series != self.series.series || self.has_reached_until {
            return Ok(());
        }
        let group = self.template.group;
        let commands = self.prepare_commands(&manifest, archived).with_context(|| format!("group {group}"))?;
        let logged_count = self.logged_command_count.saturating_sub(self.passed_command_count);
        self.passed_command_count += commands.len() as u64;
        let mut unsent = commands.into_iter().skip(logged_count as usize).peekable();
        while unsent.peek().is_some() {
            let mut request = self.create_request(RestoreStep::Append, self.logged_command_count);
            let mut byte_count = 0;
            while request.commands.len() < MAX_RESTORE_COMMANDS
                && let Some(command) =
                    unsent.next_if(|next| byte_count == 0 || byte_count + next.len() <= REQUEST_BYTES)
            {
                byte_count += command.len();
                request.commands.push(command);
            }
            self.logged_command_count += request.commands.len() as u64;
            self.sent_bytes += byte_count as u64;
            send_request(client, request).await?;
        }
        Ok(())
    }

    /// Cuts `archived` at `until_ms`. A log has no unused offset, so appends without records take the trimmed ones.
    fn prepare_commands(&mut self, manifest: &GroupManifest, archived: Vec<Bytes>) -> Result<Vec<Bytes>> {
        let (mut commands, mut encoder) = (Vec::with_capacity(archived.len()), CommandEncoder::default());
        let mut encode_gap = |header, offsets| encoder.encode_sparse_append(header, offsets, std::iter::empty());
        // The timestamp of a command of version 1 does not bound later ones.
        let mut gap_header = CommandHeader::new(FormatVersion::V1, self.position.last_timestamp_ms);
        for bytes in archived {
            let (command, end_offset) = (Command::parse(&bytes)?, self.position.end_offset);
            gap_header.timestamp_ms = command.get_header().map_or(0, |header| header.timestamp_ms);
            let held_offset = self.position.get_held_offset();
            self.has_reached_until = gap_header.timestamp_ms > self.until_ms
                && held_offset >= self.series.consistent_offset
                && get_first_offset(&command).is_none_or(|offset| offset == held_offset);
            let next_offset = if self.has_reached_until { Some(held_offset) } else { get_first_offset(&command) };
            if let Some(next_offset) = next_offset.filter(|offset| *offset > end_offset) {
                commands.push(encode_gap(gap_header, end_offset..next_offset));
            }
            if self.has_reached_until {
                return Ok(commands);
            }
            self.position.add_request(&command)?;
            commands.push(bytes);
        }
        let (actual_offset, expected_offset) = (self.position.get_held_offset(), manifest.get_held_offset());
        ensure!(actual_offset == expected_offset, "a file ends at offset {actual_offset}, expected {expected_offset}");
        if manifest.end_offset > self.position.end_offset {
            commands.push(encode_gap(gap_header, self.position.end_offset..manifest.end_offset));
            self.position.end_offset = manifest.end_offset;
        }
        Ok(commands)
    }

    /// Returns the request that opens the group to other calls.
    pub fn create_finish_request(&self) -> RestoreRequest {
        self.create_request(RestoreStep::Finish, 0)
    }

    fn create_request(&self, step: RestoreStep, command_count: u64) -> RestoreRequest {
        RestoreRequest { step: step.into(), command_count, ..self.template.clone() }
    }
}

fn get_first_offset(command: &Command<'_>) -> Option<u64> {
    match command {
        Command::Append { records, .. } => Some(records.get_offsets().start),
        _ => None,
    }
}
