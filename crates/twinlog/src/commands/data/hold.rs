//! `twinlog hold`.

use std::ffi::OsString;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use twinlog_client::{AppendRequest, Client, Hold, NewHold};

use super::transfer::{CallArguments, CreditArguments, GroupArguments, PayerArguments, parse_amount};
use super::transfer_format::{convert_hold_to_json, describe_hold};
use super::{CommonArguments, convert_to_bytes, print_group_lines};
use crate::output::{escape_text, print_line};

/// Reserve money with a timeout, and then capture or release it
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Move an amount from an account into a new hold
    Create {
        /// The ID of the hold, 1 to 128 bytes
        id: OsString,
        /// The amount to reserve
        #[arg(long, value_name = "N", allow_negative_numbers = true, value_parser = parse_amount)]
        amount: u64,
        /// The time after which the amount returns to the account, such as 7d
        #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
        expires_in: Duration,
        #[command(flatten)]
        payer: PayerArguments,
        #[command(flatten)]
        call: CallArguments,
    },
    /// Replace a hold by one with another amount. An increase comes from its account
    Adjust {
        #[command(flatten)]
        hold: HoldArguments,
        /// The new total to reserve
        #[arg(long, value_name = "N", allow_negative_numbers = true, value_parser = parse_amount)]
        amount: u64,
        /// The time from now after which that returns to the account
        #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
        expires_in: Duration,
        #[command(flatten)]
        call: CallArguments,
    },
    /// Close a hold, pay accounts from it, and return the rest to its payer
    Capture {
        #[command(flatten)]
        hold: HoldArguments,
        #[command(flatten)]
        credits: CreditArguments,
        /// Take what exceeds the hold from its account, as for a tip
        #[arg(long)]
        top_up: bool,
        /// Keep this much of the rest reserved, under the same ID
        #[arg(long, value_name = "N", requires = "expires_in", allow_negative_numbers = true, value_parser = parse_amount)]
        keep: Option<u64>,
        /// With --keep, the time after which that amount returns to the account
        #[arg(long, value_name = "DURATION", requires = "keep", value_parser = humantime::parse_duration)]
        expires_in: Option<Duration>,
        #[command(flatten)]
        call: CallArguments,
    },
    /// Close a hold, and return its amount to its payer
    Void {
        #[command(flatten)]
        hold: HoldArguments,
        #[command(flatten)]
        call: CallArguments,
    },
    /// Print a hold, or fail if it is not open
    Get {
        #[command(flatten)]
        hold: HoldArguments,
        #[command(flatten)]
        common: CommonArguments,
    },
    /// Print the open holds, including rejected credits
    List {
        /// The group [default: every group]
        #[arg(long, value_name = "G")]
        group: Option<u32>,
        /// Print only the holds whose ID starts with these bytes
        #[arg(long, value_name = "P")]
        prefix: Option<OsString>,
        #[command(flatten)]
        common: CommonArguments,
    },
}

#[derive(clap::Args)]
struct HoldArguments {
    /// The ID of the hold
    id: OsString,
    #[command(flatten)]
    payer: GroupArguments,
}

impl HoldArguments {
    fn create_void(&self, client: &Client) -> anyhow::Result<AppendRequest> {
        Ok(AppendRequest::new_void(self.payer.resolve_group(client)?, convert_to_bytes(&self.id)))
    }
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    match arguments.command {
        Command::Create { id, amount, expires_in, payer, call } => call.execute_request(|_| {
            Ok(payer.create_request().with_hold(NewHold::new(convert_to_bytes(&id), amount, expires_in)))
        }),
        Command::Adjust { hold, amount, expires_in, call } => call.execute_request(|client| {
            Ok(hold.create_void(client)?.with_top_up().with_hold(NewHold::new(
                convert_to_bytes(&hold.id),
                amount,
                expires_in,
            )))
        }),
        Command::Capture { hold, credits, top_up, keep, expires_in, call } => call.execute_request(|client| {
            let request = credits.add_credits(hold.create_void(client)?)?;
            let request = if top_up { request.with_top_up() } else { request };
            let Some((amount, timeout)) = keep.zip(expires_in) else { return Ok(request) };
            Ok(request.with_hold(NewHold::new(convert_to_bytes(&hold.id), amount, timeout)))
        }),
        Command::Void { hold, call } => call.execute_request(|client| hold.create_void(client)),
        Command::Get { hold, common } => common.run_with_client(async |client| {
            let (group, id) = (hold.payer.resolve_group(&client)?, convert_to_bytes(&hold.id));
            let hold = client.get_hold(group, id.clone()).await?;
            let hold = hold.with_context(|| format!("group {group} has no open hold {}", escape_text(&id)))?;
            print_line(format_hold(group, &hold, common.output.json))
        }),
        Command::List { group, prefix, common } => {
            print_holds(&common, group, prefix.as_ref().map(convert_to_bytes).unwrap_or_default())
        }
    }
}

/// Prints the open holds of `group`, or of every group, whose ID starts with `id_prefix`.
pub(super) fn print_holds(common: &CommonArguments, group: Option<u32>, id_prefix: Bytes) -> anyhow::Result<()> {
    print_group_lines(common, group, async |client, group| {
        let holds = client.list_holds(group, id_prefix.clone()).await?;
        Ok(holds.iter().map(|hold| format_hold(group, hold, common.output.json)).collect())
    })
}

fn format_hold(group: u32, hold: &Hold, is_json: bool) -> String {
    if !is_json {
        return format!("{group}\t{}", describe_hold(hold));
    }
    let mut object = convert_hold_to_json(hold);
    object["group"] = group.into();
    object.to_string()
}
