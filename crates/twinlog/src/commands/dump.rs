//! `twinlog dump`.

use std::num::NonZeroUsize;
use std::{io::Write, ops::ControlFlow, path::PathBuf, sync::Arc};

use anyhow::{Context, ensure};
use base64::{Engine, prelude::BASE64_STANDARD};
use serde_json::json;
use twinlog_consensus::{Entry, EntryPayload, GroupId, LogIndex};
use twinlog_proto::v1::{Header, Record};
use twinlog_state_machine::{Command, iterate_records};
use twinlog_storage::{OfflineReader, RealFileSystem, compute_checksum};

use super::data::payment_format::convert_account_to_json;
use super::data::transfer_format::{convert_debit_to_json, convert_row_to_json};
use crate::arguments::OutputArguments;
use crate::output::{convert_stdout_error, open_buffered_stdout};

/// Print the log entries of a stopped node's replica, so that two copies can be compared
#[derive(clap::Args)]
pub struct Arguments {
    /// The data directory of the node, which must not be running
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// The group
    #[arg(long)]
    group: u32,
    /// The first index to print. Trimmed entries hold only the latest records of keys, and may differ between copies
    /// [default: the first entry that is not trimmed, or with --records the first that is stored]
    #[arg(long, value_name = "INDEX")]
    from_index: Option<u64>,
    /// Print the replica that a forced recovery has retired, or a tail. Of several, NUMBER selects one, from 1 for the oldest replica
    #[arg(long, value_name = "NUMBER")]
    archived: Option<Option<NonZeroUsize>>,
    /// Include the records, with keys and values in base64
    #[arg(long, requires = "json")]
    records: bool,
    #[command(flatten)]
    output: OutputArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let (group_id, directory) = (GroupId(arguments.group), arguments.data_dir.display());
    let reader = OfflineReader::open(Arc::new(RealFileSystem::open_offline(&arguments.data_dir)?))
        .with_context(|| format!("cannot read {directory}"))?;
    let mut stdout = open_buffered_stdout();
    let mut result = Ok(());
    let print_entry = |entry: &Entry| {
        result = write_entry(&mut stdout, entry, &arguments);
        if result.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    };
    let from_index = arguments.from_index.map(LogIndex);
    if let Some(number) = arguments.archived {
        let replica_index = select_archive(number, reader.count_quarantined_replicas(group_id))?;
        reader
            .visit_quarantined_entries(group_id, replica_index, from_index.unwrap_or_default(), print_entry)
            .with_context(|| format!("cannot read an archived replica in {directory}"))?;
    } else {
        let log = reader.get_log(group_id).with_context(|| match reader.count_quarantined_replicas(group_id) {
            0 => format!("cannot read a replica in {directory}"),
            count => {
                format!("{directory} has {count} archived replicas or tails of the group, which --archived prints")
            }
        })?;
        // The latest records of keys can be in trimmed entries.
        let default_index = if arguments.records { LogIndex(0) } else { log.get_first_index() };
        reader.visit_entries(group_id, from_index.unwrap_or(default_index), print_entry)?;
    }
    result?;
    stdout.flush().map_err(convert_stdout_error)?;
    ensure!(
        arguments.archived.is_some() || !reader.has_lost_writes(group_id),
        "the replica of group {group_id} has lost writes to corruption or a rollback, so its log may be incomplete"
    );
    Ok(())
}

/// Returns the index of the archived replica that `number` selects among `archive_count`.
fn select_archive(number: Option<NonZeroUsize>, archive_count: usize) -> anyhow::Result<usize> {
    ensure!(
        number.map_or(archive_count <= 1, |number| number.get() <= archive_count),
        "the group has {archive_count} archived replicas or tails on this node; select each with --archived NUMBER, from 1 for the oldest"
    );
    Ok(number.map_or(0, |number| number.get() - 1))
}

