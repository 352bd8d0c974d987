//! The settings of a shard.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Timeouts and limits. Only `trust_restart_marker` and `tail_takeover` affect safety.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ShardConfig {
    /// The period of heartbeats on an idle link, and the resolution of call timeouts.
    #[serde(with = "humantime_serde")]
    pub heartbeat_interval: Duration,
    /// A leader with waiting clients fences its peer after this much silence.
    #[serde(with = "humantime_serde")]
    pub fence_timeout: Duration,
    /// A follower with waiting clients campaigns after this much silence. Idle groups wait this much longer than
    /// busy ones, so that the side that clients can reach wins.
    #[serde(with = "humantime_serde")]
    pub campaign_timeout: Duration,
    /// Whether one rack takes over all groups in a cut. Otherwise each leader fences its peer, which needs a third of the
    /// register calls, but leaves leaders that cannot reach each other (journal/protocol/failover-to-one-rack.md). A busy node without
    /// transfers keeps its leaders anyway (journal/protocol/takeover-preparation.md).
    #[serde(skip_serializing_if = "Clone::clone")]
    pub fail_over_to_one_rack: bool,
    /// The rack that takes over if clients reach both. The default is the one whose name sorts first.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub preferred_rack: Option<String>,
    /// Whether commits bypass a node that most of its peers find slow. The group then waits if its leader and the holder of its
    /// tail fail together, which a pair would survive (journal/protocol/bypass-epochs.md).
    #[serde(skip_serializing_if = "Clone::clone")]
    pub bypass_slow_nodes: bool,
    /// A peer whose flush takes this long counts as silent for `fence_timeout`.
    #[serde(with = "humantime_serde")]
    pub disk_stall_timeout: Duration,
    /// Silence is counted only from this long after the start of the process.
    #[serde(with = "humantime_serde")]
    pub startup_grace: Duration,
    /// Lets a restarted process join its peers after 3 s without the witness store. Off, because a node's former
    /// directory has a matching marker too. Set it for one start in an outage (journal/bug-reverted-solo-disk-wins-vote.md).
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub trust_restart_marker: bool,
    /// Lets a fenced replica append the tail of a failed survivor and lead, without `cluster recover`. Off, because it
    /// trusts a holder that may have been reverted to a recent copy with its memory or restart marker. Set it if no machine
    /// is ever reverted like that (journal/protocol/tail-takeover.md).
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub tail_takeover: bool,
    /// A connection that is silent for this long is replaced.
    #[serde(with = "humantime_serde")]
    pub link_timeout: Duration,
    /// The longest delay before a peer that failed repeatedly counts toward commits again.
    #[serde(with = "humantime_serde")]
    pub max_rejoin_delay: Duration,
    /// Leadership returns to the preferred node once that has been healthy for this long.
    #[serde(with = "humantime_serde")]
    pub leader_return_delay: Duration,
    /// The longest duration of a graceful stop.
    #[serde(with = "humantime_serde")]
    pub shutdown_timeout: Duration,
    /// A group drops the results of a producer that has been idle in it for this long.
    #[serde(with = "humantime_serde")]
    pub producer_idle_timeout: Duration,
    /// Each group is checked for retention and idle producers once in this period.
    #[serde(with = "humantime_serde")]
    pub maintenance_interval: Duration,
    /// Wall clocks that differ by at most this much confirm each other. Data is kept three times this long beyond its age.
    #[serde(with = "humantime_serde")]
    pub max_clock_offset: Duration,
    /// Beyond this number, a group expires its least recently active producers.
    pub max_producers_per_group: usize,
    /// A group rejects a transfer that would leave more pending credits for one other group.
    pub max_credits_per_channel: usize,
    /// Calls are refused while the unanswered ones hold this much memory.
    pub max_pending_call_bytes: usize,
    /// The most bytes that a peer has been sent and has not flushed.
    pub replication_window_bytes: u64,
    /// Limits the entries that the node sends to replicas that are behind, beyond the rate of new writes.
    pub catch_up_bytes_per_second: u64,
    /// A replica that lacks this many bytes receives them in a transfer, which bypasses its WAL and its memtable.
    pub bulk_transfer_threshold_bytes: u64,
}

impl Default for ShardConfig {
    fn default() -> Self {
        Self {
            heartbeat_interval: Duration::from_millis(50),
            fence_timeout: Duration::from_millis(200),
            campaign_timeout: Duration::from_millis(400),
            fail_over_to_one_rack: true,
            preferred_rack: None,
            bypass_slow_nodes: true,
            disk_stall_timeout: Duration::from_millis(500),
            startup_grace: Duration::from_secs(1),
            trust_restart_marker: false,
            tail_takeover: false,
            link_timeout: Duration::from_secs(1),
            max_rejoin_delay: Duration::from_secs(4),
            leader_return_delay: Duration::from_secs(5),
            shutdown_timeout: Duration::from_secs(5),
            producer_idle_timeout: Duration::from_secs(3600),
            maintenance_interval: Duration::from_secs(5),
            max_clock_offset: Duration::from_millis(500),
            max_producers_per_group: 65_536,
            max_credits_per_channel: 100_000,
            max_pending_call_bytes: 64 << 20,
            replication_window_bytes: 8 << 20,
            catch_up_bytes_per_second: 30_000_000,
            bulk_transfer_threshold_bytes: 16 << 10,
        }
    }
}

/// A setting is out of range.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("{name} is {value}, expected at least {minimum}")]
pub struct ConfigError {
    name: &'static str,
    value: String,
    minimum: String,
}

impl ShardConfig {
    /// Checks that the settings can work together.
    pub fn validate(&self) -> Result<(), ConfigError> {
        require_minimum("heartbeat_interval", self.heartbeat_interval, Duration::from_millis(1))?;
        require_minimum("fence_timeout", self.fence_timeout, self.heartbeat_interval.saturating_mul(2))?;
        require_minimum("campaign_timeout", self.campaign_timeout, self.fence_timeout)?;
        require_minimum("disk_stall_timeout", self.disk_stall_timeout, self.fence_timeout)?;
        require_minimum("link_timeout", self.link_timeout, self.fence_timeout)?;
        require_minimum("maintenance_interval", self.maintenance_interval, self.heartbeat_interval)?;
        require_minimum("max_clock_offset", self.max_clock_offset, Duration::from_millis(10))?;
        require_minimum("producer_idle_timeout", self.producer_idle_timeout, Duration::from_millis(1))?;
        require_minimum("max_producers_per_group", self.max_producers_per_group, 1)?;
        require_minimum("max_credits_per_channel", self.max_credits_per_channel, twinlog_proto::limits::MAX_CREDITS)?;
        require_minimum("max_pending_call_bytes", self.max_pending_call_bytes, 1 << 10)?;
        require_minimum("replication_window_bytes", self.replication_window_bytes, 1 << 10)?;
        require_minimum("catch_up_bytes_per_second", self.catch_up_bytes_per_second, 1 << 10)
    }
}

fn require_minimum<T: PartialOrd + std::fmt::Debug>(
    name: &'static str,
    value: T,
    minimum: T,
) -> Result<(), ConfigError> {
    if value >= minimum {
        return Ok(());
    }
    Err(ConfigError { name, value: format!("{value:?}"), minimum: format!("{minimum:?}") })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn campaign_timeout_below_fence_timeout_is_refused() {
        assert_eq!(ShardConfig::default().validate(), Ok(()));
        let config = ShardConfig { campaign_timeout: Duration::from_millis(100), ..ShardConfig::default() };
        assert_eq!(config.validate().unwrap_err().to_string(), "campaign_timeout is 100ms, expected at least 200ms");
    }
}
