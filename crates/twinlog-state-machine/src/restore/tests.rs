use bytes::Bytes;
use twinlog_consensus::LogIndex;
use twinlog_core::ClusterVersion;
use twinlog_proto::v1::RestoreStep::{Begin, Cancel, Open};
use twinlog_proto::v1::{RestorePhase, RestoreRequest, RestoreSource, RestoreStep};

use super::*;
use crate::{AppliedState, Command, CommandEncoder, CommandHeader, Cursor, RecordRef};

const SOURCE: RestoreSource = RestoreSource { backup_hash: 7, logical_time: 100, generation: 9, had_recovery: false };

/// A group whose state passes through its encoding after each command.
#[derive(Default)]
struct TestGroup {
    state: AppliedState,
    log: Vec<Bytes>,
}

impl TestGroup {
    fn apply_command(&mut self, command: Bytes) {
        self.state.apply(LogIndex(self.log.len() as u64 + 1), &Command::verify(&command).unwrap());
        self.state = AppliedState::decode(&self.state.encode()).unwrap();
        self.log.push(command);
    }

    /// Returns the number of logged commands.
    fn apply_request(&mut self, request: &RestoreRequest) -> Result<usize, String> {
        let request = RestoreRequest { source: request.source.or(Some(SOURCE)), ..request.clone() };
        let old_length = self.log.len();
        match decide_restore_step(&self.state, &request).map_err(|error| error.message)? {
            RestoreAction::Nothing => {}
            RestoreAction::SetPhase(state) => self.apply_command(CommandEncoder::default().encode_restore_phase(state)),
            RestoreAction::LogCommands(commands) => {
                for command in commands {
                    check_restored_command(&self.state, &command).map_err(|error| error.message)?;
                    self.apply_command(command);
                }
            }
        }
        Ok(self.log.len() - old_length)
    }

    fn restore_from(requests: &[RestoreRequest]) -> Self {
        let mut group = Self::default();
        for request in [&[create_step(Begin)], requests, &[create_step(Open)]].concat() {
            group.apply_request(&request).unwrap();
        }
        group
    }
}

fn create_step(step: RestoreStep) -> RestoreRequest {
    RestoreRequest { step: step.into(), ..RestoreRequest::default() }
}

fn encode_append(offset: u64, timestamp_ms: u64) -> Bytes {
    let header = CommandHeader::new(ClusterVersion::NEWEST, timestamp_ms);
    CommandEncoder::default().encode_append(header, offset, [RecordRef::default()].into_iter())
}

/// `base` has the number of `commands` that its state includes.
fn list_requests(
    commands: &[Bytes],
    base: Option<(usize, &AppliedState)>,
    logged_count: u64,
) -> Result<Vec<RestoreRequest>, RestoreStreamError> {
    let encoder = &mut CommandEncoder::default();
    let mut stream = RestoreStream::new(
        16,
        logged_count,
        |name| name == "backup-1",
        base.map(|(_, state)| state.get_start_offset()),
    );
    base.into_iter().for_each(|(index, state)| stream.add_base_state(index as u64, &state.encode()));
    (1..).zip(commands).try_for_each(|(index, command)| stream.add_entry(encoder, index, command))?;
    stream.finish_entries(encoder)?;
    Ok(std::iter::from_fn(|| stream.pop_request()).collect())
}

/// Returns a group with a trillion trimmed offsets and two cursors.
fn create_trimmed_group() -> TestGroup {
    let (mut group, encoder) = (TestGroup::default(), &mut CommandEncoder::default());
    let cursor = Some(Cursor { offset: 1 << 40, generation: 1, is_holding: true });
    [5, 1 << 40].into_iter().for_each(|offset| group.apply_command(encode_append(offset, 1)));
    group.apply_command(encoder.encode_trim(u64::MAX));
    ["backup-1", "billing"]
        .into_iter()
        .for_each(|name| group.apply_command(encoder.encode_cursor_change(name, cursor)));
    group
}

#[track_caller]
fn assert_trimmed_state(state: &AppliedState) {
    assert_eq!([state.get_start_offset(), state.get_next_offset()], [(1 << 40) + 1; 2]);
    assert_eq!(Vec::from_iter(state.get_cursors().iterate_cursors().map(|(name, _)| name)), ["billing"]);
}

#[test]
fn each_command_is_logged_once_and_only_while_the_group_is_loading() {
    let (mut group, appends) = (TestGroup::default(), [0, 1, 2, 3].map(|offset| encode_append(offset, 1)));
    let [first, second, complete] = &list_requests(&appends, None, 0).unwrap()[..] else {
        panic!("expected 3 requests")
    };
    let overlapping = &list_requests(&appends, None, 1).unwrap()[0];
    let other_source = Some(RestoreSource { logical_time: 101, ..SOURCE });
    let steps = [
        (first, Err("has not begun")),
        (&create_step(Begin), Ok(1)),
        (&RestoreRequest { source: other_source, ..create_step(Begin) }, Ok(0)),
        (&RestoreRequest { source: other_source, ..first.clone() }, Err("has not begun")),
        (second, Err("has restored 0 commands")),
        (first, Ok(2)),
        (&create_step(Cancel), Err("not allowed")),
        (overlapping, Ok(1)),
        (first, Ok(0)),
        (complete, Err("has restored 3 commands")),
        (&create_step(Open), Err("not allowed")),
        (second, Ok(1)),
        (complete, Ok(1)),
        (second, Ok(0)),
        (&create_step(Open), Ok(1)),
        (&create_step(Begin), Ok(0)),
        (complete, Ok(0)),
    ];
    for (index, (request, expected)) in steps.into_iter().enumerate() {
        match (group.apply_request(request), expected) {
            (Err(message), Err(expected)) => assert!(message.contains(expected), "step {index}: {message}"),
            (result, expected) => assert_eq!(result, expected.map_err(String::from), "step {index}"),
        }
        assert_eq!(group.state.is_locked_for_restore(), (1..14).contains(&index), "step {index}");
    }
    assert_eq!((&group.log[1..5], group.state.get_restored_source()), (&appends[..], Some(&SOURCE)));
}

