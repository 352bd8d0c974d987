//! The scenarios for what a generated client relies on: `leader_address`, and the replies of an idle subscription.

use std::time::Duration;

use anyhow::{Context, ensure};
use tokio::time::{Instant, sleep, timeout};

use super::{Driver, RACK_CUT};
use crate::history::Expectation::{Progress, SingleCopy};
use crate::load::Group;

impl Driver<'_> {
    /// A client that knows only a node on the wrong side of the cut can succeed only through `leader_address`.
    pub(super) async fn run_retry_loops(&mut self, rack: &str, other_rack: &str) -> anyhow::Result<()> {
        let one_way = self.choose_item(&["", "--one-way"]);
        self.inject_fault(&format!("cut --from {rack} --to {other_rack} {one_way}")).await?;
        let run_retry_loop = async |group: &Group, node_id| {
            let result = timeout(self.recovery_timeout, self.load.run_documented_retry_loop(group, node_id)).await;
            result.with_context(|| format!("the retry loop from node {node_id} does not reach group {}", group.id))
        };
        let mut retry_loops = Vec::new();
        for node_id in self.load.client.get_node_ids() {
            retry_loops.extend(self.load.groups.iter().map(|group| run_retry_loop(group, node_id)));
        }
        futures::future::try_join_all(retry_loops).await?;
        self.hold_faults(&[SingleCopy, Progress], None).await;
        Ok(())
    }

    /// Without a new record, each subscription must report the second copy, and then go on replying.
    pub(super) async fn check_idle_subscriptions(&mut self) -> anyhow::Result<()> {
        self.inject_fault(RACK_CUT).await?;
        self.hold_faults(&[SingleCopy, Progress], None).await;
        self.load.set_paused(true);
        self.hold_faults(&[SingleCopy], None).await;
        self.heal_faults().await?;
        for _ in 0..3 {
            self.wait_for_idle_replies().await?;
        }
        self.load.set_paused(false);
        Ok(())
    }

    async fn wait_for_idle_replies(&self) -> anyhow::Result<()> {
        let (start_us, deadline) = (self.get_time_us(), Instant::now() + self.recovery_timeout);
        while let Some(group) = self.load.groups.iter().find(|group| group.lock_hints().idle_reply_us <= start_us) {
            ensure!(
                Instant::now() < deadline,
                "the idle subscription of group {} does not report two copies",
                group.id
            );
            sleep(Duration::from_millis(10)).await;
        }
        Ok(())
    }
}
