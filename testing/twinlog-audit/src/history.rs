//! The record of one run, and its JSON Lines file.
//!
//! Every time is in microseconds on one monotonic clock. A start time is taken before the call is sent, and an end
//! time after its reply has arrived.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::Path;
use std::sync::Mutex;
use std::time::{Instant, UNIX_EPOCH};

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};

pub use crate::api::ErrorCode;

const FORMAT_VERSION: u32 = 3;

/// Everything that the checker knows about a run.
#[derive(Clone, Debug)]
pub struct History {
    pub setup: Setup,
    pub events: Vec<Event>,
}

/// The state of the cluster before the load.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Setup {
    pub format_version: u32,
    /// Starts every key and every value of this run, except balances.
    pub run_id: String,
    /// True if nothing else writes to or trims the groups.
    pub is_exclusive: bool,
    /// The client's wall clock before the load.
    pub start_unix_ms: u64,
    pub groups: Vec<GroupStart>,
}

/// The generation and the end offset of a group before the load.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GroupStart {
    pub group: u32,
    pub generation: u64,
    pub end_offset: u64,
}

/// One line of a history file, after the first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Event {
    /// The contents of an append, which its attempts share.
    Append(Append),
    Attempt(Attempt),
    /// A command that was run. The checker ignores it.
    Command {
        at_us: u64,
        arguments: String,
    },
    Window(Window),
    Ledger(crate::ledger_history::LedgerEvent),
    /// The schedule destroyed a disk of the group, and then forced its recovery.
    ForcedRecovery {
        group: u32,
    },
    /// The schedule damaged files of a node that has replicas of these groups.
    Corruption {
        groups: Vec<u32>,
    },
    /// The final reads of every group start.
    FinalReads {
        at_us: u64,
    },
    /// The lines of `twinlog dump` for both replicas, by log index.
    Dumps {
        group: u32,
        copies: [Vec<(u64, String)>; 2],
    },
    /// A process crashed, a command failed, or the cluster did not recover.
    Incident {
        at_us: u64,
        message: String,
    },
}

/// The fields of an append request that a repeat must not change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Append {
    pub id: u64,
    pub group: u32,
    /// At least one is a [`Mutation::Put`], whose value identifies the request in the log.
    pub mutations: Vec<Mutation>,
    /// One for each mutation.
    pub attributes: Vec<Attributes>,
    pub conditions: Vec<Condition>,
    pub producer: Option<ProducerTag>,
    pub idempotency_key: Option<String>,
}

/// The fields of a record that are stored as they were sent.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attributes {
    pub headers: Vec<(String, String)>,
    pub expires: bool,
}

/// One record of an append.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Mutation {
    /// `value` starts with `RUN_ID/APPEND_ID/RECORD_INDEX/`. A long value is stored as a digest.
    Put {
        key: String,
        value: String,
    },
    Delete {
        key: String,
    },
    Add {
        key: String,
        delta: i64,
        minimum: Option<i64>,
    },
}

/// A precondition of an append.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Condition {
    KeyVersion { key: String, version: u64 },
    KeyAbsent { key: String },
    NextOffset(u64),
}

/// The fields that make retries of an append safe.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProducerTag {
    pub producer_id: String,
    pub sequence: u64,
    pub after_sequence: u64,
}

/// Where and how a call is sent.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Route {
    pub node_id: u32,
    pub uses_batch: bool,
    pub no_forward: bool,
}

/// One call and its reply, one reply of a subscription, or a scan from its first page to its last.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attempt {
    pub group: u32,
    /// The generation in the request. 0 for a `Get`.
    pub generation: u64,
    pub route: Route,
    pub start_us: u64,
    pub end_us: u64,
    pub request: Request,
    pub reply: Result<Success, Failure>,
}

/// What a call asked for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    Append { id: u64, min_copies: u32 },
    Get { keys: Vec<String> },
    Read { source: ReadSource, from_offset: u64, max_records: u32, max_bytes: u32 },
    Scan { prefix: String },
    Trim { before_offset: u64 },
}

/// The call that returned a range of records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadSource {
    /// `Log.Read`, the only linearizable one.
    Read,
    /// `Log.Subscribe`. `from_offset` is the offset that the subscriber expected next.
    Subscribe,
    /// `Admin.ReadReplica`.
    Replica,
}

/// A successful reply.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Success {
    pub group: u32,
    pub generation: u64,
    pub term: u64,
    pub leader_node_id: u32,
    pub body: Body,
}

/// The part of a successful reply that depends on the call.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Body {
    Append(Acknowledgement),
    Get {
        records: Vec<Option<Record>>,
        end_offset: u64,
    },
    Read(Page),
    /// The records of all pages, with the offsets of the last one.
    Scan(Page),
    Trim {
        start_offset: u64,
    },
}

/// The reply to an append.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Acknowledgement {
    pub first_offset: u64,
    pub copies: u32,
    pub balances: Vec<i64>,
    pub deduplicated: bool,
}

/// The reply to a read.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Page {
    pub records: Vec<Record>,
    pub start_offset: u64,
    pub end_offset: u64,
    pub two_copy_offset: u64,
    pub incomplete: bool,
    pub starts_inside_append: bool,
}

/// A committed record. A long key or value is stored as a digest.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub offset: u64,
    pub key: String,
    pub value: String,
    pub tombstone: bool,
    pub attributes: Attributes,
    pub timestamp: u64,
    pub last_in_append: bool,
    pub delta: Option<i64>,
    pub previous_offset: Option<u64>,
}

