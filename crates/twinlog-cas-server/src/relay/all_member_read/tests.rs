//! Runs the real reader against a model of etcd, in every order of its calls.

use std::{cell::RefCell, pin::pin};

use futures::FutureExt;
use tokio::{sync::oneshot, task::yield_now};
use twinlog_witness::{StoredValue, ValueVersion};

use super::*;

const MEMBER_COUNT: usize = 3;
const SOURCE_INDEX: usize = 0;

/// A call that waits until the test answers it.
struct Call {
    member_index: usize,
    is_confirmation: bool,
    reply: oneshot::Sender<MemberRevision>,
}

type Calls = Arc<Mutex<Vec<Call>>>;

struct MockMember {
    index: usize,
    listed_ids: BTreeSet<u64>,
    calls: Calls,
}

impl MockMember {
    async fn send_call(&self, is_confirmation: bool) -> Result<MemberRevision, StoreError> {
        let (reply, result) = oneshot::channel();
        self.calls.lock().unwrap().push(Call { member_index: self.index, is_confirmation, reply });
        result.await.map_err(|_| StoreError::Unavailable("the call has failed".into()))
    }
}

impl StoreMember for MockMember {
    const MAX_KEY_COUNT: usize = 1;

    async fn read_applied_state(&self, keys: &[Key]) -> Result<(MemberRevision, Vec<Outcome>), StoreError> {
        let state = self.send_call(false).await?;
        let stored = StoredValue { value: vec![state.revision as u8].into(), version: ValueVersion("".into()) };
        Ok((state, vec![Outcome::Found(stored); keys.len()]))
    }

    async fn read_confirmed_revision(&self) -> Result<MemberRevision, StoreError> {
        self.send_call(true).await
    }

    async fn list_member_ids(&self) -> Result<BTreeSet<u64>, StoreError> {
        Ok(self.listed_ids.clone())
    }
}

fn create_reader(listed_ids: BTreeSet<u64>) -> (AllMemberReader<MockMember>, Calls) {
    let calls = Calls::default();
    let create_member = |index| MockMember { index, listed_ids: listed_ids.clone(), calls: calls.clone() };
    (AllMemberReader::new((0..MEMBER_COUNT).map(create_member).collect()), calls)
}

fn create_ready_reader() -> (AllMemberReader<MockMember>, Calls) {
    let (reader, calls) = create_reader([0, 1, 2].into());
    *reader.lock_membership() = Some((Instant::now(), Arc::new([0, 1, 2].into())));
    (reader, calls)
}

fn create_state(member_index: usize, revision: i64) -> MemberRevision {
    MemberRevision { cluster_id: 1, member_id: member_index as u64, revision }
}

/// Polls `read` and the tasks of the confirmations until they wait for a call.
async fn poll_until_blocked<T>(read: &mut (impl Future<Output = T> + Unpin)) -> Option<T> {
    for _ in 0..2 {
        yield_now().await;
        if let Some(result) = read.now_or_never() {
            return Some(result);
        }
    }
    None
}

/// Answers each waiting call for which `find_reply` has a reply.
fn answer_calls(calls: &Calls, find_reply: impl Fn(&Call) -> Option<MemberRevision>) {
    for call in calls.lock().unwrap().extract_if(.., |call| find_reply(call).is_some()) {
        let reply = find_reply(&call).unwrap();
        let _was_abandoned = call.reply.send(reply).is_err();
    }
}

/// Enumerates all sequences of choices, one for each run.
#[derive(Default)]
struct Choices {
    /// The chosen index and the number of options, for each choice of the current run.
    path: RefCell<Vec<(usize, usize)>>,
    depth: RefCell<usize>,
}

impl Choices {
    fn choose(&self, option_count: usize) -> usize {
        let (mut path, depth) = (self.path.borrow_mut(), self.depth.replace_with(|depth| *depth + 1));
        if depth == path.len() {
            path.push((0, option_count));
        }
        assert_eq!(path[depth].1, option_count, "a run is not deterministic");
        path[depth].0
    }

    /// Returns false after the last run.
    fn start_next_run(&self) -> bool {
        let mut path = self.path.borrow_mut();
        self.depth.replace(0);
        while path.pop_if(|(index, option_count)| *index + 1 == *option_count).is_some() {}
        path.last_mut().map(|(index, _)| *index += 1).is_some()
    }
}

