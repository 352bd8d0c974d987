//! The open-loop load, and what it remembers about each group in order to build plausible requests.

mod append;
mod producer;
mod read;
mod request;
mod scan;
mod subscribe;

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use rand::prelude::*;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::MissedTickBehavior;

use crate::client::Client;
use crate::history::{Attempt, Body, GroupStart, ReadSource, Request, Route, Setup};
use append::PreparedAppend;
use producer::Producer;

/// Keeps a group that is unavailable from taking the load of the others.
const MAX_OPERATIONS_PER_GROUP: usize = 96;
const PRODUCERS_PER_GROUP: usize = 3;
const PLAIN_KEY_COUNT: u32 = 8;
const BALANCE_KEY_COUNT: u32 = 4;
/// Keys that are rarely written, so that their latest records leave the node's memory and are trimmed.
const COLD_KEY_COUNT: u32 = 100;
/// Keys whose records mostly have `expires`, and are written about as often as the group is trimmed.
const EXPIRING_KEY_COUNT: u32 = 8;
const TICK_INTERVAL: Duration = Duration::from_millis(2);

/// What the load has seen of a group's current generation. The checker does not use it.
#[derive(Default)]
pub struct GroupHints {
    pub generation: u64,
    pub start_offset: u64,
    pub end_offset: u64,
    /// A subscriber has recorded every record below this offset, and both replicas hold them.
    pub recorded_offset: u64,
    /// The most recently created append that was acknowledged.
    pub latest_write: Option<AcknowledgedWrite>,
    /// When an open subscription last sent a reply without records that gave every record two copies.
    pub idle_reply_us: u64,
    leader_node_id: Option<u32>,
    key_versions: HashMap<String, u64>,
}

#[derive(Clone, Copy)]
pub struct AcknowledgedWrite {
    pub created_us: u64,
    pub leader_node_id: u32,
    pub copies: u32,
}

pub struct Group {
    pub id: u32,
    /// The end of the log before the load.
    base_offset: u64,
    hints: Mutex<GroupHints>,
    producers: [Mutex<Producer>; PRODUCERS_PER_GROUP],
    /// A sample of the appends with an idempotency key, which are repeated throughout the run.
    repeatable_appends: Mutex<Vec<PreparedAppend>>,
    operation_permits: Arc<Semaphore>,
}

impl Group {
    fn new(start: &GroupStart) -> Self {
        let GroupStart { group, generation, end_offset } = *start;
        let (start_offset, recorded_offset) = (end_offset, end_offset);
        let hints = GroupHints { generation, start_offset, end_offset, recorded_offset, ..Default::default() };
        let operation_permits = Arc::new(Semaphore::new(MAX_OPERATIONS_PER_GROUP));
        Self {
            id: group,
            base_offset: end_offset,
            hints: hints.into(),
            producers: Default::default(),
            repeatable_appends: Mutex::default(),
            operation_permits,
        }
    }

    pub fn lock_hints(&self) -> MutexGuard<'_, GroupHints> {
        self.hints.lock().unwrap()
    }

    pub fn update_hints(&self, attempt: &Attempt) {
        let mut hints = self.lock_hints();
        let Ok(success) = &attempt.reply else {
            hints.leader_node_id.take_if(|node_id| *node_id == attempt.route.node_id);
            return;
        };
        if success.generation < hints.generation
            || matches!(attempt.request, Request::Read { source: ReadSource::Replica, .. })
        {
            return;
        }
        if success.generation > hints.generation {
            // A forced recovery can lose appends and trims.
            (hints.generation, hints.end_offset) = (success.generation, hints.recorded_offset);
            hints.start_offset = self.base_offset;
        }
        hints.leader_node_id = Some(success.leader_node_id);
        match &success.body {
            Body::Append(acknowledgement) => hints.end_offset = hints.end_offset.max(acknowledgement.first_offset + 1),
            Body::Get { records, end_offset } => {
                hints.end_offset = hints.end_offset.max(*end_offset);
                hints.key_versions.extend(records.iter().flatten().map(|record| (record.key.clone(), record.offset)));
            }
            Body::Read(page) | Body::Scan(page) => {
                hints.end_offset = hints.end_offset.max(page.end_offset);
                hints.start_offset = hints.start_offset.max(page.start_offset);
            }
            Body::Trim { start_offset } => hints.start_offset = hints.start_offset.max(*start_offset),
        }
    }
}

/// The state that the operations of one run share.
pub struct Load {
    pub client: Client,
    pub groups: Vec<Group>,
    run_id: String,
    is_exclusive: bool,
    next_append_id: AtomicU64,
    /// A process that the metadata does not list, and that receives a share of the calls.
    unlisted_node_id: Mutex<Option<u32>>,
    is_paused: AtomicBool,
    is_stopping: AtomicBool,
}

impl Load {
    pub fn new(client: Client, setup: &Setup) -> Self {
        Self {
            client,
            groups: setup.groups.iter().map(Group::new).collect(),
            run_id: setup.run_id.clone(),
            is_exclusive: setup.is_exclusive,
            next_append_id: AtomicU64::new(1),
            unlisted_node_id: Mutex::default(),
            is_paused: AtomicBool::new(false),
            is_stopping: AtomicBool::new(false),
        }
    }

