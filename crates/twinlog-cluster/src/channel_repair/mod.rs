//! Finds the channels whose ends disagree after a loss of entries with two copies, and corrects their destinations.
//!
//! The source's log decides: the destination reverses each credit whose debit is lost, and replays each credit that it has
//! lost. A plan depends only on the two logs, and each correction is conditional on the channel's `received` record. So any
//! number of repairs may run, fail or repeat. `docs/internals/transfers.md` has the rules.

mod comparison;
mod declarations;
mod difference;
mod log_windows;
mod reader;

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use twinlog_proto::limits::{MAX_CORRECTION_CREDITS, REMAINDER_CURSOR_NAME};
use twinlog_proto::v1::{self as api, ErrorCode, call::Request, call_reply::Result as CallResult};

pub use self::difference::ChannelRepair;
use self::reader::{CONCURRENT_CALL_COUNT, Debit, GroupReader, RowKind};

/// Sends a request to the leader of a group, with retries.
pub trait GroupCaller: AsyncFn(u32, Request) -> CallResult {}

impl<F: AsyncFn(u32, Request) -> CallResult> GroupCaller for F {}

/// The source and the destination.
type ChannelId = (u32, u32);

/// Which channels to compare, besides the stopped ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RepairScope {
    /// Those of the groups that have not been checked since their last forced recovery.
    UncheckedGroups,
    AllGroups,
}

/// What a plan is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RepairMode {
    DryRun,
    /// Each group first logs a generation fence, so that no late message of an ended generation invalidates the plan.
    Execution,
}

/// What a repair has to change.
#[derive(Debug, Default)]
pub struct RepairPlan {
    pub compared_channel_count: u64,
    /// In ascending order of source and destination.
    pub channels: Vec<ChannelRepair>,
    /// Each group that has lost the declaration of a ledger, with its prefix.
    pub lost_declarations: Vec<(u32, bytes::Bytes)>,
    /// Their channels are not compared.
    pub unavailable_groups: Vec<u32>,
    /// Each with its generation.
    unchecked_groups: Vec<(u32, u64)>,
    /// No compared row is later.
    logical_time: u64,
    /// Before format version 6, a node of release 0.5 may get a correction, and refuses the fields of that version.
    allows_version_6_fields: bool,
}

impl RepairPlan {
    /// Returns the fields that a correction and a check of `group` have in common.
    fn create_request(&self, group: u32, generation: u64) -> api::ReconcileRequest {
        let has_read_debit_copies = self.allows_version_6_fields;
        api::ReconcileRequest { group, generation, has_read_debit_copies, ..Default::default() }
    }
}

/// Returns whether a new plan can succeed after `error`, because a channel, a log or a node has changed meanwhile.
pub fn is_repair_conflict(error: &api::Error) -> bool {
    matches!(error.code(), ErrorCode::ConditionFailed | ErrorCode::GenerationMismatch)
}

/// Compares the channels of `scope`, and changes no record.
pub async fn plan_repair(
    caller: &impl GroupCaller,
    group_count: u32,
    scope: RepairScope,
    mode: RepairMode,
) -> Result<RepairPlan, api::Error> {
    let reader = GroupReader::new(caller, group_count).await?;
    if mode == RepairMode::Execution {
        log_generation_fences(caller, &reader).await?;
    }
    let comparison = comparison::compare_channels(&reader, scope).await?;
    let windows = log_windows::read_windows(&reader, comparison.suspects).await?;
    let groups = reader.get_groups();
    let create_repair = |(id, window): (ChannelId, _)| {
        ChannelRepair::from_window(id, [id.0, id.1].map(|group| groups[&group].generation), window)
    };
    let channels: Vec<_> = windows.into_iter().filter_map(create_repair).collect();
    let checks = stream::iter(&channels).map(|channel| check_channel_unchanged(&reader, channel));
    checks.buffer_unordered(CONCURRENT_CALL_COUNT).try_collect::<()>().await?;
    let unchecked_groups = groups.iter().filter(|(_, view)| view.is_unchecked());
    Ok(RepairPlan {
        compared_channel_count: comparison.channel_count,
        channels,
        lost_declarations: declarations::list_lost_declarations(groups),
        unavailable_groups: (0..group_count).filter(|group| !groups.contains_key(group)).collect(),
        unchecked_groups: unchecked_groups.map(|(group, view)| (*group, view.generation)).collect(),
        logical_time: comparison.logical_time,
        allows_version_6_fields: groups.values().any(|view| view.min_generation_sum.is_some()),
    })
}

