//! `twinlog append`.

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Read};
use std::os::fd::{AsFd, AsRawFd};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use bytes::Bytes;
use serde_json::json;
use twinlog_client::limits::MAX_VALUE_BYTES;
use twinlog_client::{AppendReply, AppendRequest, Client, Condition, Error, ErrorCode, Header, NewRecord};
use xxhash_rust::xxh3::xxh3_64;

use super::import::{Destination, InputOptions, InputReader, Resumption};
use super::record_format::create_json_reply;
use super::{CommonArguments, convert_to_bytes, import, parse_header};
use crate::arguments::UsageError;
use crate::output::{print_json, print_line};

/// Append a record, and wait until it is durable
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("content").required(true))]
pub struct Arguments {
    /// The value
    #[arg(group = "content", allow_negative_numbers = true)]
    value: Option<OsString>,
    /// The group [default: the one that the key maps to]
    #[arg(long, value_name = "G", required_unless_present_any = ["key", "records_file"])]
    group: Option<u32>,
    /// The key [default: none]
    #[arg(long, value_name = "K")]
    key: Option<OsString>,
    /// Read the exact bytes of the value from a file, or from standard input for `-`
    #[arg(long, group = "content", value_name = "FILE")]
    value_file: Option<PathBuf>,
    /// Delete the key
    #[arg(long, group = "content", requires = "key")]
    tombstone: bool,
    /// Add this to the key's balance
    #[arg(long, group = "content", requires = "key", value_name = "DELTA", allow_negative_numbers = true)]
    add: Option<i64>,
    /// With --add, refuse a resulting balance below this
    #[arg(long, value_name = "BALANCE", allow_negative_numbers = true)]
    minimum: Option<i64>,
    /// Append the records of a JSON Lines file as written by `export`, or of standard input for `-`. After an
    /// interruption, the same command continues a file where it stopped. Without --group, each line goes to its `group`,
    /// or else to that of its key
    #[arg(long, group = "content", value_name = "FILE")]
    #[arg(conflicts_with_all = ["key", "if_version", "if_absent", "if_next_offset", "producer_id"])]
    #[arg(conflicts_with_all = ["idempotency_key", "expires", "headers"])]
    records_file: Option<PathBuf>,
    /// With --records-file, continue an interrupted run, or fail if there is none. A pipe continues only with this
    #[arg(long, conflicts_with = "restart", requires = "group")]
    resume: bool,
    /// With --records-file, append every line, although an interrupted run has appended some
    #[arg(long)]
    restart: bool,
    /// With --records-file, also append the lines whose `group` differs from --group, or whose `group_count` differs
    /// from this cluster's
    #[arg(long, requires = "group")]
    allow_other_groups: bool,
    /// With --records-file, the `group_count` of the lines that lack one, as in exports before release 0.5.0
    #[arg(long, value_name = "N", conflicts_with = "allow_other_groups")]
    source_group_count: Option<u64>,
    /// With --records-file, ignore `last_in_append`, and so accept an input that has only a part of an append
    #[arg(long)]
    allow_partial_appends: bool,
    /// Refuse unless the key's latest record has this offset
    #[arg(long, requires = "key", value_name = "OFFSET", conflicts_with = "if_absent")]
    if_version: Option<u64>,
    /// Refuse if the key exists
    #[arg(long, requires = "key")]
    if_absent: bool,
    /// Refuse unless the record gets this offset
    #[arg(long, value_name = "OFFSET")]
    if_next_offset: Option<u64>,
    /// The generation in which the offset of a condition was read, or in which --sequence was first sent [default: 1
    /// with either]
    #[arg(long, value_name = "N")]
    generation: Option<u64>,
    /// 2 refuses an acknowledgement with one copy
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=2))]
    min_copies: u32,
    /// Lets a repeated command return the first result instead of appending again. 1 to 128 bytes, such as a payment ID
    #[arg(long, value_name = "KEY", conflicts_with_all = ["producer_id", "sequence"])]
    idempotency_key: Option<OsString>,
    /// The key becomes absent when this record is trimmed
    #[arg(long, conflicts_with = "tombstone")]
    expires: bool,
    /// Add a header to the record. Can be repeated
    #[arg(long = "header", value_name = "NAME=VALUE", value_parser = parse_header)]
    headers: Vec<Header>,
    /// With --sequence, an alternative to --idempotency-key
    #[arg(long, value_name = "ID", requires = "sequence")]
    producer_id: Option<String>,
    /// Counts from 1 for each producer ID and group
    #[arg(long, value_name = "N", requires = "producer_id")]
    sequence: Option<u64>,
    #[command(flatten)]
    common: CommonArguments,
}

