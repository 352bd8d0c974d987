//! A short correct history of one group, whose events the tests change.
//!
//! Each attempt is named by its start time, and takes 5 us.

use crate::history::*;

pub const PUT_US: u64 = 10;
pub const TRANSFER_US: u64 = 20;
pub const GET_US: u64 = 30;
pub const CONDITIONAL_US: u64 = 40;
pub const REPEAT_US: u64 = 50;
pub const REFUSAL_US: u64 = 60;
pub const OVERDRAFT_US: u64 = 70;
pub const NOT_LEADER_US: u64 = 80;
pub const UNKNOWN_US: u64 = 90;
pub const SOLO_US: u64 = 100;
pub const SOLO_READ_US: u64 = 110;
pub const SUBSCRIBE_US: u64 = 120;
pub const TRIM_US: u64 = 130;
pub const OUT_OF_RANGE_US: u64 = 140;
pub const REFUSAL_REPEAT_US: u64 = 150;
pub const MISMATCH_US: u64 = 160;
pub const FINAL_APPEND_US: u64 = 200;
pub const FINAL_GET_US: u64 = 210;
pub const FINAL_READ_US: u64 = 220;
pub const FIRST_REPLICA_US: u64 = 230;
pub const SECOND_REPLICA_US: u64 = 240;
pub const FINAL_SCAN_US: u64 = 250;

pub const START_UNIX_MS: u64 = 1_800_000_000_000;

fn create_first_attributes() -> Attributes {
    Attributes { headers: vec![("trace".into(), "1".into()), ("trace".into(), "2".into())], expires: false }
}

/// Returns the records of the log from `from_offset` up to `end_offset`.
pub fn get_records(from_offset: u64, end_offset: u64) -> Vec<Record> {
    let contents = [
        ("run/a", "run/10/0/"),
        ("run/balance", "7"),
        ("run/b", "run/20/1/"),
        ("run/a", "run/40/0/"),
        ("run/b", ""),
        ("", "run/90/0/"),
        ("", "run/100/0/"),
        ("", "run/200/0/"),
    ];
    let create_record = |offset: u64| {
        let (key, value) = contents[offset as usize];
        Record {
            offset,
            key: key.into(),
            value: value.into(),
            tombstone: value.is_empty(),
            attributes: if offset == 0 { create_first_attributes() } else { Attributes::default() },
            timestamp: START_UNIX_MS,
            last_in_append: ![1, 3].contains(&offset),
            delta: (offset == 1).then_some(7),
            previous_offset: None,
        }
    };
    (from_offset..end_offset).map(create_record).collect()
}

pub fn create_failure(code: ErrorCode, is_not_applied: bool, logged: bool) -> Result<Success, Failure> {
    let message = if is_not_applied { "not applied: " } else { "outcome unknown: " };
    Err(Failure { code, is_not_applied, logged, message: message.into(), ..Default::default() })
}

fn create_success(body: Body) -> Result<Success, Failure> {
    Ok(Success { group: 0, generation: 1, term: 1, leader_node_id: 0, body })
}

pub fn create_acknowledgement(first_offset: u64, copies: u32, balances: &[i64]) -> Result<Success, Failure> {
    let balances = balances.to_vec();
    create_success(Body::Append(Acknowledgement { first_offset, copies, balances, deduplicated: false }))
}

fn create_attempt(start_us: u64, request: Request, reply: Result<Success, Failure>) -> Event {
    let route = Route { node_id: 0, uses_batch: false, no_forward: true };
    Event::Attempt(Attempt { group: 0, generation: 1, route, start_us, end_us: start_us + 5, request, reply })
}

fn create_read(start_us: u64, source: ReadSource, offsets: [u64; 4]) -> Event {
    let [from_offset, start_offset, two_copy_offset, end_offset] = offsets;
    let records = get_records(from_offset, end_offset);
    let starts_inside_append = [2, 4].contains(&from_offset);
    let page = Page { records, start_offset, end_offset, two_copy_offset, incomplete: false, starts_inside_append };
    create_attempt(
        start_us,
        Request::Read { source, from_offset, max_records: 10, max_bytes: 0 },
        create_success(Body::Read(page)),
    )
}

fn create_get(start_us: u64, offsets: [Option<u64>; 2], end_offset: u64) -> Event {
    let records = offsets.map(|offset| offset.and_then(|offset| get_records(offset, offset + 1).pop())).to_vec();
    let request = Request::Get { keys: vec!["run/a".into(), "run/b".into()] };
    create_attempt(start_us, request, create_success(Body::Get { records, end_offset }))
}