/// Logs the current generations in each group that lacks them. A later leader then cannot act on older metadata (X11).
async fn log_generation_fences(
    caller: &impl GroupCaller,
    reader: &GroupReader<'_, impl GroupCaller>,
) -> Result<(), api::Error> {
    let min_generation_sum = reader.compute_required_generation_sum();
    let views = reader.get_groups().iter();
    let views = views.filter(|(_, view)| view.min_generation_sum.is_some_and(|sum| sum < min_generation_sum));
    let requests: Vec<_> = views
        .map(|(&group, view)| api::ReconcileRequest {
            group,
            generation: view.generation,
            min_generation_sum,
            ..Default::default()
        })
        .collect();
    send_reconcile_requests(caller, requests).await
}

async fn send_reconcile_requests(
    caller: &impl GroupCaller,
    requests: Vec<api::ReconcileRequest>,
) -> Result<(), api::Error> {
    let send_request = async |request: api::ReconcileRequest| {
        api::ReconcileReply::try_from(caller(request.group, request.into()).await).map(drop)
    };
    stream::iter(requests).map(send_request).buffer_unordered(CONCURRENT_CALL_COUNT).try_collect().await
}

/// Fails if the destination has logged a credit or a correction since the comparison. The two logs were then read at
/// different positions of the channel, and their difference shows no loss.
async fn check_channel_unchanged(
    reader: &GroupReader<'_, impl GroupCaller>,
    channel: &ChannelRepair,
) -> Result<(), api::Error> {
    let (source, destination, expected) = (channel.source_group, channel.destination_group, channel.received_offset);
    let offset = reader.read_rows(destination, RowKind::Received, &[source]).await?[0].offset;
    if offset != expected {
        let message = format!(
            "the channel from group {source} to group {destination} has received_offset {offset:?}, expected {expected:?}"
        );
        return Err(api::Error::not_applied(ErrorCode::ConditionFailed, message));
    }
    Ok(())
}

/// Repeats the lost declarations, and corrects the channels of `plan`, the incomplete ones only with `accepts_incomplete`. Then marks each recovered group
/// whose channels all agree as checked. Passes each replay that has become an in-doubt hold to `report_in_doubt`.
pub async fn execute_repair(
    caller: &impl GroupCaller,
    plan: &RepairPlan,
    accepts_incomplete: bool,
    report_in_doubt: impl Fn(&ChannelRepair, &Debit),
) -> Result<(), api::Error> {
    declarations::repeat_declarations(caller, &plan.lost_declarations).await?;
    let (channels, skipped_channels): (Vec<_>, Vec<_>) =
        plan.channels.iter().partition(|channel| channel.is_complete || accepts_incomplete);
    let corrections = stream::iter(channels).map(|channel| correct_channel(caller, plan, channel, &report_in_doubt));
    // The failure of one channel, such as a conflict with another repair, does not end the others.
    let results: Vec<_> = corrections.buffer_unordered(CONCURRENT_CALL_COUNT).collect().await;
    let logical_times = results.into_iter().collect::<Result<Vec<_>, _>>()?;
    if !plan.unavailable_groups.is_empty() {
        return Ok(());
    }
    let checked_logical_time = logical_times.into_iter().fold(plan.logical_time, u64::max);
    let skipped_groups: BTreeSet<_> =
        skipped_channels.iter().flat_map(|channel| [channel.source_group, channel.destination_group]).collect();
    let create_request =
        |&(group, generation)| api::ReconcileRequest { checked_logical_time, ..plan.create_request(group, generation) };
    let groups = plan.unchecked_groups.iter().filter(|(group, _)| !skipped_groups.contains(group));
    send_reconcile_requests(caller, groups.map(create_request).collect()).await
}