impl Arguments {
    /// Returns the request without its records.
    fn create_empty_request(&self, key: &Bytes) -> AppendRequest {
        let conditions = [
            self.if_version.map(|version| Condition::require_version(key.clone(), version)),
            self.if_absent.then(|| Condition::require_absent(key.clone())),
            self.if_next_offset.map(Condition::require_next_offset),
        ];
        AppendRequest {
            group: self.group,
            conditions: conditions.into_iter().flatten().collect(),
            idempotency_key: self.idempotency_key.as_ref().map(convert_to_bytes).unwrap_or_default(),
            producer_id: self.producer_id.clone().unwrap_or_default(),
            sequence: self.sequence.unwrap_or(0),
            min_copies: self.min_copies,
            generation: self.generation.unwrap_or(0),
            ..AppendRequest::default()
        }
    }

    fn select_resumption(&self, is_regular_file: bool) -> Resumption {
        if self.resume {
            Resumption::Required
        } else if self.restart {
            Resumption::Discarded
        } else if is_regular_file {
            Resumption::Automatic
        } else {
            Resumption::Offered
        }
    }

    fn create_record(&self, key: Bytes) -> anyhow::Result<NewRecord> {
        let record = match (&self.value, &self.value_file, self.add) {
            (Some(value), _, _) => NewRecord::put(key, convert_to_bytes(value)),
            (_, Some(path), _) => NewRecord::put(key, read_value(path)?),
            (_, _, Some(delta)) => NewRecord::add_to_balance(key, delta, self.minimum),
            (None, None, None) => NewRecord::delete(key),
        };
        Ok(NewRecord { expires: self.expires, headers: self.headers.clone(), ..record })
    }
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    ensure!(arguments.minimum.is_none() || arguments.add.is_some(), UsageError::new("--minimum requires --add"));
    // An unset shell variable must not turn the command into one that appends again.
    ensure!(
        arguments.idempotency_key.as_ref().is_none_or(|key| !key.is_empty()),
        UsageError::new("--idempotency-key is empty")
    );
    ensure!(arguments.producer_id.as_ref().is_none_or(|id| !id.is_empty()), UsageError::new("--producer-id is empty"));
    let key = arguments.key.as_ref().map(convert_to_bytes).unwrap_or_default();
    let mut request = arguments.create_empty_request(&key);
    let is_json = arguments.common.output.json;
    if let Some(path) = &arguments.records_file {
        let input = open_input(path)?;
        let is_regular_file = input.metadata()?.is_file();
        if arguments.group.is_none() {
            ensure!(is_regular_file, UsageError::new("without --group, --records-file must be a regular file"));
            ensure!(arguments.generation.is_none(), UsageError::new("--generation requires --group"));
        }
        if is_regular_file && arguments.group.is_some() {
            import::check_open_amounts(&input)?;
        }
        let resumption = arguments.select_resumption(is_regular_file);
        // This also resolves a redirected standard input. A deleted file has no path.
        let canonical_path = std::fs::canonicalize(format!("/proc/self/fd/{}", input.as_raw_fd())).ok();
        let path_hash =
            canonical_path.filter(|_| is_regular_file).map(|path| xxh3_64(path.as_os_str().as_encoded_bytes()));
        return arguments.common.run_with_client(async |client| {
            let Arguments { source_group_count, allow_partial_appends, .. } = arguments;
            let create_reader = |group, input: File| {
                let destination = Destination { group, metadata: client.get_metadata(), source_group_count };
                let destination = Some(destination).filter(|_| !arguments.allow_other_groups);
                let scan_ends = is_regular_file.then(|| import::list_scan_ends(&input)).transpose()?;
                let options =
                    InputOptions { is_regular_file, scan_ends, path_hash, destination, allow_partial_appends };
                Ok(InputReader::new(input, options))
            };
            let Some(group) = arguments.group else {
                let inputs =
                    import::divide_input(input, client.get_metadata(), source_group_count, allow_partial_appends)?;
                return import::append_to_groups(&client, inputs, create_reader, request, resumption, is_json).await;
            };
            import::append_records(client.clone(), create_reader(group, input)?, request, resumption, is_json).await
        });
    }
    ensure!(!arguments.resume && !arguments.restart, UsageError::new("--resume and --restart require --records-file"));
    ensure!(
        !arguments.allow_other_groups && !arguments.allow_partial_appends,
        UsageError::new("--allow-other-groups and --allow-partial-appends require --records-file")
    );
    ensure!(arguments.source_group_count.is_none(), UsageError::new("--source-group-count requires --records-file"));
    request.records.push(arguments.create_record(key)?);
    arguments.common.run_with_client(async |client| {
        let reply = append_within_result_limit(&client, request).await?;
        print_reply(&reply, is_json).with_context(|| format!("the record is appended at offset {}", reply.first_offset))
    })
}