    /// Starts `rate` operations per second until [`request_stop`](Self::request_stop), and waits for the last one.
    pub async fn run_operations(self: Arc<Self>, rate: u32, seed: u64) {
        let mut rng = StdRng::seed_from_u64(seed);
        let (mut operations, mut subscribers) = (JoinSet::new(), JoinSet::new());
        for group_index in 0..self.groups.len() {
            let (load, rng) = (self.clone(), StdRng::from_rng(&mut rng));
            subscribers.spawn(async move { load.run_subscriber(&load.groups[group_index], rng).await });
        }
        let mut ticks = tokio::time::interval(TICK_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let mut due_count = 0.0;
        while !self.is_stopping() {
            ticks.tick().await;
            if !self.is_paused.load(Ordering::Relaxed) {
                due_count += f64::from(rate) * TICK_INTERVAL.as_secs_f64();
            }
            while due_count >= 1.0 {
                due_count -= 1.0;
                // The smaller of two draws makes the first groups busier.
                let group_index =
                    rng.random_range(0..self.groups.len()).min(rng.random_range(0..2 * self.groups.len()));
                let Ok(permit) = self.groups[group_index].operation_permits.clone().try_acquire_owned() else {
                    continue;
                };
                let (load, mut rng) = (self.clone(), StdRng::from_rng(&mut rng));
                operations.spawn(async move {
                    load.run_operation(&load.groups[group_index], &mut rng).await;
                    drop(permit);
                });
            }
            while let Some(result) = operations.try_join_next().or_else(|| subscribers.try_join_next()) {
                result.expect("a task of the load panicked");
            }
        }
        operations.join_all().await;
        subscribers.shutdown().await;
    }

    pub fn request_stop(&self) {
        self.is_stopping.store(true, Ordering::Relaxed);
    }

    /// A paused load starts no operation. Its subscribers go on.
    pub fn set_paused(&self, is_paused: bool) {
        self.is_paused.store(is_paused, Ordering::Relaxed);
    }

    pub fn set_unlisted_node(&self, node_id: Option<u32>) {
        *self.unlisted_node_id.lock().unwrap() = node_id;
    }

    pub fn is_stopping(&self) -> bool {
        self.is_stopping.load(Ordering::Relaxed)
    }

    async fn run_operation(&self, group: &Group, rng: &mut StdRng) {
        match rng.random_range(0..200) {
            0..120 => self.run_append(group, rng).await,
            120..160 => self.run_get(group, rng).await,
            // Groups with an odd ID keep their whole log, so the final reads verify all of it.
            160 if self.is_exclusive && group.id.is_multiple_of(2) => self.run_trim(group, rng).await,
            161..163 => _ = self.run_scan(group, rng).await,
            163..170 => self.repeat_earlier_append(group, rng).await,
            _ => self.run_read(group, rng).await,
        }
    }

    /// Chooses among the presumed leader, either replica for itself only, and any node with forwarding.
    fn choose_route(&self, group: &Group, rng: &mut StdRng) -> Route {
        if let Some(node_id) = *self.unlisted_node_id.lock().unwrap()
            && rng.random_bool(0.3)
        {
            return Route { node_id, no_forward: rng.random(), uses_batch: rng.random() };
        }
        let replica_node_id = self.client.get_replica_node_ids(group.id)[rng.random_range(0..2)];
        let node_ids = self.client.get_node_ids();
        // During a move, the leader can be a node that the client's metadata lacks.
        let leader_node_id = group.lock_hints().leader_node_id.filter(|node_id| node_ids.contains(node_id));
        let (node_id, no_forward) = match rng.random_range(0..10) {
            0..4 => (leader_node_id.unwrap_or(replica_node_id), rng.random()),
            4..7 => (replica_node_id, true),
            _ => (*node_ids.choose(rng).unwrap_or(&replica_node_id), false),
        };
        Route { node_id, no_forward, uses_batch: rng.random() }
    }

    /// Returns the route of a generated client that follows the `leader_address` of a failed attempt.
    fn find_hinted_route(&self, attempt: &Attempt) -> Option<Route> {
        let node_id = self.client.find_node_id(&attempt.reply.as_ref().err()?.leader_address)?;
        Some(Route { node_id, uses_batch: false, no_forward: false })
    }

    fn format_key(&self, kind: &str, index: u32) -> String {
        format!("{}/{kind}{index}", self.run_id)
    }

    /// Returns every key that the load writes.
    pub fn list_keys(&self) -> Vec<String> {
        [
            ("plain", PLAIN_KEY_COUNT),
            ("balance", BALANCE_KEY_COUNT),
            ("cold", COLD_KEY_COUNT),
            ("expiring", EXPIRING_KEY_COUNT),
            ("mixed", 1),
        ]
        .into_iter()
        .flat_map(|(kind, key_count)| (0..key_count).map(move |index| self.format_key(kind, index)))
        .collect()
    }

    fn choose_plain_key(&self, rng: &mut StdRng) -> String {
        if rng.random_bool(0.05) {
            self.format_key("cold", rng.random_range(0..COLD_KEY_COUNT))
        } else {
            self.format_key("plain", rng.random_range(0..PLAIN_KEY_COUNT))
        }
    }

    fn choose_expiring_key(&self, rng: &mut StdRng) -> String {
        self.format_key("expiring", rng.random_range(0..EXPIRING_KEY_COUNT))
    }

    fn choose_balance_key(&self, rng: &mut StdRng) -> String {
        self.format_key("balance", rng.random_range(0..BALANCE_KEY_COUNT))
    }
}

/// Some timeouts are so short that they expire within a healthy call.
fn choose_timeout(rng: &mut StdRng) -> Duration {
    Duration::from_millis(*[1, 30, 150, 150, 400, 400, 400, 1000, 1000, 3000].choose(rng).unwrap())
}