/// An error reply.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Failure {
    /// `Unspecified` if the error came from the transport or from the client's own timeout.
    pub code: ErrorCode,
    pub is_not_applied: bool,
    pub logged: bool,
    /// Set for a decline on one copy that the node has reported with an unknown outcome, because it had repeated the call.
    #[serde(default)]
    pub is_reported_unknown: bool,
    pub deduplicated: bool,
    pub failed_index: u32,
    pub leader_address: String,
    pub message: String,
}

/// An interval throughout which an injected fault was in force.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Window {
    pub expectation: Expectation,
    pub groups: Vec<u32>,
    pub start_us: u64,
    pub end_us: u64,
}

/// What must hold for the appends that were first sent within a [`Window`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Expectation {
    /// The replicas reach neither each other nor the witness.
    NoAcknowledgement,
    /// One replica is down, or cut off from the other.
    SingleCopy,
    /// The fault is one that the group must survive.
    Progress,
    /// Each flush of these nodes takes at least `delay_us`.
    SlowFlush { node_ids: Vec<u32>, delay_us: u64 },
    /// The process that the routes call `node_id` is a copy of a node. It must refuse every call, of any kind.
    InactiveProcess { node_id: u32 },
}

impl Setup {
    /// Creates a setup of the current format version.
    pub fn new(run_id: String, is_exclusive: bool, groups: Vec<GroupStart>) -> Self {
        let start_unix_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        Self { format_version: FORMAT_VERSION, run_id, is_exclusive, start_unix_ms, groups }
    }
}

impl Append {
    /// Returns the idempotency key with sequence 0, or the producer ID with its sequence.
    pub fn get_identity(&self) -> Option<(&str, u64)> {
        match (&self.idempotency_key, &self.producer) {
            (Some(idempotency_key), _) => Some((idempotency_key, 0)),
            (None, Some(tag)) => Some((&tag.producer_id, tag.sequence)),
            (None, None) => None,
        }
    }
}

impl Attempt {
    /// Returns the generation of a successful reply, and otherwise that of the request.
    pub fn get_generation(&self) -> u64 {
        self.reply.as_ref().map_or(self.generation, |success| success.generation)
    }

    /// Returns the body of a successful reply.
    pub fn get_body(&self) -> Option<&Body> {
        self.reply.as_ref().ok().map(|success| &success.body)
    }

    /// Returns the reply if it acknowledges an append.
    pub fn get_acknowledgement(&self) -> Option<&Acknowledgement> {
        if let Some(Body::Append(acknowledgement)) = self.get_body() { Some(acknowledgement) } else { None }
    }

    /// Returns the reply if it is a range of records.
    pub fn get_page(&self) -> Option<&Page> {
        if let Some(Body::Read(page)) = self.get_body() { Some(page) } else { None }
    }

    /// Returns the code of an error reply.
    pub fn get_error_code(&self) -> Option<ErrorCode> {
        self.reply.as_ref().err().map(|failure| failure.code)
    }

    /// Returns true if the reply is the permanent refusal of the request.
    pub fn is_logged_refusal(&self) -> bool {
        self.reply.as_ref().is_err_and(|failure| failure.logged)
    }

    /// Returns true if the reply says that this attempt changed nothing and never will.
    pub fn is_not_applied(&self) -> bool {
        self.reply.as_ref().is_err_and(|failure| failure.is_not_applied)
    }
}

impl History {
    /// Writes the setup and then each event as one line of JSON.
    pub fn write_file(&self, path: &Path) -> anyhow::Result<()> {
        let mut writer = BufWriter::new(File::create(path).with_context(|| format!("cannot create {path:?}"))?);
        writeln!(writer, "{}", serde_json::to_string(&self.setup)?)?;
        for event in &self.events {
            writeln!(writer, "{}", serde_json::to_string(event)?)?;
        }
        Ok(writer.flush()?)
    }

    /// Reads a file that [`write_file`](Self::write_file) wrote.
    pub fn read_file(path: &Path) -> anyhow::Result<Self> {
        let mut lines = BufReader::new(File::open(path).with_context(|| format!("cannot open {path:?}"))?).lines();
        let Some(first_line) = lines.next() else { bail!("{path:?} is empty") };
        let setup: Setup = serde_json::from_str(&first_line?).with_context(|| format!("{path:?}, line 1"))?;
        let version = setup.format_version;
        ensure!(version == FORMAT_VERSION, "{path:?} has format_version {version}, expected {FORMAT_VERSION}");
        let events = lines.zip(2..).map(|(line, line_number)| {
            serde_json::from_str(&line?).with_context(|| format!("{path:?}, line {line_number}"))
        });
        Ok(Self { setup, events: events.collect::<anyhow::Result<_>>()? })
    }
}

/// The clock of a run, and the events so far.
pub(crate) struct Recorder {
    origin: Instant,
    events: Mutex<Vec<Event>>,
}

impl Recorder {
    pub fn new() -> Self {
        Self { origin: Instant::now(), events: Mutex::default() }
    }

    pub fn get_time_us(&self) -> u64 {
        self.origin.elapsed().as_micros() as u64
    }

    pub fn record_event(&self, event: Event) {
        self.events.lock().unwrap().push(event);
    }

    pub fn record_incident(&self, message: String) {
        self.record_event(Event::Incident { at_us: self.get_time_us(), message });
    }

    pub fn take_events(&self) -> Vec<Event> {
        std::mem::take(&mut self.events.lock().unwrap())
    }
}
