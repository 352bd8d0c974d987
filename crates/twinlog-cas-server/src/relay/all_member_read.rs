//! Reads etcd in one round trip, by asking all its members at once (journal/witness/all-member-reads.md).
//!
//! A member applies only committed writes, and applies a write before it shows it to any client. So the highest revision of
//! all members includes every write that a client had seen when the relay asked them, and values of at least that revision are
//! linearizable. The members take turns to return the values, and the others return only their revisions. Nothing is cached.
//!
//! Members that are cut from each other would answer that for ever, although they can store nothing. So each batch also starts
//! a linearizable read of the revision, a *confirmation*, and waits for the next one that arrives. Its own confirmation
//! replaces the answer of a slow member.

use std::{
    collections::BTreeSet,
    convert::Infallible,
    pin::pin,
    sync::{
        Arc, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use futures::future::{maybe_done, pending, try_join, try_join_all};
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};
use twinlog_witness::{Key, MemberRevision, Outcome, StoreError, StoreMember};

use super::timeouts::{CHECK_INTERVAL, READ_TIMEOUT};

/// An older list of the members is not used. The relay asks every endpoint that the nodes have, so this matters only if a node
/// gets the endpoint of a new member before the relay does.
const MAX_MEMBERSHIP_AGE: Duration = Duration::from_secs(1);
/// With fewer members, a confirmation takes no further round trip or proves nothing.
const MIN_MEMBER_COUNT: usize = 3;

/// The outcomes of the keys of one request, with the state of the member that has read them.
type Chunk = (MemberRevision, Vec<Outcome>);

pub struct AllMemberReader<M> {
    /// One for each endpoint.
    members: Vec<Arc<Member<M>>>,
    /// The IDs that all members have listed, and when they were asked. `None` after a failed read.
    membership: Mutex<Option<(Instant, Arc<BTreeSet<u64>>)>>,
    batch_count: AtomicUsize,
}

struct Member<M> {
    client: M,
    latest_confirmation: watch::Sender<Option<MemberRevision>>,
}

impl<M: StoreMember> AllMemberReader<M> {
    pub fn new(clients: Vec<M>) -> Self {
        let create_member = |client| Arc::new(Member { client, latest_confirmation: watch::Sender::default() });
        Self {
            members: clients.into_iter().map(create_member).collect(),
            membership: Mutex::default(),
            batch_count: AtomicUsize::new(0),
        }
    }

    fn lock_membership(&self) -> MutexGuard<'_, Option<(Instant, Arc<BTreeSet<u64>>)>> {
        self.membership.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns the IDs of the members, if a read can ask all of them now.
    pub fn find_member_ids(&self) -> Option<Arc<BTreeSet<u64>>> {
        self.lock_membership().clone().filter(|(time, _)| time.elapsed() < MAX_MEMBERSHIP_AGE).map(|(_, ids)| ids)
    }

    /// Checks for ever that the endpoints are the members, and that each has a majority, which one from before a restore lacks.
    pub async fn poll_membership(&self) -> Infallible {
        if self.members.len() < MIN_MEMBER_COUNT {
            return pending().await;
        }
        loop {
            let start_time = Instant::now();
            let member_ids = timeout(MAX_MEMBERSHIP_AGE, self.read_member_ids()).await.ok().flatten();
            *self.lock_membership() = member_ids.map(|member_ids| (start_time, Arc::new(member_ids)));
            sleep(CHECK_INTERVAL).await;
        }
    }

    async fn read_member_ids(&self) -> Option<BTreeSet<u64>> {
        let calls = self.members.iter().map(|member| &member.client);
        let calls = calls.map(|client| try_join(client.read_confirmed_revision(), client.list_member_ids()));
        let replies = try_join_all(calls).await.ok()?;
        let member_ids = BTreeSet::from_iter(replies.iter().map(|(state, _)| state.member_id));
        let is_complete = member_ids.len() == replies.len() && replies.iter().all(|(_, ids)| *ids == member_ids);
        is_complete.then_some(member_ids)
    }

    /// Returns `None` if the caller must make an ordinary read. The member `leader_index` confirms soonest.
    pub async fn read_keys(&self, leader_index: usize, keys: &[Key]) -> Option<Vec<Outcome>> {
        let member_ids = self.find_member_ids()?;
        let outcomes = self.read_from_members(leader_index, keys, &member_ids).await;
        outcomes.inspect_err(|_| *self.lock_membership() = None).ok()?
    }

    async fn read_from_members(
        &self,
        leader_index: usize,
        keys: &[Key],
        member_ids: &BTreeSet<u64>,
    ) -> Result<Option<Vec<Outcome>>, StoreError> {
        // The keys of all batches would keep the garbage collector of one member running.
        let source_index = self.batch_count.fetch_add(1, Ordering::Relaxed) % self.members.len();
        let mut confirmations = self.members[leader_index].latest_confirmation.subscribe();
        let own_confirmation = self.start_confirmation(leader_index);
        let mut source_read = pin!(maybe_done(self.read_values(source_index, keys)));
        let ask_all_members = async {
            let other_indexes = (0..self.members.len()).filter(|index| *index != source_index);
            let read_revision = async |index: usize| {
                self.members[index].client.read_applied_state(&[]).await.map(|(state, _)| (index, state))
            };
            let (others, ()) = tokio::join!(try_join_all(other_indexes.map(read_revision)), source_read.as_mut());
            let others = others?;
            let chunks = source_read.as_mut().output_mut().expect("it is done").as_ref().map_err(Clone::clone)?;
            let _has_sender = confirmations.changed().await.is_ok();
            let cluster_id = confirmations.borrow().expect("a confirmation has arrived").cluster_id;
            let is_complete = |(source_state, _): &Chunk| {
                let states = others.iter().map(|(_, state)| state).chain([source_state]);
                let ids = states.filter(|state| state.cluster_id == cluster_id).map(|state| state.member_id);
                BTreeSet::from_iter(ids) == *member_ids
            };
            let newest = others.iter().max_by_key(|(_, state)| state.revision).copied();
            let error = || StoreError::Unavailable("the endpoints have answered as other members than before".into());
            newest.filter(|_| chunks.iter().all(is_complete)).ok_or_else(error)
        };
        let (newest_index, newest) = tokio::select! {
            biased;
            result = ask_all_members => result?,
            result = own_confirmation => (leader_index, result?),
        };
        let extract_if_current = |chunks: Vec<Chunk>| {
            let is_current =
                |(state, _): &Chunk| state.cluster_id == newest.cluster_id && state.revision >= newest.revision;
            chunks.iter().all(is_current).then(|| chunks.into_iter().flat_map(|(_, outcomes)| outcomes).collect())
        };
        match source_read.take_output().transpose()?.and_then(extract_if_current) {
            Some(outcomes) => Ok(Some(outcomes)),
            // The source is slow, or has not applied the latest write yet.
            None => Ok(extract_if_current(self.read_values(newest_index, keys).await?)),
        }
    }

    async fn read_values(&self, index: usize, keys: &[Key]) -> Result<Vec<Chunk>, StoreError> {
        try_join_all(keys.chunks(M::MAX_KEY_COUNT).map(|keys| self.members[index].client.read_applied_state(keys)))
            .await
    }

    /// The confirmation outlives the returned future, because the next batch waits for it.
    fn start_confirmation(&self, index: usize) -> impl Future<Output = Result<MemberRevision, StoreError>> {
        let member = self.members[index].clone();
        let task = tokio::spawn(timeout(READ_TIMEOUT, async move {
            let confirmed = member.client.read_confirmed_revision().await?;
            member.latest_confirmation.send_replace(Some(confirmed));
            Ok(confirmed)
        }));
        async {
            match task.await {
                Ok(Ok(result)) => result,
                _ => Err(StoreError::Unavailable(format!("no confirmation within {READ_TIMEOUT:?}"))),
            }
        }
    }
}

#[cfg(test)]
mod tests;
