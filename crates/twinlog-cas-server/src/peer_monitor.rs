//! Keeps a recent report of each other process.
//!
//! A report comes from the address that this process has for that index. So it also says which of two
//! processes that claim one index is the member, and the messages of the other one are refused.

use std::{convert::Infallible, io, time::Duration};

use futures::future::{join, join_all};
use tokio::{
    io::AsyncReadExt,
    sync::{Notify, watch},
    time::{Instant, sleep, timeout},
};

use crate::{
    PROCESS_COUNT,
    admission::{
        Admission, BlockedReason, DirectoryState, Observation, ProcessDetails, ProcessReport, Reports,
        check_directories, check_same_service, decide_admission,
    },
    raft::{LogStore, Peers},
    raft_types::LogPosition,
};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The interval until this process is admitted to a service that has had a leader, and the shortest one afterwards.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(20);
const REPORT_TIMEOUT: Duration = Duration::from_secs(5);
/// The report for a process that is not admitted waits this long for the disk.
const REPORT_FLUSH_TIMEOUT: Duration = Duration::from_secs(3);
/// A process with a current directory waits this long for the second report. It is a second line of
/// defence, against a restart marker that was restored together with the directory.
const OPTIONAL_REPORT_TIMEOUT: Duration = Duration::from_millis(500);
/// Above this round trip between the processes, elections time out before their votes arrive.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(100);
/// A machine that neither accepts nor refuses a connection within this time is unreachable.
const PORT_CHECK_TIMEOUT: Duration = Duration::from_millis(500);
/// Reports name a failure of forwarding for this long, because clients try the two followers one after the other.
const FORWARDING_REPORT_DURATION: Duration = Duration::from_secs(10);

pub struct PeerMonitor {
    index: usize,
    /// Whether an operator has stated that the directory is current.
    is_attested: bool,
    log_store: LogStore,
    peers: Peers,
    state: watch::Sender<State>,
    poll_requests: [Notify; PROCESS_COUNT],
}

struct State {
    directory: DirectoryState,
    /// The result of the latest request to each other process.
    reports: Reports,
    /// The latest report of each other process, which a failed request does not remove.
    last_reports: [Option<ProcessReport>; PROCESS_COUNT],
    /// How long the latest report of each other process took.
    latencies: [Duration; PROCESS_COUNT],
    observations: [Observation; PROCESS_COUNT],
    /// The term and the time of this process's latest failure to forward.
    failed_forwarding: Option<(u64, Instant)>,
    counts: ReportCounts,
}

/// A report needs a connection to the reporter's port and waits for its disk, so it shows that both work.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReportCounts {
    /// The reports that this process has given.
    pub answered_count: u64,
    /// By index, the reports that it has received.
    pub received_counts: [u64; PROCESS_COUNT],
}

impl PeerMonitor {
    pub fn new(index: usize, directory: DirectoryState, is_attested: bool, log_store: LogStore, peers: Peers) -> Self {
        let reports = std::array::from_fn(|_| Err("no reply yet".into()));
        let state = watch::Sender::new(State {
            directory,
            reports,
            last_reports: [None; PROCESS_COUNT],
            latencies: Default::default(),
            observations: [Observation::new(); PROCESS_COUNT],
            failed_forwarding: None,
            counts: ReportCounts::default(),
        });
        Self { index, is_attested, log_store, peers, state, poll_requests: Default::default() }
    }

    pub async fn run(&self) -> Infallible {
        let monitor_peer = |index| join(self.poll_peer(index), self.observe_disconnections(index));
        join_all(self.list_other_indexes().map(monitor_peer)).await.remove(0).0
    }

    fn list_other_indexes(&self) -> impl Iterator<Item = usize> {
        (0..PROCESS_COUNT).filter(|index| *index != self.index)
    }

    async fn poll_peer(&self, index: usize) -> Infallible {
        let mut has_logged_failure = false;
        loop {
            let start = Instant::now();
            let result = tokio::select! {
                result = timeout(REPORT_TIMEOUT, self.peers.get_peer(index as u64).request_report()) => result,
                never = self.observe_port(index) => match never {},
            };
            let result = match result {
                Ok(result) => result.map_err(|error| error.to_string()),
                Err(_) => Err(format!("no reply within {REPORT_TIMEOUT:?}")),
            };
            match &result {
                Err(cause) if !has_logged_failure => tracing::warn!(index, cause, "a witness process does not answer"),
                Ok(_) if has_logged_failure => tracing::info!(index, "a witness process answers again"),
                _ => {}
            }
            has_logged_failure = result.is_err();
            self.state.send_modify(|state| {
                if let Ok(report) = result {
                    state.last_reports[index] = Some(report);
                    state.observations[index].record_answer(start, Some(&report));
                    state.latencies[index] = start.elapsed();
                    state.counts.received_counts[index] += 1;
                }
                state.reports[index] = result;
            });
            sleep(MIN_POLL_INTERVAL).await;
            if self.state.borrow().directory == DirectoryState::Admitted && self.has_service_id() {
                let _elapsed = timeout(POLL_INTERVAL, self.poll_requests[index].notified()).await;
            }
        }
    }