/// Confirms old sequences of `--producer-id` only as far as the group requires, because their results end with that.
async fn append_within_result_limit(client: &Client, mut request: AppendRequest) -> Result<AppendReply, Error> {
    loop {
        match client.append(request.clone()).await {
            Err(error) if error.code() == ErrorCode::TooManyUnconfirmed && error.is_not_applied() => {
                request.confirmed_sequence = find_next_confirmation(&request, &error).ok_or(error)?;
            }
            result => return result,
        }
    }
}

/// Returns a higher `confirmed_sequence` for `request`.
fn find_next_confirmation(request: &AppendRequest, error: &Error) -> Option<u64> {
    let sequence = error.median_unconfirmed_sequence;
    (sequence > request.confirmed_sequence).then_some(sequence)
}

pub(super) fn open_input(path: &Path) -> anyhow::Result<File> {
    if path == Path::new("-") {
        return Ok(io::stdin().as_fd().try_clone_to_owned().context("cannot open standard input")?.into());
    }
    File::open(path).with_context(|| format!("cannot open {}", path.display()))
}

/// Reads at most one byte more than the limit, so that an endless input is refused at once.
fn read_value(path: &Path) -> anyhow::Result<Vec<u8>> {
    let mut value = Vec::new();
    let mut input = open_input(path)?.take(MAX_VALUE_BYTES as u64 + 1);
    input.read_to_end(&mut value).with_context(|| format!("cannot read {}", path.display()))?;
    if value.len() > MAX_VALUE_BYTES {
        let file_size = path.metadata().ok().map(|metadata| metadata.len()).filter(|&size| size >= value.len() as u64);
        let size = file_size.map_or_else(|| format!("at least {}", value.len()), |size| size.to_string());
        anyhow::bail!("not applied: the value size in bytes is {size}, which exceeds the limit of {MAX_VALUE_BYTES}");
    }
    Ok(value)
}

/// Returns the end of the line that reports `reply`.
pub(super) fn format_reply_note(reply: &AppendReply) -> String {
    let protection = if reply.tail_protected { ", protected by a tail" } else { "" };
    format!("{protection}{}", if reply.deduplicated { " (the result of an earlier attempt)" } else { "" })
}

pub(super) fn convert_slow_stages_to_json(reply: &AppendReply) -> Option<serde_json::Value> {
    reply.slow_stages.as_ref().map(|stages| {
        json!({
            "lookup_us": stages.lookup_us,
            "commit_us": stages.commit_us,
            "release_us": stages.release_us,
            "last_stage": stages.last_stage().get_short_name().to_lowercase(),
            "node_id": stages.node_id,
        })
    })
}

fn print_reply(reply: &AppendReply, is_json: bool) -> anyhow::Result<()> {
    let header = reply.header.unwrap_or_default();
    let AppendReply { first_offset, copies, deduplicated, .. } = *reply;
    if is_json {
        let fields = json!({
            "first_offset": first_offset,
            "copies": copies,
            "tail_protected": reply.tail_protected,
            "slow_stages": convert_slow_stages_to_json(reply),
            "balances": reply.balances,
            "deduplicated": deduplicated,
        });
        return print_json(&create_json_reply(&header, fields));
    }
    let balance = reply.balances.first().map(|balance| format!(", balance {balance}")).unwrap_or_default();
    let note = format_reply_note(reply);
    print_line(format_args!("group {}, offset {first_offset}, copies {copies}{balance}{note}", header.group))
}