fn write_entry(output: &mut impl Write, entry: &Entry, arguments: &Arguments) -> anyhow::Result<()> {
    let (checksum, command) = match &entry.payload {
        EntryPayload::Command(bytes) => (compute_checksum(bytes), Some(Command::verify(bytes)?)),
        EntryPayload::EpochStart(start) => (compute_checksum(&serde_json::to_vec(start)?), None),
    };
    let (kind, records) = match command {
        None => ("epoch_start", None),
        Some(Command::Append { records, .. }) => ("append", Some(records)),
        Some(Command::Refusal { .. }) => ("refusal", None),
        Some(Command::Renewal { .. }) => ("renew_idempotency_key", None),
        Some(Command::ForgetProducers(_)) => ("forget_producers", None),
        Some(Command::Trim { .. }) => ("trim", None),
        Some(Command::SetCursor { .. }) => ("set_cursor", None),
        Some(Command::ExpireProducers(_)) => ("expire_producers", None),
        Some(Command::TimeMark(_)) => ("time_mark", None),
        Some(Command::ExpireIdempotencyKeys { .. }) => ("expire_idempotency_keys", None),
        Some(Command::RecoveryMark(_)) => ("recovery_mark", None),
        Some(Command::GenerationFence { .. }) => ("generation_fence", None),
        Some(Command::AcceptLoss { .. }) => ("accept_loss", None),
        Some(Command::RestorePhase(_)) => ("restore_phase", None),
        Some(Command::RestoreBase { .. }) => ("restore_base", None),
        Some(Command::Seal { .. }) => ("seal", None),
        Some(Command::SetLedgers(_)) => ("set_ledgers", None),
    };
    let (index, term, subterm, checksum) =
        (entry.index.0, entry.epoch.term.0, entry.epoch.subterm.0, format!("{checksum:08x}"));
    let offsets = records.map(|records| records.get_offsets());
    if !arguments.output.json {
        let offsets = offsets.map_or(String::new(), |offsets| format!(" offsets={offsets:?}"));
        return writeln!(
            output,
            "index={index} term={term} subterm={subterm} checksum={checksum} kind={kind}{offsets}"
        )
        .map_err(convert_stdout_error);
    }
    let mut object = json!({ "index": index, "term": term, "subterm": subterm, "checksum": checksum, "kind": kind });
    if let Some(key) = command.and_then(|command| command.get_header()?.get_idempotency_key()) {
        object["idempotency_key_base64"] = BASE64_STANDARD.encode(key).into();
    }
    if let Some(offsets) = offsets {
        object["first_offset"] = offsets.start.into();
        object["end_offset"] = offsets.end.into();
    }
    if let Some(records) = records.filter(|_| arguments.records) {
        let records = iterate_records(entry, records.get_offsets().start);
        object["records"] = records.map(|record| describe_record(record.into())).collect();
    }
    writeln!(output, "{object}").map_err(convert_stdout_error)
}

fn describe_record(record: Record) -> serde_json::Value {
    let system_row = record.system.is_some().then(|| convert_row_to_json(record.get_system_row()));
    // A new field of `Record` does not compile until it is listed here.
    let Record {
        offset,
        key,
        value,
        tombstone,
        timestamp,
        headers,
        writer,
        last_in_append,
        expires,
        delta,
        previous_offset,
        logical_time,
        source_group,
        sequence,
        account,
        debit,
        // Only a read derives it.
        payment: _,
        system: _,
        redacted: _,
    } = record;
    let describe_header =
        |header: &Header| json!({ "key": header.key, "value_base64": BASE64_STANDARD.encode(&header.value) });
    json!({
        "offset": offset,
        "key_base64": BASE64_STANDARD.encode(key),
        "value_base64": BASE64_STANDARD.encode(value),
        "tombstone": tombstone,
        "timestamp": timestamp,
        "headers": Vec::from_iter(headers.iter().map(describe_header)),
        "writer": writer,
        "delta": delta,
        "expires": expires,
        "last_in_append": last_in_append,
        "previous_offset": previous_offset,
        "logical_time": logical_time,
        "source_group": source_group,
        "sequence": source_group.map(|_| sequence),
        "system": system_row,
        "account": account.as_deref().map(convert_account_to_json),
        "debit": debit.as_deref().map(convert_debit_to_json),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_of_several_archives_must_be_named() {
        let selections = [(0, 1), (0, 2), (1, 2), (2, 2), (3, 2)];
        let indexes = selections.map(|(number, count)| select_archive(NonZeroUsize::new(number), count).ok());
        assert_eq!(indexes, [Some(0), None, Some(0), Some(1), None]);
    }

    #[test]
    fn record_has_its_payee_its_hold_and_the_origin_of_its_credit() {
        use twinlog_proto::v1::{Credit, Hold, OutboxCredit, SystemRecord, system_record::Row};
        let describe_row =
            |row| describe_record(Record { system: Some(SystemRecord { row: Some(row) }.into()), ..Record::default() });
        let outbox = OutboxCredit { credit: Some(Credit::new("shop", 7).with_group(1)), ..Default::default() };
        assert_eq!(describe_row(Row::Outbox(outbox))["system"]["outbox"]["key"], "shop");
        assert_eq!(
            describe_row(Row::Hold(Hold { id: "order".into(), ..Hold::default() }))["system"]["hold"]["id"],
            "order"
        );
        let credit = describe_record(Record { source_group: Some(3), sequence: 9, ..Record::default() });
        assert_eq!([&credit["source_group"], &credit["sequence"]], [3, 9]);
    }
}
