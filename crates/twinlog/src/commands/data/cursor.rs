//! `twinlog cursor`.

use anyhow::{Context, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::json;
use twinlog_client::{
    Client, CommitCursorRequest, DeleteCursorRequest, Error, ErrorCode, ListCursorsReply, ListCursorsRequest,
};
use twinlog_cluster::{CursorLag, CursorLags};

use super::{CommonArguments, select_groups};
use crate::arguments::UsageError;
use crate::output::{print_json, print_line, print_table};

const MAX_CONCURRENT_CALLS: usize = 512;

/// List, set and delete named cursors: the positions of consumers, which the cluster stores
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Print the lag of every cursor, or the offsets of one
    List {
        /// Print this cursor's offset in each group
        name: Option<String>,
        #[command(flatten)]
        groups: GroupArguments,
    },
    /// Create a cursor, or move it forward or backward. Stop its consumer first
    Set {
        #[command(flatten)]
        cursor: CursorArguments,
        /// The next offset to consume. An offset needs --group. `stored` keeps the offset, and accepts a forced recovery. It creates a cursor that a recovered group lacks
        #[arg(long, value_name = "start|end|stored|OFFSET", value_parser = parse_position)]
        to: Position,
    },
    /// Delete a cursor
    Delete(CursorArguments),
}

#[derive(clap::Args)]
struct GroupArguments {
    /// The group [default: all groups]
    #[arg(long, value_name = "G")]
    group: Option<u32>,
    #[command(flatten)]
    common: CommonArguments,
}

#[derive(clap::Args)]
struct CursorArguments {
    /// The name of the cursor
    name: String,
    /// The cursor is a holding one: retention and trims keep the records that it has not passed
    #[arg(long)]
    holding: bool,
    #[command(flatten)]
    groups: GroupArguments,
}

#[derive(Clone, Copy)]
enum Position {
    Start,
    End,
    Stored,
    Offset(u64),
}

fn parse_position(text: &str) -> Result<Position, String> {
    match text {
        "start" => Ok(Position::Start),
        "stored" => Ok(Position::Stored),
        "end" => Ok(Position::End),
        _ => text.parse().map(Position::Offset).map_err(|_| "expected start, end, stored or an offset".to_owned()),
    }
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    match &arguments.command {
        Command::List { name: None, groups } => {
            groups.common.run_with_client(async |client| print_lags(&client, groups).await)
        }
        Command::List { name: Some(name), groups } => {
            groups.common.run_with_client(async |client| print_offsets(&client, groups, name).await)
        }
        Command::Set { cursor, to } => {
            cursor.groups.common.run_with_client(async |client| set_cursor(&client, cursor, *to).await)
        }
        Command::Delete(cursor) => {
            cursor.groups.common.run_with_client(async |client| delete_cursor(&client, cursor).await)
        }
    }
}

impl GroupArguments {
    /// Returns the result of `call` for each selected group, in the order of the groups.
    async fn call_groups<T>(
        &self,
        client: &Client,
        call: impl AsyncFn(u32) -> Result<T, Error>,
    ) -> anyhow::Result<Vec<T>> {
        let call = &call;
        let calls = stream::iter(select_groups(client, self.group))
            .map(async |group| call(group).await.map_err(explain_error).with_context(|| format!("group {group}")));
        calls.buffered(MAX_CONCURRENT_CALLS).try_collect().await
    }

    /// Calls `change` for each selected group, and returns for how many it has returned true.
    async fn change_groups(
        &self,
        client: &Client,
        change: impl AsyncFn(Client, u32) -> Result<bool, Error>,
    ) -> anyhow::Result<usize> {
        let change = &change;
        let change_group = |client, group| async move {
            let result = change(client, group).await;
            result.map_err(|error| Error { message: format!("group {group}: {}", error.message), ..error })
        };
        let results = client.change_groups(Vec::from_iter(select_groups(client, self.group)), change_group).await;
        Ok(results.map_err(explain_error)?.into_iter().filter(|is_changed| *is_changed).count())
    }
}

fn explain_error(error: Error) -> anyhow::Error {
    match error.code() {
        // Only the leader knows the kind of a cursor, and only its errors have a header.
        ErrorCode::InvalidArgument if error.header.is_some() => {
            anyhow::anyhow!("{error}\npass --holding to change it: retention then drops the records that it has held")
        }
        _ => error.into(),
    }
}

async fn list_cursors(client: &Client, group: u32, name: &str) -> Result<ListCursorsReply, Error> {
    client.list_cursors(ListCursorsRequest { group, name: name.to_owned(), ..Default::default() }).await
}