    /// The exit of a process closes its connections at once, also through a proxy that delays a refusal by its retries.
    async fn observe_disconnections(&self, index: usize) -> Infallible {
        loop {
            self.peers.get_peer(index as u64).wait_for_disconnection().await;
            self.state.send_modify(|state| state.observations[index].is_restarting = true);
        }
    }

    /// Finds out whether a process that is late with its report is down or unreachable.
    async fn observe_port(&self, index: usize) -> Infallible {
        loop {
            sleep(MAX_ROUND_TRIP).await;
            let start_time = Instant::now();
            match timeout(PORT_CHECK_TIMEOUT, self.peers.get_peer(index as u64).connect_to_port()).await {
                Ok(Ok(mut connection)) => {
                    // A proxy closes a connection that the machine refuses, and a process listens before it can report.
                    let is_closed = timeout(PORT_CHECK_TIMEOUT, connection.read_u8()).await.is_ok();
                    if is_closed || self.state.borrow().observations[index].is_restarting {
                        self.state.send_modify(|state| state.observations[index].record_answer(start_time, None));
                    }
                }
                Ok(Err(error)) if error.kind() == io::ErrorKind::ConnectionRefused => {
                    self.state.send_modify(|state| state.observations[index].record_answer(start_time, None));
                }
                // A process that exits resets the connections that it has not accepted yet.
                Ok(Err(error))
                    if matches!(error.kind(), io::ErrorKind::ConnectionReset | io::ErrorKind::NotConnected) => {}
                _ => self.state.send_modify(|state| state.observations[index].gap_time = Some(Instant::now())),
            }
        }
    }

    /// Returns [`ProcessReport::unobserved_mask`] and [`ProcessReport::failed_forwarding_term`].
    pub fn get_report_extension(&self) -> (u64, Option<u64>) {
        let state = self.state.borrow();
        let mask = self
            .list_other_indexes()
            .map(|index| u64::from(state.observations[index].gap_time.is_some()) << index)
            .sum();
        let failure = state.failed_forwarding.filter(|(_, time)| time.elapsed() < FORWARDING_REPORT_DURATION);
        (mask, failure.map(|(term, _)| term))
    }

    /// Ends the wait for the next poll of each other process.
    pub fn request_reports(&self) {
        self.poll_requests.iter().for_each(Notify::notify_one);
    }

    pub fn record_failed_forwarding(&self, term: u64) {
        self.state.send_modify(|state| state.failed_forwarding = Some((term, Instant::now())));
    }

    /// Returns whether both other processes report that they cannot forward to the leader of `term`.
    pub fn is_forwarding_failing(&self, term: u64) -> bool {
        let state = self.state.borrow();
        let reports = state.reports.iter().flatten();
        reports.filter(|report| report.failed_forwarding_term == Some(term)).count() == PROCESS_COUNT - 1
    }

    /// Returns the report for the process that started as `sender_boot_id`.
    ///
    /// Its position is durable, because the caller could otherwise come to require an entry that a crash removes. Only a
    /// caller whose admission a stalled disk would block takes that risk.
    pub async fn create_report(&self, sender_boot_id: u64) -> io::Result<(LogPosition, ProcessDetails)> {
        // In this order, the position of an admitted process includes what it has adopted.
        let details = self.get_own_details();
        if !details.known_boot_ids.contains(&Some(sender_boot_id)) {
            self.request_reports();
        }
        let is_sender_admitted = self.state.borrow().last_reports.iter().flatten().any(|report| {
            report.details.boot_id == sender_boot_id && report.details.directory == DirectoryState::Admitted
        });
        let position = tokio::select! {
            position = self.log_store.get_durable_position() => position?,
            () = sleep(REPORT_FLUSH_TIMEOUT), if !is_sender_admitted => {
                return Ok((self.log_store.get_submitted_position(), details));
            }
        };
        self.state.send_modify(|state| state.counts.answered_count += 1);
        Ok((position, details))
    }

    /// See [`LogStore::find_waiting_state_id`].
    pub fn find_waiting_state_id(&self) -> Option<String> {
        self.log_store.find_waiting_state_id()
    }

    pub fn get_report_counts(&self) -> ReportCounts {
        self.state.borrow().counts
    }

    /// Returns whether the other two processes answer, are admitted and reach each other.
    pub fn can_others_form_majority(&self) -> bool {
        let state = self.state.borrow();
        let get_details = |index: usize| Some(state.reports[index].as_ref().ok()?.details);
        let [first_index, second_index] = [1, 2].map(|offset| (self.index + offset) % PROCESS_COUNT);
        [(first_index, second_index), (second_index, first_index)].into_iter().all(|(index, other_index)| {
            get_details(index).zip(get_details(other_index)).is_some_and(|(details, other)| {
                details.directory == DirectoryState::Admitted
                    && details.known_boot_ids[other_index] == Some(other.boot_id)
            })
        })
    }

