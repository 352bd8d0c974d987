//! `twinlog account`.

use std::ffi::OsString;

use anyhow::{Context, ensure};
use bytes::Bytes;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use serde_json::json;
use twinlog_client::{AccountChange, AccountState, AppendRequest, Client, ErrorCode, GetRequest, NewRecord};

use super::payment_format::{convert_account_to_json, describe_account};
use super::{CommonArguments, convert_to_bytes, select_groups};
use crate::arguments::UsageError;
use crate::output::{add_bytes_field, escape_text, print_json, print_line};

/// Open an account of a ledger, freeze or close it, or set its minimum
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Create an account with the balance 0, and by default the minimum 0
    Open(ChangeArguments),
    /// Change the state or the minimum of an account
    Set(ChangeArguments),
    /// Print the balance, the sum of the holds, the state and the minimum of an account
    Get(AccountArguments),
}

#[derive(clap::Args)]
struct AccountArguments {
    /// The account
    key: OsString,
    /// Its group [default: the one that the key maps to]
    #[arg(long, value_name = "G")]
    group: Option<u32>,
    /// Select the account with this key in every group, as for fees. `open` then skips those that exist
    #[arg(long, conflicts_with = "group")]
    all_groups: bool,
    #[command(flatten)]
    common: CommonArguments,
}

#[derive(clap::Args)]
struct ChangeArguments {
    #[command(flatten)]
    account: AccountArguments,
    /// no-debits takes only credits. frozen and closed reject those too, and closed needs the balance 0 and no hold
    #[arg(long, value_parser = create_state_parser())]
    state: Option<AccountState>,
    /// The lowest balance that a debit may leave. A negative one is an overdraft facility
    #[arg(long, value_name = "BALANCE", allow_negative_numbers = true)]
    minimum: Option<i64>,
    /// Allow any balance, for an account through which money enters the ledger
    #[arg(long, conflicts_with = "minimum")]
    external: bool,
    /// 2 refuses an acknowledgement with one copy
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=2))]
    min_copies: u32,
}

fn create_state_parser() -> impl TypedValueParser<Value = AccountState> {
    PossibleValuesParser::new(AccountState::ALL.map(AccountState::get_short_name))
        .map(|name| AccountState::from_short_name(&name).unwrap_or_default())
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    match arguments.command {
        Command::Open(arguments) => change_account(&arguments, true),
        Command::Set(arguments) => change_account(&arguments, false),
        Command::Get(account) => account.common.run_with_client(async |client| account.print_accounts(&client).await),
    }
}

fn change_account(arguments: &ChangeArguments, create: bool) -> anyhow::Result<()> {
    let ChangeArguments { ref account, state, minimum, external, min_copies } = *arguments;
    let change =
        AccountChange { create, state: state.map(Into::into), minimum: minimum.or(external.then_some(i64::MIN)) };
    ensure!(change != AccountChange::default(), UsageError::new("set --state, --minimum or --external"));
    let request =
        &AppendRequest { min_copies, ..AppendRequest::new([NewRecord::change_account(account.get_key(), change)]) };
    account.common.run_with_client(async |client| {
        let change_group =
            async |client: Client, group| match client.append(AppendRequest { group, ..request.clone() }).await {
                Err(error) if account.all_groups && error.code() == ErrorCode::AccountExists => Ok(None),
                result => result.map(Some),
            };
        let replies = Vec::from_iter(
            client.change_groups(account.list_groups(&client), change_group).await?.into_iter().flatten(),
        );
        let copies = replies.iter().map(|reply| reply.copies).min();
        if account.common.output.json {
            let object = json!({ "group_count": replies.len(), "copies": copies });
            return print_json(&add_bytes_field(object, "key", &account.get_key()));
        }
        let location = match &replies[..] {
            [reply] => format!("group {}, offset {}", reply.header.unwrap_or_default().group, reply.first_offset),
            _ => format!("{} groups", replies.len()),
        };
        let (action, copies) =
            (if create { "opened" } else { "changed" }, copies.map(|count| format!(", copies {count}")));
        print_line(format_args!(
            "{action} {} in {location}{}",
            escape_text(&account.get_key()),
            copies.unwrap_or_default()
        ))
    })
}

impl AccountArguments {
    fn get_key(&self) -> Bytes {
        convert_to_bytes(&self.key)
    }

    fn list_groups(&self, client: &Client) -> Vec<Option<u32>> {
        if self.all_groups { select_groups(client, None).into_iter().map(Some).collect() } else { vec![self.group] }
    }

    async fn print_accounts(&self, client: &Client) -> anyhow::Result<()> {
        let read_group =
            async |client: Client, group| client.get(GetRequest { group, ..GetRequest::new([self.get_key()]) }).await;
        let mut replies = client.change_groups(self.list_groups(client), read_group).await?;
        replies.sort_unstable_by_key(|reply| reply.header.unwrap_or_default().group);
        for reply in replies {
            let (group, key) = (reply.header.unwrap_or_default().group, self.get_key());
            let record = reply.results.into_iter().find_map(|result| result.record);
            let record = record.with_context(|| format!("group {group} has no account {}", escape_text(&key)))?;
            let balance =
                record.parse_balance().with_context(|| format!("the value of {} is no balance", escape_text(&key)))?;
            let account = record.account.as_deref().copied().unwrap_or_default();
            if self.common.output.json {
                let mut object = add_bytes_field(convert_account_to_json(&account), "key", &key);
                (object["group"], object["balance"]) = (group.into(), balance.into());
                print_json(&object)?;
            } else {
                print_line(format_args!(
                    "{group}\t{}: balance {balance}, {}",
                    escape_text(&key),
                    describe_account(&account)
                ))?;
            }
        }
        Ok(())
    }
}