#[test]
fn times_of_the_new_cluster_do_not_date_the_restored_commands() {
    let (mut group, encoder) = (TestGroup::default(), &mut CommandEncoder::default());
    let clock_reading = Some(crate::ClockReading { time_ms: 9000, ..Default::default() });
    let mark = crate::TimeMarkCommand { timestamp_ms: 9000, clock_reading, ..Default::default() };
    group.apply_command(encoder.encode_time_mark(mark));
    group.apply_command(encoder.encode_seal(9001));
    group.apply_request(&create_step(Begin)).unwrap();
    group.apply_command(encode_append(0, 50));
    assert_eq!((group.state.get_last_timestamp_ms(), group.state.get_logical_time()), (50, 50));
}

#[test]
fn restore_does_not_continue_with_other_commands() {
    let mut group = TestGroup::default();
    group.apply_request(&create_step(Begin)).unwrap();
    group.apply_request(&list_requests(&[encode_append(0, 1)], None, 0).unwrap()[0]).unwrap();
    let requests = list_requests(&[encode_append(0, 2), encode_append(1, 2)], None, 1).unwrap();
    assert!(group.apply_request(&requests[0]).unwrap_err().contains("checksum"));
}

#[test]
fn only_a_group_without_records_begins_and_cancels() {
    let mut group = TestGroup::default();
    assert_eq!([Begin, Cancel, Cancel].map(|step| group.apply_request(&create_step(step))), [Ok(1), Ok(1), Ok(0)]);
    group.apply_command(encode_append(0, 1));
    assert_eq!(group.apply_request(&create_step(Begin)), Ok(0));
    assert_eq!(group.state.get_restore_state().phase(), RestorePhase::None);
}

#[test]
fn gap_outside_a_base_is_rejected() {
    let error = list_requests(&[encode_append(0, 1), encode_append(2, 1)], None, 0).unwrap_err();
    assert_eq!(error.to_string(), "the records continue at offset 2, expected 1");
}

#[test]
fn base_restores_trimmed_offsets_and_the_cursors_of_consumers() {
    let original = create_trimmed_group();
    let requests = list_requests(&original.log[..1], Some((1, &original.state)), 0).unwrap();
    assert_trimmed_state(&TestGroup::restore_from(&requests).state);
}

#[test]
fn restored_log_is_restored_again_with_a_base_at_any_index() {
    let original = create_trimmed_group();
    let log = TestGroup::restore_from(&list_requests(&original.log[..1], Some((1, &original.state)), 0).unwrap()).log;
    assert_trimmed_state(&TestGroup::restore_from(&list_requests(&log, None, 0).unwrap()).state);
    let mut prefix = TestGroup::default();
    for command in &log {
        prefix.apply_command(command.clone());
        let requests = list_requests(&log, Some((prefix.log.len(), &prefix.state)), 0).unwrap();
        assert_trimmed_state(&TestGroup::restore_from(&requests).state);
    }
}

#[test]
fn group_with_only_the_first_parts_of_a_base_does_not_complete() {
    let (mut group, part) = (TestGroup::default(), CommandEncoder::default().encode_restore_base(b"part", false));
    let requests = [vec![create_step(Begin)], list_requests(&[part], None, 0).unwrap()].concat();
    let error = requests.iter().try_for_each(|request| group.apply_request(request).map(drop)).unwrap_err();
    assert!(error.contains("only the first parts"), "{error}");
}

#[test]
fn trim_that_the_state_of_a_base_has_is_not_repeated() {
    let original = create_trimmed_group();
    for (state_index, expected_trim_count) in [(2, 1), (3, 0)] {
        let mut prefix = TestGroup::default();
        original.log[..state_index].iter().for_each(|command| prefix.apply_command(command.clone()));
        let encoder = &mut CommandEncoder::default();
        let mut stream = RestoreStream::new(16, 0, |_| false, Some(original.state.get_start_offset()));
        stream.add_base_state(state_index as u64, &prefix.state.encode());
        stream.finish_entries(encoder).unwrap();
        let group = TestGroup::restore_from(&Vec::from_iter(std::iter::from_fn(|| stream.pop_request())));
        let trims = group.log.iter().filter(|command| matches!(Command::parse(command), Ok(Command::Trim { .. })));
        assert_eq!(trims.count(), expected_trim_count, "state_index {state_index}");
        assert_eq!(group.state.get_start_offset(), original.state.get_start_offset());
    }
}
