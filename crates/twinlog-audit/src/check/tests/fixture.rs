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
pub const FINAL_APPEND_US: u64 = 200;
pub const FINAL_GET_US: u64 = 210;
pub const FINAL_READ_US: u64 = 220;
pub const FIRST_REPLICA_US: u64 = 230;
pub const SECOND_REPLICA_US: u64 = 240;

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
        Record { offset, key: key.into(), value: value.into(), tombstone: value.is_empty() }
    };
    (from_offset..end_offset).map(create_record).collect()
}

pub fn create_failure(code: ErrorCode, is_not_applied: bool, logged: bool) -> Result<Success, Failure> {
    let message = if is_not_applied { "not applied: " } else { "outcome unknown: " };
    Err(Failure { code, is_not_applied, logged, failed_index: 0, message: message.into() })
}

fn create_success(body: Body) -> Result<Success, Failure> {
    Ok(Success { group: 0, generation: 1, term: 1, leader_node_id: 0, body })
}

fn create_acknowledgement(first_offset: u64, copies: u32, balances: &[i64]) -> Result<Success, Failure> {
    let balances = balances.to_vec();
    create_success(Body::Append(Acknowledgement { first_offset, copies, balances, deduplicated: false }))
}

fn create_attempt(start_us: u64, request: Request, reply: Result<Success, Failure>) -> Event {
    let route = Route { node_id: 0, uses_batch: false, no_forward: true };
    Event::Attempt(Attempt { group: 0, generation: 1, route, start_us, end_us: start_us + 5, request, reply })
}

fn create_read(start_us: u64, source: ReadSource, offsets: [u64; 4]) -> Event {
    let [from_offset, start_offset, two_copy_offset, end_offset] = offsets;
    let page = Page { records: get_records(from_offset, end_offset), start_offset, end_offset, two_copy_offset };
    create_attempt(start_us, Request::Read { source, from_offset, max_records: 10 }, create_success(Body::Read(page)))
}

fn create_get(start_us: u64, offsets: [Option<u64>; 2], end_offset: u64) -> Event {
    let records = offsets.map(|offset| offset.and_then(|offset| get_records(offset, offset + 1).pop())).to_vec();
    let request = Request::Get { keys: vec!["run/a".into(), "run/b".into()] };
    create_attempt(start_us, request, create_success(Body::Get { records, end_offset }))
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
        (FINAL_APPEND_US, vec![create_put("", FINAL_APPEND_US, 0)], vec![], create_acknowledgement(7, 2, &[])),
    ];
    let events = appends.into_iter().flat_map(|(id, mutations, conditions, reply)| {
        let producer = Some(ProducerTag { producer_id: "run/producer".into(), sequence: id, after_sequence: 0 });
        let append = Append { id, group: 0, generation: 1, mutations, conditions, producer, min_copies: 0 };
        [Event::Append(append), create_attempt(id, Request::Append { id }, reply)]
    });
    events.collect()
}

pub fn create_window(expectation: Expectation, start_us: u64, end_us: u64) -> Event {
    Event::Window(Window { expectation, groups: vec![0], start_us, end_us })
}

pub fn create_history() -> History {
    let dump: Vec<_> = (1..4).map(|index| (index, format!("{{\"index\":{index},\"first_offset\":{index}}}"))).collect();
    let out_of_range = Request::Read { source: ReadSource::Read, from_offset: 1, max_records: 10 };
    let mut events = create_appends();
    events.extend([
        create_get(GET_US, [Some(0), Some(2)], 3),
        create_attempt(REPEAT_US, Request::Append { id: CONDITIONAL_US }, create_acknowledgement(3, 2, &[])),
        create_read(SOLO_READ_US, ReadSource::Read, [4, 0, 5, 7]),
        create_read(SUBSCRIBE_US, ReadSource::Subscribe, [0, 0, 5, 7]),
        create_attempt(TRIM_US, Request::Trim { before_offset: 2 }, create_success(Body::Trim { start_offset: 2 })),
        create_attempt(OUT_OF_RANGE_US, out_of_range, create_failure(ErrorCode::OffsetOutOfRange, true, false)),
        create_window(Expectation::SlowFlush { node_ids: vec![1], delay_us: 5 }, PUT_US, GET_US),
        create_window(Expectation::NoAcknowledgement, REPEAT_US, SOLO_US),
        create_window(Expectation::SingleCopy, SOLO_US, TRIM_US),
        create_window(Expectation::Progress, SOLO_US, TRIM_US),
        Event::FinalReads { at_us: FINAL_APPEND_US },
        create_get(FINAL_GET_US, [Some(3), None], 8),
        create_read(FINAL_READ_US, ReadSource::Read, [2, 2, 8, 8]),
        create_read(FIRST_REPLICA_US, ReadSource::Replica, [2, 2, 8, 8]),
        create_read(SECOND_REPLICA_US, ReadSource::Replica, [2, 2, 8, 8]),
        Event::Dumps { group: 0, copies: [dump.clone(), dump] },
    ]);
    let setup = Setup::new("run".into(), true, vec![GroupStart { group: 0, generation: 1, end_offset: 0 }]);
    let mut history = History { setup, events };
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

    pub fn get_acknowledgement_mut(&mut self, start_us: u64) -> &mut Acknowledgement {
        let Body::Append(acknowledgement) = &mut self.get_success_mut(start_us).body else {
            panic!("{start_us} is no append")
        };
        acknowledgement
    }

    pub fn get_page_mut(&mut self, start_us: u64) -> &mut Page {
        let Body::Read(page) = &mut self.get_success_mut(start_us).body else { panic!("{start_us} is no read") };
        page
    }

    /// Gives the record at `offset` another value in each page that was requested from `first_start_us` on.
    pub fn replace_value(&mut self, first_start_us: u64, offset: u64, value: &str) {
        for attempt in self.iterate_attempts_mut().filter(|attempt| attempt.start_us >= first_start_us) {
            if let Ok(Success { body: Body::Read(page), .. }) = &mut attempt.reply {
                page.records
                    .iter_mut()
                    .filter(|record| record.offset == offset)
                    .for_each(|record| record.value = value.into());
            }
        }
    }

    /// Moves the final reads to generation 2, in which `SOLO_US` is lost and `NOT_LEADER_US` has its offset.
    pub fn force_recovery(&mut self) {
        self.events.push(Event::ForcedRecovery { group: 0 });
        self.get_attempt_mut(NOT_LEADER_US).reply = create_failure(ErrorCode::Unavailable, false, false);
        self.get_append_mut(FINAL_APPEND_US).generation = 2;
        self.replace_value(FINAL_APPEND_US, 6, "run/80/0/");
        for attempt in self.iterate_attempts_mut().filter(|attempt| attempt.start_us >= FINAL_APPEND_US) {
            attempt.generation = 2;
            attempt.reply.as_mut().unwrap().generation = 2;
        }
    }
}
