//! `twinlog transfer`, and the arguments that it shares with `twinlog hold`.

use std::ffi::OsString;
use std::time::Duration;

use anyhow::{Context, ensure};
use serde_json::json;
use twinlog_client::limits::REJECTED_CREDIT_PREFIX;
use twinlog_client::{AppendReply, AppendRequest, Client, Credit, CreditState, Header, Payer};

use super::append::format_reply_note;
use super::record_format::create_json_reply;
use super::transfer_format::{convert_credit_to_json, describe_credit};
use super::{CommonArguments, convert_to_bytes, parse_header};
use crate::arguments::UsageError;
use crate::output::{print_json, print_line};

/// Move money from one account to up to eight others, in any groups, exactly once
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    payer: PayerArguments,
    #[command(flatten)]
    credits: CreditArguments,
    #[command(flatten)]
    call: CallArguments,
}

#[derive(clap::Args)]
pub struct PayerArguments {
    /// The account to debit
    #[arg(long, value_name = "KEY")]
    from: OsString,
    /// The group of that account [default: the one that its key maps to]
    #[arg(long, value_name = "G")]
    group: Option<u32>,
    /// Refuse a resulting balance below this. If the account has its own minimum, 0 selects that, and no value lowers it
    #[arg(long, value_name = "BALANCE", default_value_t = 0, allow_negative_numbers = true)]
    minimum: i64,
    /// Accept any resulting balance, for an account through which money enters the ledger
    #[arg(long, conflicts_with = "minimum")]
    external: bool,
}

/// Selects the group of a payer.
#[derive(clap::Args)]
pub struct GroupArguments {
    /// The payer, which only selects the group
    #[arg(long, value_name = "KEY", required_unless_present = "group", conflicts_with = "group")]
    from: Option<OsString>,
    /// The payer's group, instead of --from
    #[arg(long, value_name = "G")]
    group: Option<u32>,
}

#[derive(clap::Args)]
pub struct CreditArguments {
    /// An account to credit. Can be repeated, with one --amount for each
    #[arg(long, value_name = "KEY", required = true)]
    to: Vec<OsString>,
    /// The amount for that account, in whole units such as cents
    #[arg(long, value_name = "N", required = true, allow_negative_numbers = true, value_parser = parse_amount)]
    amount: Vec<u64>,
    /// The group of that account. Give none, or one for each --to [default: the one that its key maps to]
    #[arg(long, value_name = "G")]
    to_group: Vec<u32>,
    /// Reject a credit to an absent account, instead of creating it. `twinlog credits rejected` then lists the credit
    #[arg(long)]
    require_existing: bool,
    /// Add a header to each credit. Can be repeated
    #[arg(long = "header", value_name = "NAME=VALUE", value_parser = parse_header)]
    headers: Vec<Header>,
    /// How long to wait for the credits to other groups. One that is still pending follows without a further command
    #[arg(long, value_name = "DURATION", default_value = "1s", value_parser = humantime::parse_duration)]
    wait: Duration,
}

#[derive(clap::Args)]
pub struct CallArguments {
    /// Lets a repeated command return the first result instead of moving money again. 1 to 128 bytes
    #[arg(long, value_name = "KEY")]
    idempotency_key: OsString,
    /// 2 refuses an acknowledgement with one copy
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=2))]
    min_copies: u32,
    #[command(flatten)]
    common: CommonArguments,
}

pub fn parse_amount(text: &str) -> anyhow::Result<u64> {
    let amount = text.parse().ok().filter(|amount| *amount > 0).map(i64::unsigned_abs);
    amount.with_context(|| format!("expected a whole number from 1 to {}", i64::MAX))
}

pub fn run(Arguments { payer, credits, call }: Arguments) -> anyhow::Result<()> {
    call.execute_request(|_| credits.add_credits(payer.create_request()))
}

impl PayerArguments {
    /// Returns a transfer without credits.
    pub fn create_request(&self) -> AppendRequest {
        let key = convert_to_bytes(&self.from);
        let payer = if self.external { Payer::new_external(key) } else { Payer { key, minimum: self.minimum } };
        AppendRequest { group: self.group, ..AppendRequest::new_transfer(payer, []) }
    }
}

impl GroupArguments {
    pub fn resolve_group(&self, client: &Client) -> anyhow::Result<u32> {
        let find_group = || client.get_metadata().find_group(self.from.as_ref()?.as_encoded_bytes());
        self.group.or_else(find_group).context("the metadata has no hash range for the key of --from")
    }
}

