//! `twinlog credits`.

use std::ffi::OsString;

use anyhow::{Context, ensure};
use serde_json::json;
use twinlog_client::Record;
use twinlog_client::limits::REJECTED_CREDIT_PREFIX;

use super::hold::print_holds;
use super::repair::{self, RepairOptions};
use super::transfer::print_reply;
use super::transfer_format::{convert_row_to_json, describe_row};
use super::{CommonArguments, convert_to_bytes, print_group_lines};
use crate::arguments::UsageError;

/// List pending and rejected credits, refund a rejected one, or repair the channels after a loss
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Print the debited credits that are not known to have an outcome on two copies
    Pending {
        /// The group of the debits [default: every group]
        #[arg(long, value_name = "G")]
        group: Option<u32>,
        #[command(flatten)]
        common: CommonArguments,
    },
    /// Print the credits that their accounts have rejected, and that are not refunded
    Rejected {
        /// The group of those accounts [default: every group]
        #[arg(long, value_name = "G")]
        group: Option<u32>,
        #[command(flatten)]
        common: CommonArguments,
    },
    /// Pay a rejected credit to an account
    Refund {
        /// The ID of the rejected credit, such as rejected/7/1042
        id: String,
        /// Its group, from the first column of `twinlog credits rejected`
        #[arg(long, value_name = "G")]
        group: u32,
        /// The account to pay [default: the credit's payer, in its group]. Unless it is that or the credit's own, its key
        /// selects its group; `twinlog hold capture` has --to-group
        #[arg(long, value_name = "KEY")]
        to: Option<OsString>,
        #[command(flatten)]
        common: CommonArguments,
    },
    /// Find the channels whose ends disagree after a forced recovery, and correct them. Safe to repeat, also under load
    ///
    /// It reverses each credit whose debit is lost, replays each lost credit, and prints them all.
    /// `twinlog cluster recover` does this by itself once all groups are available.
    Repair {
        #[command(flatten)]
        options: RepairOptions,
        #[command(flatten)]
        common: CommonArguments,
    },
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    match arguments.command {
        Command::Pending { group, common } => print_group_lines(&common, group, async |client, group| {
            let records = client.list_pending_credits(group).await?.records;
            Ok(records.iter().map(|record| format_pending_credit(group, record, common.output.json)).collect())
        }),
        Command::Rejected { group, common } => print_holds(&common, group, REJECTED_CREDIT_PREFIX.into()),
        Command::Refund { id, group, to, common } => {
            let message =
                format!("the ID {id:?} does not start with {REJECTED_CREDIT_PREFIX:?}: use `twinlog hold` for a hold");
            ensure!(id.starts_with(REJECTED_CREDIT_PREFIX), UsageError::new(message));
            common.run_with_client(async |client| {
                let hold = client.get_hold(group, id.clone()).await?;
                let hold = hold.with_context(|| {
                    format!("group {group} has no rejected credit {id:?}, or it is already refunded")
                })?;
                let to = to.as_ref().map(convert_to_bytes).or_else(|| hold.get_payer().cloned());
                let to = to.context("the credit is itself a refund, or names no payer that the caller may read: set --to")?;
                let reply = client.refund_rejected_credit(group, &hold, to.clone()).await?;
                ensure!(
                    !reply.deduplicated || client.get_hold(group, id.clone()).await?.is_none(),
                    "nothing was paid, because an earlier request has used the idempotency key {id:?}: pay the credit with \
                     `twinlog hold capture` and another key"
                );
                let credits = vec![hold.create_refund(group, to)];
                print_reply(&client, credits, &reply, common.output.json).await
            })
        }
        Command::Repair { options, common } => {
            common.run_with_client(async |client| repair::run(&client, options, common.output.json).await)
        }
    }
}

fn format_pending_credit(group: u32, record: &Record, is_json: bool) -> String {
    if is_json {
        json!({ "group": group, "timestamp": record.timestamp, "system": convert_row_to_json(record.get_system_row()) })
            .to_string()
    } else {
        format!("{group}\t{}", describe_row(record.get_system_row()))
    }
}
