//! `twinlog credits repair`, which also ends `twinlog cluster recover`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, ensure};
use futures::{StreamExt, TryStreamExt, future, stream};
use serde_json::{Value, json};
use twinlog_client::{Client, Credit, Debit};
use twinlog_cluster::{
    ChannelRepair, RepairMode, RepairPlan, RepairScope, execute_repair, is_repair_conflict, plan_repair,
};
use twinlog_proto::limits::REMAINDER_CURSOR_NAME;
use twinlog_proto::v1::ListCursorsRequest;

use super::transfer_format::{add_debit, convert_credit_to_json, describe_credit, describe_debit};
use crate::output::{escape_text, print_json, print_line};

const RETRY_DELAY: Duration = Duration::from_millis(200);
/// How long conflicts are retried. It includes the time in which every node learns of a new generation.
const CONFLICT_TIMEOUT: Duration = Duration::from_secs(60);
const CONCURRENT_LOOKUP_COUNT: usize = 256;

/// The action and the sequence of each correction in all plans so far, by source and destination.
type Report = BTreeMap<(u32, u32), BTreeSet<(&'static str, u64)>>;

#[derive(clap::Args, Clone, Copy, Default)]
pub struct RepairOptions {
    /// Print the plan, and change nothing. Fails if a channel needs a repair
    #[arg(long)]
    dry_run: bool,
    /// Compare every channel, not only those of the groups with an unchecked forced recovery, and the stopped ones
    #[arg(long)]
    all: bool,
    /// Also resume the channels of which a trim or corruption has removed records. The trial balance can then stay wrong,
    /// so their destinations count as unchecked until `twinlog cursor delete credits-remainder`
    #[arg(long)]
    accept_incomplete: bool,
}

pub async fn run(client: &Client, options: RepairOptions, is_json: bool) -> anyhow::Result<()> {
    let mut channels = Vec::new();
    let result = repair_channels(client, options, is_json.then_some(&mut channels)).await;
    if is_json {
        print_json(&json!({ "dry_run": options.dry_run, "channels": channels }))?;
    }
    result
}

/// Repairs the channels that disagree, and fails unless all agree afterwards. Prints each plan, or else adds its channels
/// to `json_channels`. Those also go to stderr before they are corrected, because a killed process prints no document.
pub async fn repair_channels(
    client: &Client,
    options: RepairOptions,
    mut json_channels: Option<&mut Vec<Value>>,
) -> anyhow::Result<()> {
    let caller = async |_, request| client.execute(request, client.get_config().timeout).await;
    let scope = if options.all { RepairScope::AllGroups } else { RepairScope::UncheckedGroups };
    let mode = if options.dry_run { RepairMode::DryRun } else { RepairMode::Execution };
    let (mut first_conflict_time, mut report, mut compared_channel_count) = (None, Report::new(), 0);
    let plan = loop {
        let mut result = plan_repair(&caller, client.get_metadata().groups.len() as u32, scope, mode).await;
        if let Ok(plan) = &result {
            // A later plan omits the groups that a concurrent repair has checked.
            compared_channel_count = plan.compared_channel_count.max(compared_channel_count);
            // After a conflict, the next plan has the rest of a channel that is reported already.
            let mut new_channels = plan.channels.iter().filter(|channel| add_to_report(&mut report, channel, options));
            match &mut json_channels {
                Some(channels) => {
                    channels.extend(new_channels.map(convert_channel_to_json).inspect(|channel| eprintln!("{channel}")))
                }
                None => new_channels.try_for_each(print_channel)?,
            }
            for (group, prefix) in &plan.lost_declarations {
                let action = if options.dry_run { "a repair declares" } else { "declaring" };
                eprintln!("warning: group {group} has lost the ledger {}; {action} it again", escape_text(prefix));
            }
            if !options.dry_run {
                result = execute_repair(&caller, plan, options.accept_incomplete, |channel, debit| {
                    warn_of_in_doubt_replay(channel, debit.outbox.sequence)
                })
                .await
                .and(result);
            }
        }
        match result {
            Err(error)
                if is_repair_conflict(&error)
                    && first_conflict_time.get_or_insert_with(Instant::now).elapsed() < CONFLICT_TIMEOUT =>
            {
                tokio::time::sleep(RETRY_DELAY).await;
            }
            result => break result.context("cannot finish the repair of the channels, which is safe to repeat")?,
        }
    };
    if json_channels.is_none() {
        print_summary(compared_channel_count, &report, options)?;
    }
    check_agreement(&plan, options)?;
    warn_of_remainders(client).await
}

/// Names the groups that stay unchecked because of an incomplete repair, in this run or an earlier one.
async fn warn_of_remainders(client: &Client) -> anyhow::Result<()> {
    let find_remainder = async |group| {
        let request = ListCursorsRequest { group, name: REMAINDER_CURSOR_NAME.into(), ..Default::default() };
        client.list_cursors(request).await.map(|reply| (!reply.cursors.is_empty()).then_some(group))
    };
    let lookups = stream::iter(0..client.get_metadata().groups.len() as u32).map(find_remainder);
    let groups: Vec<u32> = lookups.buffered(CONCURRENT_LOOKUP_COUNT).try_filter_map(future::ok).try_collect().await?;
    if !groups.is_empty() {
        eprintln!(
            "warning: the groups {groups:?} stay unchecked after an incomplete repair. Correct the trial balance, and then \
             run `twinlog cursor delete {REMAINDER_CURSOR_NAME}`"
        );
    }
    Ok(())
}

fn warn_of_in_doubt_replay(channel: &ChannelRepair, sequence: u64) {
    eprintln!(
        "warning: the replay of sequence {sequence} from group {} has become a hold in group {}, because an earlier repair \
         has declared it in doubt",
        channel.source_group, channel.destination_group
    );
}

fn check_agreement(plan: &RepairPlan, options: RepairOptions) -> anyhow::Result<()> {
    let groups = &plan.unavailable_groups;
    ensure!(
        groups.is_empty(),
        "the channels of {} unavailable groups, such as {}, were not compared",
        groups.len(),
        groups[0]
    );
    let incomplete_count = plan.channels.iter().filter(|channel| !channel.is_complete).count();
    ensure!(
        incomplete_count == 0 || options.accept_incomplete,
        "{incomplete_count} incomplete channels were left unchanged; `twinlog credits repair --accept-incomplete` resumes them"
    );
    ensure!(
        !options.dry_run || (plan.channels.is_empty() && plan.lost_declarations.is_empty()),
        "dry run: nothing was changed; to repair, remove --dry-run"
    );
    Ok(())
}

/// Returns whether `channel`, or one of its corrections, is new in `report`.
fn add_to_report(report: &mut Report, channel: &ChannelRepair, options: RepairOptions) -> bool {
    let id = (channel.source_group, channel.destination_group);
    let previous_count = report.get(&id).map(BTreeSet::len);
    let corrections = iterate_corrections(channel).filter(|_| channel.is_complete || options.accept_incomplete);
    report.entry(id).or_default().extend(corrections.map(|(action, sequence, ..)| (action, sequence)));
    previous_count != Some(report[&id].len())
}

fn print_summary(compared_channel_count: u64, report: &Report, options: RepairOptions) -> anyhow::Result<()> {
    let count_actions = |expected| report.values().flatten().filter(|(action, _)| *action == expected).count();
    print_line(format_args!(
        "{} of {} compared channels disagreed: {} credits {verb} reversed, and {} {verb} replayed",
        report.len(),
        compared_channel_count,
        count_actions("reverse"),
        count_actions("replay"),
        verb = if options.dry_run { "would be" } else { "were" },
    ))
}

/// Iterates over the action, the sequence, the timestamp, the credit and the debit of each correction.
fn iterate_corrections(
    channel: &ChannelRepair,
) -> impl Iterator<Item = (&'static str, u64, u64, &Credit, Option<&Debit>)> {
    let reversals = channel.reversals.iter().filter_map(|outcome| {
        Some((
            "reverse",
            outcome.reversal.sequence,
            outcome.timestamp_ms,
            outcome.reversal.credit.as_ref()?,
            outcome.reversal.debit.as_deref(),
        ))
    });
    let replays = channel.replays.iter();
    reversals.chain(replays.filter_map(|debit| {
        Some((
            "replay",
            debit.outbox.sequence,
            debit.timestamp_ms,
            debit.outbox.credit.as_ref()?,
            debit.outbox.debit.as_deref(),
        ))
    }))
}

fn print_channel(channel: &ChannelRepair) -> anyhow::Result<()> {
    print_line(format_args!("channel from group {} to group {}", channel.source_group, channel.destination_group))?;
    for (action, sequence, timestamp_ms, credit, debit) in iterate_corrections(channel) {
        let time = humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(timestamp_ms));
        let headers = credit
            .headers
            .iter()
            .map(|header| format!(", {}={}", escape_text(header.key.as_bytes()), escape_text(&header.value)));
        let details = describe_debit(debit) + &headers.collect::<Vec<_>>().concat();
        print_line(format_args!("  {action:<8} {}: sequence {sequence}, {time}{details}", describe_credit(credit)))?;
    }
    if !channel.is_complete {
        print_line("  warning  incomplete: a trim or corruption has removed records, so further credits may differ")?;
    }
    if channel.is_in_doubt {
        print_line("  warning  its pending credits may have been applied, so they become holds that are in doubt")?;
    }
    Ok(())
}

fn convert_channel_to_json(channel: &ChannelRepair) -> Value {
    let convert_correction = |(action, sequence, timestamp_ms, credit, debit)| {
        let credit = add_debit(convert_credit_to_json(credit, sequence), debit);
        json!({ "action": action, "timestamp": timestamp_ms, "credit": credit })
    };
    json!({
        "source_group": channel.source_group,
        "destination_group": channel.destination_group,
        "complete": channel.is_complete,
        "in_doubt": channel.is_in_doubt,
        "corrections": iterate_corrections(channel).map(convert_correction).collect::<Vec<_>>(),
    })
}