fn create_final_scan() -> Event {
    let records = [get_records(1, 2), get_records(3, 4)].concat();
    let page = Page { records, start_offset: 2, end_offset: 8, two_copy_offset: 8, ..Default::default() };
    create_attempt(FINAL_SCAN_US, Request::Scan { prefix: "run/".into() }, create_success(Body::Scan(page)))
}

pub fn create_append_request(id: u64) -> Request {
    Request::Append { id, min_copies: 0 }
}

fn create_appends() -> Vec<Event> {
    let create_put = |key: &str, id, index| Mutation::Put { key: key.into(), value: format!("run/{id}/{index}/") };
    let create_add = |delta| Mutation::Add { key: "run/balance".into(), delta, minimum: Some(0) };
    let version_0 = Condition::KeyVersion { key: "run/a".into(), version: 0 };
    let appends = [
        (PUT_US, vec![create_put("run/a", PUT_US, 0)], vec![], create_acknowledgement(0, 2, &[])),
        (
            TRANSFER_US,
            vec![create_add(7), create_put("run/b", TRANSFER_US, 1)],
            vec![],
            create_acknowledgement(1, 2, &[7]),
        ),
        (
            CONDITIONAL_US,
            vec![create_put("run/a", CONDITIONAL_US, 0), Mutation::Delete { key: "run/b".into() }],
            vec![version_0.clone()],
            create_acknowledgement(3, 2, &[]),
        ),
        (
            REFUSAL_US,
            vec![create_put("", REFUSAL_US, 0)],
            vec![version_0],
            create_failure(ErrorCode::ConditionFailed, true, true),
        ),
        (
            OVERDRAFT_US,
            vec![create_add(-8), create_put("", OVERDRAFT_US, 1)],
            vec![],
            create_failure(ErrorCode::Overdraft, true, true),
        ),
        (
            NOT_LEADER_US,
            vec![create_put("", NOT_LEADER_US, 0)],
            vec![],
            create_failure(ErrorCode::NotLeader, true, false),
        ),
        (
            UNKNOWN_US,
            vec![create_put("", UNKNOWN_US, 0)],
            vec![],
            create_failure(ErrorCode::DeadlineExceeded, false, false),
        ),
        (SOLO_US, vec![create_put("", SOLO_US, 0)], vec![], create_acknowledgement(6, 1, &[])),
        (
            MISMATCH_US,
            vec![create_put("", MISMATCH_US, 0)],
            vec![],
            create_failure(ErrorCode::IdempotencyMismatch, true, false),
        ),
        (FINAL_APPEND_US, vec![create_put("", FINAL_APPEND_US, 0)], vec![], create_acknowledgement(7, 2, &[])),
    ];
    let events = appends.into_iter().flat_map(|(id, mutations, conditions, reply)| {
        let idempotency_key = match id {
            PUT_US | MISMATCH_US => Some("first".to_owned()),
            REFUSAL_US | NOT_LEADER_US => Some(id.to_string()),
            _ => None,
        };
        let tag = ProducerTag { producer_id: "run/producer".into(), sequence: id, after_sequence: 0 };
        let producer = idempotency_key.is_none().then_some(tag);
        let first_attributes = if id == PUT_US { create_first_attributes() } else { Attributes::default() };
        let attributes = vec![first_attributes; mutations.len()];
        let append = Append { id, group: 0, mutations, attributes, conditions, producer, idempotency_key };
        [Event::Append(append), create_attempt(id, create_append_request(id), reply)]
    });
    events.collect()
}

pub fn create_window(expectation: Expectation, start_us: u64, end_us: u64) -> Event {
    Event::Window(Window { expectation, groups: vec![0], start_us, end_us })
}