/// Returns whether the read has returned values. A write has committed, and any members have applied it and shown it to a
/// client. The others apply it at any time. A confirmation from before that write is still on its way.
async fn run_read(choices: &Choices, key_count: usize) -> bool {
    let (reader, calls) = create_ready_reader();
    let mut applied_revisions = [(); MEMBER_COUNT].map(|()| choices.choose(2) as i64);
    let shown_revision = applied_revisions.into_iter().max().unwrap();
    let keys = vec![Key::Named("identity/1".into()); key_count];
    let (mut read, mut has_earlier_confirmation) = (pin!(reader.read_keys(SOURCE_INDEX, &keys)), true);
    loop {
        if let Some(outcomes) = poll_until_blocked(&mut read).await {
            for outcome in outcomes.iter().flatten() {
                let Outcome::Found(stored) = outcome else { panic!("{outcome:?}") };
                assert!(i64::from(stored.value[0]) >= shown_revision, "stale value: {:?}", choices.path);
            }
            return outcomes.is_some_and(|outcomes| outcomes.len() == key_count);
        }
        let mut calls = calls.lock().unwrap();
        calls.retain(|call| !call.reply.is_closed());
        calls.sort_by_key(|call| (call.member_index, call.is_confirmation));
        let index = choices.choose(calls.len() + usize::from(has_earlier_confirmation));
        if index == calls.len() {
            has_earlier_confirmation = false;
            reader.members[SOURCE_INDEX].latest_confirmation.send_replace(Some(create_state(SOURCE_INDEX, 0)));
            continue;
        }
        let call = calls.remove(index);
        let revision = &mut applied_revisions[call.member_index];
        if *revision == 0 && (call.is_confirmation || choices.choose(2) == 1) {
            *revision = 1;
        }
        call.reply.send(create_state(call.member_index, *revision)).unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn no_order_of_the_answers_hides_a_write_that_any_member_has_shown() {
    for key_count in [1, 2] {
        let (choices, mut counts) = (Choices::default(), [0; 2]);
        loop {
            counts[usize::from(run_read(&choices, key_count).await)] += 1;
            if !choices.start_next_run() {
                break;
            }
        }
        let [fallback_count, answered_count] = counts;
        assert!(fallback_count > 0 && answered_count > 1000, "{counts:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn members_without_a_majority_answer_only_until_the_confirmations_on_their_way_have_arrived() {
    let (reader, calls) = create_ready_reader();
    let keys = [Key::Named("identity/1".into())];
    for has_earlier_confirmation in [true, false] {
        let mut read = pin!(reader.read_keys(SOURCE_INDEX, &keys));
        assert_eq!(poll_until_blocked(&mut read).await, None);
        answer_calls(&calls, |call| (!call.is_confirmation).then(|| create_state(call.member_index, 1)));
        assert_eq!(poll_until_blocked(&mut read).await, None);
        if has_earlier_confirmation {
            reader.members[SOURCE_INDEX].latest_confirmation.send_replace(Some(create_state(SOURCE_INDEX, 1)));
        }
        assert_eq!(read.await.is_some(), has_earlier_confirmation);
    }
}

#[tokio::test(start_paused = true)]
async fn own_confirmation_replaces_a_silent_member() {
    let (reader, calls) = create_ready_reader();
    let keys = [Key::Named("identity/1".into())];
    let mut read = pin!(reader.read_keys(SOURCE_INDEX, &keys));
    assert_eq!(poll_until_blocked(&mut read).await, None);
    answer_calls(&calls, |call| (call.member_index < 2).then(|| create_state(call.member_index, 1)));
    assert!(poll_until_blocked(&mut read).await.unwrap().is_some());
}

/// A load balancer can send two calls to one member, and a restored member can have any revision.
#[tokio::test(start_paused = true)]
async fn answer_of_another_member_or_cluster_counts_for_nothing() {
    let changes: [fn(MemberRevision) -> MemberRevision; 2] = [
        |state| MemberRevision { member_id: (state.member_id + 1) % 3, ..state },
        |state| MemberRevision { cluster_id: 2, ..state },
    ];
    for (change_state, changed_index) in changes.into_iter().flat_map(|change| [(change, 0), (change, 1)]) {
        let (reader, calls) = create_ready_reader();
        let keys = [Key::Named("identity/1".into())];
        let mut read = pin!(reader.read_keys(SOURCE_INDEX, &keys));
        let outcomes = loop {
            if let Some(outcomes) = poll_until_blocked(&mut read).await {
                break outcomes;
            }
            reader.members[SOURCE_INDEX].latest_confirmation.send_replace(Some(create_state(SOURCE_INDEX, 1)));
            answer_calls(&calls, |call| {
                let state = (!call.is_confirmation).then(|| create_state(call.member_index, 1))?;
                Some(if call.member_index == changed_index { change_state(state) } else { state })
            });
        };
        assert_eq!(outcomes, None);
    }
}

#[tokio::test(start_paused = true)]
async fn endpoints_must_be_all_members_by_a_recent_list() {
    for (listed_ids, answering_indexes, is_usable) in
        [(0..3, [0, 1, 2], true), (0..4, [0, 1, 2], false), (0..3, [0, 1, 1], false), (0..2, [0, 1, 1], false)]
    {
        let (reader, calls) = create_reader(listed_ids.collect());
        let mut poll = pin!(reader.poll_membership());
        poll_until_blocked(&mut poll).await;
        answer_calls(&calls, |call| Some(create_state(answering_indexes[call.member_index], 1)));
        poll_until_blocked(&mut poll).await;
        assert_eq!(reader.find_member_ids().is_some(), is_usable);
        sleep(MAX_MEMBERSHIP_AGE).await;
        assert_eq!(reader.find_member_ids(), None);
    }
}