    fn get_own_details(&self) -> ProcessDetails {
        let state = self.state.borrow();
        ProcessDetails {
            boot_id: self.peers.get_boot_id(),
            service_id: self.log_store.get_service_id(),
            directory: state.directory,
            required_log_id: self.log_store.get_required_log_id(),
            known_boot_ids: state.reports.each_ref().map(|report| Some(report.as_ref().ok()?.details.boot_id)),
        }
    }

    /// Until the directory has the identity of its service, a copy of it could not be recognized as old.
    pub fn has_service_id(&self) -> bool {
        self.log_store.get_service_id().is_some()
    }

    fn get_own_report(&self) -> ProcessReport {
        ProcessReport {
            position: self.log_store.get_position(),
            details: self.get_own_details(),
            unobserved_mask: 0,
            failed_forwarding_term: None,
        }
    }

    /// Returns the report of this process, and the reports of all three.
    fn collect_reports(&self) -> (ProcessReport, Reports) {
        let own = self.get_own_report();
        let mut reports = self.state.borrow().reports.clone();
        reports[self.index] = Ok(own);
        (own, reports)
    }

    /// Waits until the rule admits this process, and makes what it has to adopt durable.
    pub async fn wait_for_admission(&self) -> io::Result<Admission> {
        let deadline = Instant::now() + OPTIONAL_REPORT_TIMEOUT;
        let mut changes = self.state.subscribe();
        loop {
            let (own, reports) = self.collect_reports();
            if let Ok(admission) =
                decide_admission(self.index, &own, &reports, self.is_attested, self.log_store.has_current_marker)
                && (reports.iter().all(Result::is_ok) || Instant::now() >= deadline)
            {
                self.log_store.save_admission(&admission).await?;
                self.state.send_modify(|state| state.directory = DirectoryState::Admitted);
                // After the first election, an interrupted first start would count as a lost directory.
                let is_empty = |report: &ProcessReport| report.position.is_empty();
                let may_elect =
                    |state: &State| !admission.is_new_service || !state.last_reports.iter().flatten().any(is_empty);
                changes.wait_for(may_elect).await.map_err(io::Error::other)?;
                return Ok(admission);
            }
            changes.changed().await.map_err(io::Error::other)?;
        }
    }

    /// Returns what keeps this process from being admitted, or else what keeps the others from it.
    pub fn find_blocked_reason(&self) -> Option<BlockedReason> {
        let (own, reports) = self.collect_reports();
        if own.details.directory == DirectoryState::Admitted {
            return check_directories(&reports).err();
        }
        let mut reason =
            decide_admission(self.index, &own, &reports, self.is_attested, self.log_store.has_current_marker).err()?;
        if let BlockedReason::NoReport { state_id: Some(state_id), .. }
        | BlockedReason::UnprovenDirectory { state_id: Some(state_id), .. } = &mut reason
        {
            *state_id = self.log_store.attestation_nonce.append_to(state_id);
        }
        Some(reason)
    }

    /// Describes each other process that does not answer or is not admitted.
    pub fn list_absent_peers(&self) -> Vec<String> {
        let state = self.state.borrow();
        let describe_absence = |index: usize| match &state.reports[index] {
            Err(cause) => Some(format!("process {index} does not answer ({cause})")),
            Ok(report) if report.details.directory == DirectoryState::Admitted => None,
            Ok(_) => Some(format!("process {index} is not admitted, and its log says why")),
        };
        self.list_other_indexes().filter_map(describe_absence).collect()
    }

    /// Describes each other process that answers too late for an election.
    pub fn list_slow_peers(&self) -> Vec<String> {
        let state = self.state.borrow();
        let is_slow = |index: &usize| state.reports[*index].is_ok() && state.latencies[*index] > MAX_ROUND_TRIP;
        let describe_peer =
            |index| format!("process {index} needs longer than the limit of {MAX_ROUND_TRIP:?} to answer");
        self.list_other_indexes().filter(is_slow).map(describe_peer).collect()
    }

    /// Fails unless a Raft message comes from the process that this one reaches as `sender_index`.
    pub fn check_sender(&self, sender_index: u64, sender_boot_id: u64) -> Result<(), String> {
        let Some(index) = self.list_other_indexes().find(|index| *index as u64 == sender_index) else {
            return Err(format!("the sender has index {sender_index}, which is not that of another process"));
        };
        let report = self.state.borrow().last_reports[index];
        let Some(report) = report.filter(|report| report.details.boot_id == sender_boot_id) else {
            self.poll_requests[index].notify_one();
            return Err(BlockedReason::NotRecognized { index, observer_index: self.index }.to_string());
        };
        check_same_service((self.index, &self.get_own_report()), (index, &report)).map_err(|error| error.to_string())
    }
}
