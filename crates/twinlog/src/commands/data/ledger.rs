//! `twinlog ledger`.

use std::ffi::OsString;

use anyhow::{Context, ensure};
use serde_json::json;
use twinlog_client::{Ledger, LedgerChange};

use super::{CommonArguments, convert_to_bytes};
use crate::output::{add_bytes_field, escape_text, print_json, print_line};

/// Declare a key prefix as a ledger, whose balances only transfers within it can change
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Declare a ledger in every group. Its existing keys become open accounts. Safe to repeat, also under load
    Add(ChangeArguments),
    /// Make the accounts of a ledger ordinary keys again, which any write can change
    Remove {
        #[command(flatten)]
        ledger: ChangeArguments,
        /// Only in this group, to correct one of its accounts. `ledger add` restores the rules
        #[arg(long, value_name = "G")]
        group: Option<u32>,
    },
    /// Print the ledgers. Fails if one is not declared in every group
    List(CommonArguments),
}

#[derive(clap::Args)]
struct ChangeArguments {
    /// The start of the keys of its accounts, such as eur/
    prefix: OsString,
    #[command(flatten)]
    common: CommonArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    match arguments.command {
        Command::Add(arguments) => change_ledger(&arguments, true),
        Command::Remove { ledger, group: None } => change_ledger(&ledger, false),
        Command::Remove { ledger: ChangeArguments { prefix, common }, group: Some(group) } => {
            common.run_with_client(async |client| {
                let prefix = convert_to_bytes(&prefix);
                client.change_group_ledgers(group, LedgerChange::Remove(prefix.clone())).await?;
                print_ledgers(&[Ledger { prefix, missing_groups: vec![group] }], common.output.json)
            })
        }
        Command::List(common) => common.run_with_client(async |client| {
            let ledgers = client.list_ledgers().await?;
            print_ledgers(&ledgers, common.output.json)?;
            ensure!(
                ledgers.iter().all(|ledger| ledger.missing_groups.is_empty()),
                "some groups do not enforce a ledger: repeat its `twinlog ledger add` or `twinlog ledger remove`"
            );
            Ok(())
        }),
    }
}

fn change_ledger(ChangeArguments { prefix, common }: &ChangeArguments, is_declared: bool) -> anyhow::Result<()> {
    let prefix = convert_to_bytes(prefix);
    common.run_with_client(async |client| {
        let result = match is_declared {
            true => client.declare_ledger(prefix.clone()).await,
            false => client.remove_ledger(prefix.clone()).await,
        };
        match result {
            Err(error) if !error.is_not_applied() => {
                Err(error).context("the change may apply to some groups only: repeat this command")?
            }
            result => result?,
        }
        let group_count = client.get_metadata().groups.len();
        if common.output.json {
            let object = json!({ "declared": is_declared, "group_count": group_count });
            return print_json(&add_bytes_field(object, "prefix", &prefix));
        }
        let state = if is_declared { "is a ledger in all" } else { "is a ledger in none of the" };
        print_line(format_args!("{} {state} {group_count} groups", escape_text(&prefix)))
    })
}

fn print_ledgers(ledgers: &[Ledger], is_json: bool) -> anyhow::Result<()> {
    for Ledger { prefix, missing_groups } in ledgers {
        match missing_groups[..] {
            _ if is_json => print_json(&add_bytes_field(json!({ "missing_groups": missing_groups }), "prefix", prefix)),
            [] => print_line(escape_text(prefix)),
            [group] => print_line(format_args!("{}\tmissing in group {group}", escape_text(prefix))),
            [group, ..] => print_line(format_args!(
                "{}\tmissing in {} groups, such as {group}",
                escape_text(prefix),
                missing_groups.len()
            )),
        }?;
    }
    Ok(())
}