pub fn create_history() -> History {
    let dump: Vec<_> = (1..4).map(|index| (index, format!("{{\"index\":{index},\"first_offset\":{index}}}"))).collect();
    let out_of_range = Request::Read { source: ReadSource::Read, from_offset: 1, max_records: 10, max_bytes: 0 };
    let mut events = create_appends();
    events.extend([
        create_get(GET_US, [Some(0), Some(2)], 3),
        create_attempt(REPEAT_US, create_append_request(CONDITIONAL_US), create_acknowledgement(3, 2, &[])),
        create_read(SOLO_READ_US, ReadSource::Read, [4, 0, 5, 7]),
        create_read(SUBSCRIBE_US, ReadSource::Subscribe, [0, 0, 5, 7]),
        create_attempt(TRIM_US, Request::Trim { before_offset: 2 }, create_success(Body::Trim { start_offset: 2 })),
        create_attempt(OUT_OF_RANGE_US, out_of_range, create_failure(ErrorCode::OffsetOutOfRange, true, false)),
        create_attempt(
            REFUSAL_REPEAT_US,
            create_append_request(REFUSAL_US),
            create_failure(ErrorCode::ConditionFailed, true, true),
        ),
        create_window(Expectation::InactiveProcess { node_id: 2 }, PUT_US, TRIM_US),
        create_window(Expectation::SlowFlush { node_ids: vec![1], delay_us: 5 }, PUT_US, GET_US),
        create_window(Expectation::NoAcknowledgement, REPEAT_US, SOLO_US),
        create_window(Expectation::SingleCopy, SOLO_US, TRIM_US),
        create_window(Expectation::Progress, SOLO_US, TRIM_US),
        Event::FinalReads { at_us: FINAL_APPEND_US },
        create_get(FINAL_GET_US, [Some(3), None], 8),
        create_read(FINAL_READ_US, ReadSource::Read, [2, 2, 8, 8]),
        create_read(FIRST_REPLICA_US, ReadSource::Replica, [2, 2, 8, 8]),
        create_read(SECOND_REPLICA_US, ReadSource::Replica, [2, 2, 8, 8]),
        create_final_scan(),
        Event::Dumps { group: 0, copies: [dump.clone(), dump] },
    ]);
    let setup = Setup::new("run".into(), true, vec![GroupStart { group: 0, generation: 1, end_offset: 0 }]);
    let mut history = History { setup: Setup { start_unix_ms: START_UNIX_MS, ..setup }, events };
    history.get_failure_mut(REFUSAL_REPEAT_US).deduplicated = true;
    history.get_acknowledgement_mut(REPEAT_US).deduplicated = true;
    history.get_attempt_mut(SECOND_REPLICA_US).route.node_id = 1;
    history
}

impl History {
    pub fn iterate_attempts_mut(&mut self) -> impl Iterator<Item = &mut Attempt> {
        self.events
            .iter_mut()
            .filter_map(|event| if let Event::Attempt(attempt) = event { Some(attempt) } else { None })
    }

    pub fn get_attempt_mut(&mut self, start_us: u64) -> &mut Attempt {
        self.iterate_attempts_mut().find(|attempt| attempt.start_us == start_us).unwrap()
    }

    pub fn get_append_mut(&mut self, id: u64) -> &mut Append {
        let mut appends = self
            .events
            .iter_mut()
            .filter_map(|event| if let Event::Append(append) = event { Some(append) } else { None });
        appends.find(|append| append.id == id).unwrap()
    }

    pub fn get_success_mut(&mut self, start_us: u64) -> &mut Success {
        self.get_attempt_mut(start_us).reply.as_mut().unwrap()
    }

    pub fn get_failure_mut(&mut self, start_us: u64) -> &mut Failure {
        self.get_attempt_mut(start_us).reply.as_mut().unwrap_err()
    }

    pub fn get_acknowledgement_mut(&mut self, start_us: u64) -> &mut Acknowledgement {
        let Body::Append(acknowledgement) = &mut self.get_success_mut(start_us).body else {
            panic!("{start_us} is no append")
        };
        acknowledgement
    }

    pub fn get_page_mut(&mut self, start_us: u64) -> &mut Page {
        let (Body::Read(page) | Body::Scan(page)) = &mut self.get_success_mut(start_us).body else {
            panic!("{start_us} is no read")
        };
        page
    }

    /// Changes the record at `offset` in each reply that was requested from `first_start_us` on.
    pub fn change_record(&mut self, first_start_us: u64, offset: u64, change: impl Fn(&mut Record)) {
        for attempt in self.iterate_attempts_mut().filter(|attempt| attempt.start_us >= first_start_us) {
            let records: Vec<_> = match attempt.reply.as_mut().map(|success| &mut success.body) {
                Ok(Body::Read(page) | Body::Scan(page)) => page.records.iter_mut().collect(),
                Ok(Body::Get { records, .. }) => records.iter_mut().flatten().collect(),
                _ => continue,
            };
            records.into_iter().filter(|record| record.offset == offset).for_each(&change);
        }
    }

    pub fn replace_value(&mut self, first_start_us: u64, offset: u64, value: &str) {
        self.change_record(first_start_us, offset, |record| record.value = value.into());
    }

    /// Moves the final reads to generation 2, in which `SOLO_US` is lost and `NOT_LEADER_US` has its offset.
    pub fn force_recovery(&mut self) {
        self.events.push(Event::ForcedRecovery { group: 0 });
        self.get_attempt_mut(NOT_LEADER_US).reply = create_failure(ErrorCode::Unavailable, false, false);
        self.replace_value(FINAL_APPEND_US, 6, "run/80/0/");
        for attempt in self.iterate_attempts_mut().filter(|attempt| attempt.start_us >= FINAL_APPEND_US) {
            attempt.generation = 2;
            attempt.reply.as_mut().unwrap().generation = 2;
        }
    }
}
