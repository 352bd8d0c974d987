//! Explores every interleaving of one cursor with the sweeps of its leaders, and checks X20: the cursor never passes the record of a
//! credit while the replica of its other end lacks that.

use std::collections::HashSet;
use std::time::Duration;

use super::*;

const OWN_GROUP: GroupId = GroupId(0);
const PARTNERS: [GroupId; 2] = [GroupId(1), GroupId(2)];
const GROUP_COUNT: usize = 3;
const TICK: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug)]
enum Action {
    Tick,
    /// Logs a credit that relies on a tail of the group.
    LogCredit(GroupId),
    /// The replica of the group flushes all that its tail has.
    Replicate(GroupId),
    CheckCursor,
    /// Another leader of the node requests a sweep.
    RequestSweep,
    AnswerProbe(usize),
    ReceiveAnswer(usize),
    Elect {
        is_same_node: bool,
    },
}

#[derive(Clone, Copy, Debug)]
struct Record {
    partner: GroupId,
    is_replicated: bool,
    is_committed: bool,
}

#[derive(Clone, Copy)]
struct Budget {
    record_count: usize,
    tick_count: u64,
    election_count: u64,
}

#[derive(Default)]
struct World {
    cursors: RepairCursors,
    tick_count: u64,
    /// A leader checks its cursor once per tick.
    is_checked: bool,
    advance_count: usize,
    term: u64,
    records: Vec<Record>,
    cursor_offset: Option<u64>,
    /// Each with its answer, once that is on its way.
    probes: Vec<(GroupId, Option<u64>)>,
}

impl World {
    fn list_actions(&self, budget: Budget) -> Vec<Action> {
        let mut actions = vec![Action::RequestSweep];
        actions.extend((!self.is_checked).then_some(Action::CheckCursor));
        actions.extend(PARTNERS.map(Action::Replicate));
        actions.extend((self.tick_count < budget.tick_count).then_some(Action::Tick));
        // The partners are symmetric, so the first credit needs only one.
        let credits = PARTNERS.map(Action::LogCredit).into_iter().take(self.records.len() + 1);
        actions.extend(credits.filter(|_| self.records.len() < budget.record_count));
        actions.extend(
            [true, false]
                .map(|is_same_node| Action::Elect { is_same_node })
                .into_iter()
                .filter(|_| self.term < budget.election_count),
        );
        let get_probe_action = |(index, (_, answer)): (usize, &(_, Option<u64>))| match answer {
            None => Action::AnswerProbe(index),
            Some(_) => Action::ReceiveAnswer(index),
        };
        actions.extend(self.probes.iter().enumerate().map(get_probe_action));
        actions
    }

    fn apply_action(&mut self, action: Action) {
        let (now, leadership) = (MonotonicTime(1) + TICK * self.tick_count as u32, (OWN_GROUP, Term(self.term)));
        match action {
            Action::Tick => {
                (self.tick_count, self.is_checked) = (self.tick_count + 1, false);
                self.records.iter_mut().for_each(|record| record.is_committed = true);
            }
            Action::LogCredit(partner) => {
                if self.cursor_offset.is_none() {
                    self.cursor_offset = Some(self.records.len() as u64);
                    self.cursors.record_new_cursor(now, leadership);
                }
                self.cursors.record_use(now, leadership, SweepScope::Group(partner));
                self.records.push(Record { partner, is_replicated: false, is_committed: false });
            }
            Action::Replicate(partner) => {
                self.records.iter_mut().for_each(|record| record.is_replicated |= record.partner == partner)
            }
            Action::CheckCursor => self.check_cursor(now, leadership),
            Action::RequestSweep => self.cursors.request_sweep(now, GROUP_COUNT),
            Action::AnswerProbe(index) => {
                // The logical time of a record is its offset.
                let (group_id, answer) = &mut self.probes[index];
                let offset =
                    self.records.iter().position(|record| record.partner == *group_id && !record.is_replicated);
                *answer = Some(offset.map_or(u64::MAX, |offset| offset as u64));
            }
            Action::ReceiveAnswer(index) => {
                let (group_id, answer) = self.probes.remove(index);
                self.cursors.record_passed_probe(now, group_id, answer.unwrap());
            }
            Action::Elect { is_same_node } => {
                self.term += 1;
                if !is_same_node {
                    (self.cursors, self.probes) = Default::default();
                }
            }
        }
        while let Some(group_id) = self.cursors.take_due_probe(now) {
            match group_id {
                OWN_GROUP => self.cursors.record_passed_probe(now, group_id, u64::MAX),
                _ => self.probes.push((group_id, None)),
            }
        }
    }

    fn check_cursor(&mut self, now: MonotonicTime, leadership: Leadership) {
        self.is_checked = true;
        let Some(offset) = self.cursor_offset else { return self.cursors.forget_cursor(OWN_GROUP) };
        let end_offset = self.records.iter().filter(|record| record.is_committed).count() as u64;
        match self.cursors.poll_release(now, leadership, offset..end_offset, true) {
            Some(CursorRelease::Delete) => return self.cursor_offset = None,
            Some(CursorRelease::Advance(mut search)) => {
                while !search.offsets.is_empty() {
                    search.narrow_offsets(Some(search.get_next_offset()));
                }
                self.advance_count += usize::from(search.offsets.start > offset);
                self.cursor_offset = Some(offset.max(search.offsets.start));
            }
            None => {}
        }
        self.cursors.request_sweep(now, GROUP_COUNT);
    }

    fn get_fingerprint(&self) -> String {
        let Self { cursors, tick_count, is_checked, term, records, cursor_offset, probes, .. } = self;
        let limit = cursors.trim_limits.get(&OWN_GROUP);
        let limit = limit.map(|limit| (limit.term, limit.used_at, limit.sampled_at, limit.sampled_offset));
        format!("{:?}", (&cursors.sweep, limit, tick_count, is_checked, term, records, cursor_offset, probes))
    }
}

/// Returns in how many states the cursor has been deleted, and has advanced.
fn explore_states(budget: Budget) -> (usize, usize) {
    let (mut paths, mut fingerprints) = (vec![Vec::new()], HashSet::new());
    let (mut deletion_count, mut advance_count) = (0, 0);
    while let Some(path) = paths.pop() {
        let mut world = World::default();
        path.iter().for_each(|action| world.apply_action(*action));
        if !fingerprints.insert(world.get_fingerprint()) {
            continue;
        }
        let released_count = world.cursor_offset.map_or(world.records.len(), |offset| offset as usize);
        assert!(world.records[..released_count].iter().all(|record| record.is_replicated), "{path:?}");
        deletion_count += usize::from(released_count > 0 && world.cursor_offset.is_none());
        advance_count += usize::from(world.advance_count > 0);
        paths.extend(world.list_actions(budget).into_iter().map(|action| [&path[..], &[action]].concat()));
    }
    println!("{} states", fingerprints.len());
    (deletion_count, advance_count)
}

#[test]
fn inherited_cursor_keeps_each_credit_until_the_replica_of_its_other_end_has_it() {
    assert!(explore_states(Budget { record_count: 1, tick_count: 4, election_count: 1 }).0 > 0);
}

#[test]
fn advancing_cursor_keeps_each_credit_until_the_replica_of_its_other_end_has_it() {
    assert!(explore_states(Budget { record_count: 2, tick_count: 3, election_count: 0 }).1 > 0);
}
