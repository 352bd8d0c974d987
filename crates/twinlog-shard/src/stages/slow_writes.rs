//! Reports the stages of the writes that miss the latency target, in their replies and in the log.

use std::time::Duration;

use twinlog_consensus::{GroupId, MonotonicTime, NodeId};
use twinlog_proto::v1::{CommitStage, SlowStages};

/// A write that takes longer misses the service's target.
const SLOW_WRITE_DURATION: Duration = Duration::from_millis(10);
const LOG_INTERVAL: Duration = Duration::from_secs(10);

/// An input of the shard that can commit entries. The input that does so ends the slowest of their parallel stages.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) enum CommitInput {
    #[default]
    Other,
    Flush,
    Frame(NodeId),
    WitnessReply,
}

/// The times at which one write has passed its stages.
#[derive(Clone, Copy, Debug)]
pub(crate) struct WriteTimes {
    pub arrived_at: MonotonicTime,
    /// After the wait for a leader, and the key lookups.
    pub logged_at: MonotonicTime,
    pub committed_at: MonotonicTime,
    pub commit_input: CommitInput,
}

impl WriteTimes {
    /// Returns the stages of a write whose reply leaves `now`, if it took longer than [`SLOW_WRITE_DURATION`].
    pub fn find_slow_stages(&self, now: MonotonicTime, leader: NodeId, peer: Option<NodeId>) -> Option<SlowStages> {
        if now.duration_since(self.arrived_at) <= SLOW_WRITE_DURATION {
            return None;
        }
        let (last_stage, node_id) = match self.commit_input {
            CommitInput::Other => (CommitStage::Unspecified, leader),
            CommitInput::Flush => (CommitStage::Flush, leader),
            CommitInput::Frame(sender) if Some(sender) == peer => (CommitStage::Peer, sender),
            CommitInput::Frame(sender) => (CommitStage::Holder, sender),
            CommitInput::WitnessReply => (CommitStage::Witness, leader),
        };
        let measure_us = |start_time, end_time: MonotonicTime| {
            end_time.duration_since(start_time).as_micros().try_into().unwrap_or(u32::MAX)
        };
        Some(SlowStages {
            lookup_us: measure_us(self.arrived_at, self.logged_at),
            commit_us: measure_us(self.logged_at, self.committed_at),
            release_us: measure_us(self.committed_at, now),
            last_stage: last_stage.into(),
            node_id: node_id.0,
        })
    }
}

/// The slow writes since the last log line, and the input that the shard is handling.
#[derive(Default)]
pub(crate) struct SlowWrites {
    current_input: CommitInput,
    write_count: u64,
    slowest: Option<(GroupId, SlowStages)>,
    next_log_at: MonotonicTime,
}

impl SlowWrites {
    pub fn set_current_input(&mut self, input: CommitInput) {
        self.current_input = input;
    }

    pub fn get_current_input(&self) -> CommitInput {
        self.current_input
    }

    pub fn record_write(&mut self, group_id: GroupId, stages: SlowStages) {
        self.write_count += 1;
        if self.slowest.is_none_or(|(_, slowest)| sum_stages_us(&slowest) < sum_stages_us(&stages)) {
            self.slowest = Some((group_id, stages));
        }
    }

    pub(super) fn log_if_due(&mut self, now: MonotonicTime) {
        let Some((group_id, stages)) = self.slowest.take_if(|_| now >= self.next_log_at) else { return };
        self.next_log_at = now + LOG_INTERVAL;
        let count = std::mem::take(&mut self.write_count);
        tracing::info!(
            count,
            group = group_id.0,
            total_us = sum_stages_us(&stages),
            lookup_us = stages.lookup_us,
            commit_us = stages.commit_us,
            release_us = stages.release_us,
            last_stage = stages.last_stage().get_short_name(),
            last_stage_node_id = stages.node_id,
            "writes took over {SLOW_WRITE_DURATION:?}; these are the stages of the slowest"
        );
    }
}

fn sum_stages_us(stages: &SlowStages) -> u64 {
    [stages.lookup_us, stages.commit_us, stages.release_us].map(u64::from).iter().sum()
}