impl CreditArguments {
    pub fn add_credits(&self, mut request: AppendRequest) -> anyhow::Result<AppendRequest> {
        let key_count = self.to.len();
        for (flag, count) in [("--amount", self.amount.len()), ("--to-group", self.to_group.len())] {
            let message = format!("there are {key_count} of --to and {count} of {flag}: give one {flag} for each --to");
            ensure!(count == key_count || count == 0, UsageError::new(message));
        }
        let create_credit = |index: usize| Credit {
            group: self.to_group.get(index).copied(),
            key: convert_to_bytes(&self.to[index]),
            amount: self.amount[index],
            require_existing: self.require_existing,
            headers: self.headers.clone(),
        };
        request.transfer.get_or_insert_default().credits = (0..key_count).map(create_credit).collect();
        Ok(AppendRequest { credit_wait_ms: self.wait.as_millis().try_into().unwrap_or(u32::MAX), ..request })
    }
}

impl CallArguments {
    /// Sends a request with a transfer, and prints its reply.
    pub fn execute_request(
        &self,
        create_request: impl FnOnce(&Client) -> anyhow::Result<AppendRequest>,
    ) -> anyhow::Result<()> {
        self.common.run_with_client(async |client| {
            let request = create_request(&client)?.with_idempotency_key(convert_to_bytes(&self.idempotency_key));
            let credits = request.transfer.as_ref().map(|transfer| transfer.credits.clone()).unwrap_or_default();
            let reply = client.append(AppendRequest { min_copies: self.min_copies, ..request }).await?;
            print_reply(&client, credits, &reply, self.common.output.json).await
        })
    }
}

/// Returns the ID of the hold that a rejected `credit` has become, if that is open and the caller may read it.
///
/// The reply does not tell the generation of the debit, with which the ID can end.
async fn find_rejected_hold(client: &Client, source_group: u32, credit: &Credit, sequence: u64) -> Option<String> {
    let id_prefix = format!("{REJECTED_CREDIT_PREFIX}{source_group}/{sequence}");
    let mut holds = client.list_holds(credit.group?, id_prefix.clone()).await.ok()?;
    holds.retain(|hold| {
        (&hold.key, hold.amount) == (&credit.key, credit.amount)
            && hold.id.get(id_prefix.len()).is_none_or(|byte| *byte == b'/')
    });
    let [hold] = &holds[..] else { return None };
    String::from_utf8(hold.id.to_vec()).ok()
}

/// Prints the reply to a transfer of `credits`.
pub async fn print_reply(
    client: &Client,
    mut credits: Vec<Credit>,
    reply: &AppendReply,
    is_json: bool,
) -> anyhow::Result<()> {
    let (header, metadata) = (reply.header.unwrap_or_default(), client.get_metadata());
    let AppendReply { first_offset, copies, deduplicated, payer_balance, .. } = *reply;
    credits.iter_mut().for_each(|credit| credit.group = credit.resolve_group(&metadata));
    let outcomes = credits.iter().zip(reply.credit_states()).zip(reply.credit_sequences.iter().copied());
    let get_state_name = |state: CreditState| state.as_str_name().trim_start_matches("CREDIT_STATE_").to_lowercase();
    let result = if is_json {
        let credits = outcomes.map(|((credit, state), sequence)| {
            let mut object = convert_credit_to_json(credit, sequence);
            object["state"] = get_state_name(state).into();
            object
        });
        let fields = json!({
            "first_offset": first_offset,
            "copies": copies,
            "tail_protected": reply.tail_protected,
            "slow_stages": super::append::convert_slow_stages_to_json(reply),
            "payer_balance": payer_balance,
            "credits": Vec::from_iter(credits),
            "deduplicated": deduplicated,
        });
        print_json(&create_json_reply(&header, fields))
    } else {
        let balance = payer_balance.map(|balance| format!(", payer's balance {balance}")).unwrap_or_default();
        let note = format_reply_note(reply);
        let mut text = format!("group {}, offset {first_offset}, copies {copies}{balance}{note}", header.group);
        for ((credit, state), sequence) in outcomes {
            text += &format!("\n{}: {}", describe_credit(credit), get_state_name(state));
            if state == CreditState::Rejected {
                text += &match find_rejected_hold(client, header.group, credit, sequence).await {
                    Some(id) => format!(", and held there as {id}"),
                    None => "; `twinlog credits rejected` lists it until it is refunded".to_owned(),
                };
            }
        }
        print_line(text)
    };
    result.with_context(|| format!("the transfer is applied at offset {first_offset}"))
}
