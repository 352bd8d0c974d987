//! A relay's calls on the store.

use std::{
    convert::Infallible,
    sync::{Mutex, MutexGuard, PoisonError},
    time::Duration,
};

use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use twinlog_net::Network;
use twinlog_proto::v1::{
    WitnessOperations, WitnessOutcome, WitnessOutcomes, witness_outcome::Kind, witness_reply::Kind as Reply,
};
use twinlog_witness::{EtcdMember, Key, Operation, Outcome, StoreError, Witness, WitnessConfig, WitnessError};

use super::{
    all_member_read::AllMemberReader,
    timeouts::{CHECK_INTERVAL, CHECK_TIMEOUT, READ_TIMEOUT},
};

/// Sends each read to the process of the store that answers soonest. With etcd that is the leader, because a follower needs
/// a further round trip to it.
pub struct Upstream {
    /// The prefix of the keys, with its `/`.
    key_prefix: String,
    members: Vec<Member>,
    all_member_reader: AllMemberReader<EtcdMember>,
}

struct Member {
    witness: Witness,
    state: Mutex<MemberState>,
}

#[derive(Default)]
struct MemberState {
    /// The moving average of the latency of its probes. `None` until one has succeeded.
    latency: Option<Duration>,
    /// When the first call after its latest answer was sent.
    unanswered_since: Option<Instant>,
    /// Why the latest probe has failed.
    error: Option<StoreError>,
}

impl Member {
    fn lock_state(&self) -> MutexGuard<'_, MemberState> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns the expected latency, which grows from the moment at which the member stops answering.
    fn estimate_latency(&self, now: Instant) -> Duration {
        let state = self.lock_state();
        let silence = state.unanswered_since.map_or(Duration::ZERO, |time| now.duration_since(time));
        state.latency.map_or(Duration::MAX, |latency| latency.max(silence / 2))
    }

    async fn run_call<T>(
        &self,
        call_timeout: Duration,
        call: impl Future<Output = Result<T, StoreError>>,
    ) -> Result<T, StoreError> {
        self.lock_state().unanswered_since.get_or_insert_with(Instant::now);
        let result = timeout(call_timeout, call).await;
        let value = result.map_err(|_| StoreError::Unavailable(format!("no reply within {call_timeout:?}")))??;
        self.lock_state().unanswered_since = None;
        Ok(value)
    }

    async fn check_periodically(&self) -> Infallible {
        loop {
            let start_time = Instant::now();
            let result = self.run_call(CHECK_TIMEOUT, self.witness.probe()).await;
            {
                let (mut state, latency) = (self.lock_state(), start_time.elapsed());
                // One slow probe must not move the reads to a member that is always slower.
                let update_average = |average: Duration| latency.min((average * 7 + latency.min(average * 2)) / 8);
                state.latency = result.is_ok().then(|| state.latency.map_or(latency, update_average));
                state.error = result.err();
            }
            sleep(CHECK_INTERVAL).await;
        }
    }
}

impl Upstream {
    pub fn new(config: &WitnessConfig, network: &Network) -> Result<Self, WitnessError> {
        let witnesses = config.connect_to_each_endpoint(network)?;
        Ok(Self {
            key_prefix: format!("{}/", config.prefix),
            members: witnesses.into_iter().map(|witness| Member { witness, state: Mutex::default() }).collect(),
            all_member_reader: AllMemberReader::new(config.connect_to_etcd_members(network)?),
        })
    }

    /// See [`Witness::get_first_certificate_expiry_s`].
    pub fn get_first_certificate_expiry_s(&self, network: &Network) -> u64 {
        self.members[0].witness.get_first_certificate_expiry_s(network)
    }

    pub async fn check_members(&self) -> Infallible {
        let checks = join_all(self.members.iter().map(Member::check_periodically));
        tokio::join!(checks, self.all_member_reader.poll_membership()).1
    }

    pub fn is_reading_all_members(&self) -> bool {
        self.all_member_reader.find_member_ids().is_some()
    }

    /// Returns why no process of the store answers, if none does.
    pub fn find_problem(&self) -> Option<String> {
        if self.members.iter().any(|member| member.lock_state().latency.is_some()) {
            return None;
        }
        let error = self.members.iter().find_map(|member| member.lock_state().error.clone());
        Some(error.map_or_else(|| "the relay has not reached the store yet".into(), |error| error.to_string()))
    }

    /// Fails if a key of `request` belongs to another cluster than the relay's.
    pub fn check_prefix(&self, request: &WitnessOperations) -> Result<(), String> {
        match request.operations.iter().find(|operation| !operation.key.starts_with(&self.key_prefix)) {
            Some(operation) => {
                Err(format!("the key {:?} lacks the relay's prefix {:?}", operation.key, self.key_prefix))
            }
            None => Ok(()),
        }
    }

    /// Reads the keys of `request`, which has passed [`Self::check_prefix`], in a call that starts now.
    pub async fn read_keys(&self, request: WitnessOperations) -> Reply {
        let now = Instant::now();
        let index = (0..self.members.len()).min_by_key(|index| self.members[*index].estimate_latency(now));
        let index = index.expect("valid settings have an endpoint");
        let member = &self.members[index];
        let paths = request.operations.iter().map(|operation| &operation.key[self.key_prefix.len()..]);
        let keys = Vec::from_iter(paths.map(|path| Key::Named(path.into())));
        let read_outcomes = async {
            let outcomes = match self.all_member_reader.read_keys(index, &keys).await {
                Some(outcomes) => outcomes,
                None => {
                    let operations = keys.into_iter().map(|key| (key, Operation::Read)).collect();
                    member.witness.get_store().execute(operations).await?
                }
            };
            outcomes.into_iter().map(encode_outcome).collect::<Result<_, _>>()
        };
        match member.run_call(READ_TIMEOUT, read_outcomes).await {
            Ok(outcomes) => Reply::Outcomes(WitnessOutcomes { outcomes, ..WitnessOutcomes::default() }),
            Err(error) => Reply::Unavailable(error.get_reason().into()),
        }
    }
}

fn encode_outcome(outcome: Outcome) -> Result<WitnessOutcome, StoreError> {
    match outcome {
        Outcome::Found(stored) => {
            Ok(WitnessOutcome { kind: Kind::Found.into(), value: stored.value, version: stored.version.0 })
        }
        Outcome::Absent => Ok(WitnessOutcome { kind: Kind::Absent.into(), ..WitnessOutcome::default() }),
        Outcome::Unknown(error) => Err(error),
        Outcome::Written(_) | Outcome::Conflict => {
            Err(StoreError::Unavailable("a read has the outcome of a write".into()))
        }
    }
}
