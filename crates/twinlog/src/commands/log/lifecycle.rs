//! `twinlog log create` and `twinlog log delete`.

use std::time::Duration;

use anyhow::ensure;
use serde_json::json;
use twinlog_cluster::{LogSummary, NewLog};
use twinlog_proto::v1::{LogRouting, RetentionPolicy};

use super::LogName;
use crate::arguments::OutputArguments;
use crate::commands::cluster::{StoreArguments, retention::RetentionArguments};
use crate::output::{print_json, print_line};

/// Create a log, and wait until it accepts writes
///
/// With TLS, only operators can use it until `twinlog log grant`. After an interruption, run the command again.
#[derive(clap::Args)]
pub struct CreateArguments {
    #[command(flatten)]
    log: LogName,
    /// The number of groups. It cannot change later
    #[arg(long, value_name = "COUNT")]
    groups: u32,
    /// What selects the group of an append or a get. It cannot change later
    #[arg(long, default_value = "key")]
    routing: Routing,
    /// How long the groups may take to elect their leaders
    #[arg(long, value_name = "DURATION", default_value = "2min", value_parser = humantime::parse_duration)]
    timeout: Duration,
    #[command(flatten)]
    retention: RetentionArguments,
    #[command(flatten)]
    store: StoreArguments,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Routing {
    /// The key, or its part in braces, as in {alice}/card
    Key,
    /// The group that each call names
    Group,
}

pub async fn create_log(arguments: CreateArguments, output: OutputArguments) -> anyhow::Result<()> {
    arguments.retention.check_units()?;
    let new_log = NewLog {
        name: arguments.log.name,
        group_count: arguments.groups,
        routing: match arguments.routing {
            Routing::Key => LogRouting::Key,
            Routing::Group => LogRouting::Group,
        },
        retention: arguments.retention.apply_to(RetentionPolicy::default()),
    };
    let log_id = arguments.store.create_editor()?.create_log(&new_log, arguments.timeout).await?;
    let NewLog { name, group_count, .. } = new_log;
    if output.json {
        return print_json(&json!({ "name": name, "log_id": log_id, "group_count": group_count }));
    }
    print_line(format_args!("created log {name} with ID {log_id} and {group_count} groups"))
}

/// Permanently delete a log with all its records
#[derive(clap::Args)]
pub struct DeleteArguments {
    #[command(flatten)]
    log: LogName,
    /// Confirm the deletion
    #[arg(long)]
    yes: bool,
    /// Also delete records that are not archived
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    store: StoreArguments,
}

pub async fn delete_log(arguments: DeleteArguments, output: OutputArguments) -> anyhow::Result<()> {
    let editor = arguments.store.create_editor()?;
    let LogSummary { name, log_id, group_count, record_count, unarchived_record_count, .. } =
        editor.find_deletable_log(&arguments.log.name).await?;
    ensure!(
        arguments.yes,
        "nothing was deleted: log {name} has {group_count} groups with {record_count} retained records, and \
         {unarchived_record_count} records are not archived; to confirm, add --yes"
    );
    editor.delete_log(log_id, arguments.force).await?;
    if output.json {
        return print_json(&json!({ "name": name, "log_id": log_id, "group_count": group_count }));
    }
    print_line(format_args!("deleted log {name} with ID {log_id} and {group_count} groups"))
}