async fn print_lags(client: &Client, groups: &GroupArguments) -> anyhow::Result<()> {
    let mut lags = CursorLags::default();
    for reply in groups.call_groups(client, async |group| list_cursors(client, group, "").await).await? {
        lags.add_group(&reply.cursors, reply.start_offset, reply.end_offset);
    }
    let lags = lags.into_sorted_list();
    if groups.common.output.json {
        print_json(&json!({ "cursors": lags }))
    } else if lags.is_empty() {
        print_line("no cursors")
    } else {
        print_cursor_table(&lags, usize::MAX)
    }
}

/// Prints one row for each of `cursors`, and nothing if there is none.
pub fn print_cursor_table(cursors: &[CursorLag], row_limit: usize) -> anyhow::Result<()> {
    let rows =
        cursors.iter().map(|CursorLag { name, is_holding, group_count, trimmed_group_count, lag_records, lag_ms }| {
            let kind = if *is_holding { "holding" } else { "plain" };
            let row = format!("{name:<24} {kind:<7} {group_count:>6} {lag_records:>12} {:>12}", lag_ms / 1000);
            match trimmed_group_count {
                0 => row,
                _ => format!("{row}  a trim has passed it in {trimmed_group_count} groups"),
            }
        });
    print_table("CURSOR                   KIND    GROUPS  LAG RECORDS  LAG SECONDS", rows, row_limit)
}

/// The state of a cursor in one group.
#[derive(serde::Serialize)]
struct GroupRow {
    group: u32,
    offset: u64,
    generation: u64,
    is_holding: bool,
    start_offset: u64,
    end_offset: u64,
    lag_ms: u64,
}

async fn print_offsets(client: &Client, groups: &GroupArguments, name: &str) -> anyhow::Result<()> {
    let mut rows = Vec::new();
    for reply in groups.call_groups(client, async |group| list_cursors(client, group, name).await).await? {
        rows.extend(reply.cursors.iter().find(|cursor| cursor.name == name).map(|cursor| GroupRow {
            group: reply.header.unwrap_or_default().group,
            offset: cursor.offset,
            generation: cursor.generation,
            is_holding: cursor.holding,
            start_offset: reply.start_offset,
            end_offset: reply.end_offset,
            lag_ms: cursor.lag_ms,
        }));
    }
    ensure!(!rows.is_empty(), "the cursor {name} does not exist");
    if groups.common.output.json {
        return print_json(&json!({ "name": name, "groups": rows }));
    }
    print_line("GROUP        OFFSET        START          END  GENERATION  LAG SECONDS")?;
    for GroupRow { group, offset, generation, start_offset, end_offset, lag_ms, .. } in rows {
        let offsets = format!("{offset:>12} {start_offset:>12} {end_offset:>12}");
        print_line(format_args!("{group:<6} {offsets} {generation:>11} {:>12}", lag_ms / 1000))?;
    }
    Ok(())
}

async fn set_cursor(client: &Client, cursor: &CursorArguments, position: Position) -> anyhow::Result<()> {
    let CursorArguments { name, holding, groups } = cursor;
    ensure!(
        groups.group.is_some() || !matches!(position, Position::Offset(_)),
        UsageError::new("--to with an offset needs --group")
    );
    let commit = async |client: Client, group| {
        let state = list_cursors(&client, group, name).await?;
        let generation = state.header.unwrap_or_default().generation;
        let offset = match position {
            Position::Start => state.start_offset,
            Position::End => state.end_offset,
            Position::Stored => match state.cursors.first() {
                Some(cursor) => cursor.offset,
                None if generation > 1 => state.start_offset,
                None => return Ok(false),
            },
            Position::Offset(offset) => offset,
        };
        let request = CommitCursorRequest { group, name: name.clone(), offset, generation, ..Default::default() };
        let rewind = !matches!(position, Position::Stored);
        client.commit_cursor(CommitCursorRequest { holding: *holding, rewind, ..request }).await.map(|_| true)
    };
    print_change(cursor, "set", groups.change_groups(client, commit).await?)
}

async fn delete_cursor(client: &Client, cursor: &CursorArguments) -> anyhow::Result<()> {
    let request = DeleteCursorRequest { name: cursor.name.clone(), holding: cursor.holding, ..Default::default() };
    let delete = async |client: Client, group| {
        Ok(client.delete_cursor(DeleteCursorRequest { group, ..request.clone() }).await?.deleted)
    };
    print_change(cursor, "deleted", cursor.groups.change_groups(client, delete).await?)
}

fn print_change(cursor: &CursorArguments, action: &str, group_count: usize) -> anyhow::Result<()> {
    if cursor.groups.common.output.json {
        print_json(&json!({ "name": cursor.name, "group_count": group_count }))
    } else {
        print_line(format_args!("{action} the cursor {} in {group_count} groups", cursor.name))
    }
}