/// Logs the reversals of `channel` and then its replays, and returns the logical time of the last entry.
async fn correct_channel(
    caller: &impl GroupCaller,
    plan: &RepairPlan,
    channel: &ChannelRepair,
    report_in_doubt: impl Fn(&ChannelRepair, &Debit),
) -> Result<u64, api::Error> {
    let (group, generation) = (channel.destination_group, channel.generation);
    if !channel.is_complete {
        // After the correction the ends agree, and nothing else shows that the trial balance can be wrong.
        let name = REMAINDER_CURSOR_NAME.into();
        let request = api::CommitCursorRequest { group, name, generation, ..Default::default() };
        api::CommitCursorReply::try_from(caller(group, request.into()).await)?;
    }
    let (mut reversals, mut replays) = (channel.reversals.iter(), channel.replays.iter());
    let mut received_offset = channel.received_offset;
    loop {
        let mut correction = api::ChannelCorrection {
            received_offset,
            reversals: reversals
                .by_ref()
                .take(MAX_CORRECTION_CREDITS)
                .map(|outcome| outcome.reversal.clone())
                .collect(),
            logical_time: channel.logical_time,
            source_generation: channel.source_generation,
            in_doubt: channel.is_in_doubt,
            ..Default::default()
        };
        let debits: Vec<_> = replays.by_ref().take(MAX_CORRECTION_CREDITS - correction.reversals.len()).collect();
        correction.replays = debits.iter().map(|debit| debit.outbox.clone()).collect();
        if plan.allows_version_6_fields {
            correction.replay_logical_times = debits.iter().map(|debit| debit.logical_time).collect();
        }
        let is_last = reversals.len() + replays.len() == 0;
        correction.position = Some(if is_last { channel.position } else { channel.interim_position });
        let request =
            api::ReconcileRequest { correction: Some(correction.into()), ..plan.create_request(group, generation) };
        let reply = api::ReconcileReply::try_from(caller(group, request.into()).await)?;
        debits.iter().take(reply.in_doubt_count as usize).for_each(|debit| report_in_doubt(channel, debit));
        if is_last {
            return Ok(reply.logical_time);
        }
        received_offset = reply.end_offset.checked_sub(1);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use futures::FutureExt;

    use super::*;

    /// Answers for two groups, of which group 1 has lost the only credit of group 0.
    fn answer_request(group: u32, request: &Request, min_generation_sum: Option<u64>) -> CallResult {
        let header = Some(api::ReplyHeader { generation: u64::from(group) + 1, ..Default::default() });
        let credit = Some(api::Credit::new("bob", 30).with_group(1));
        let create_record = |row| api::Record {
            logical_time: 7,
            system: Some(api::SystemRecord { row: Some(row) }.into()),
            ..Default::default()
        };
        match request {
            Request::ListCredits(_) => CallResult::ListCredits(Box::new(api::ListCreditsReply {
                header,
                end_offset: u64::from(group == 0),
                settlements: Vec::from_iter((group == 0).then_some(api::Settlement {
                    position: Some(api::ChannelPosition { group: 1, sequence: 0, generation: 1, term: 1 }),
                    first_sequence: 0,
                })),
                recovery: (group == 1).then(|| api::RecoveryMark { generation: 2, ..Default::default() }),
                generation_sum: 2,
                min_generation_sum,
                has_transfers: true,
                ..Default::default()
            })),
            Request::Get(get) => {
                let results = vec![Default::default(); get.source_groups.len() + get.destination_groups.len()];
                CallResult::Get(api::GetReply { header, results, ..Default::default() })
            }
            Request::Read(_) => {
                let outbox = api::OutboxCredit { sequence: 0, generation: 1, term: 1, credit, debit: None };
                let records = vec![create_record(api::system_record::Row::Outbox(outbox))];
                CallResult::Read(api::ReadReply { header, records, ..Default::default() })
            }
            _ => CallResult::Reconcile(api::ReconcileReply::default()),
        }
    }

    #[test]
    fn repair_sets_no_field_of_format_version_6_before_it() {
        for (min_generation_sum, expected_times, expected_fence_count) in [(None, vec![], 0), (Some(0), vec![7], 2)] {
            let requests = RefCell::new(Vec::new());
            let caller = async |group, request: Request| {
                if let Request::Reconcile(reconcile) = &request {
                    requests.borrow_mut().push(reconcile.clone());
                }
                answer_request(group, &request, min_generation_sum)
            };
            let planning = plan_repair(&caller, 2, RepairScope::UncheckedGroups, RepairMode::Execution);
            let plan = planning.now_or_never().unwrap().unwrap();
            execute_repair(&caller, &plan, true, |_, _| {}).now_or_never().unwrap().unwrap();
            let requests = requests.take();
            let correction = requests.iter().find_map(|request| request.correction.as_ref()).unwrap();
            assert_eq!((correction.replays.len(), &correction.replay_logical_times), (1, &expected_times));
            assert_eq!(requests.iter().filter(|request| request.min_generation_sum > 0).count(), expected_fence_count);
            for request in requests.iter().filter(|request| request.min_generation_sum == 0) {
                assert_eq!(request.has_read_debit_copies, min_generation_sum.is_some());
            }
        }
    }
}
