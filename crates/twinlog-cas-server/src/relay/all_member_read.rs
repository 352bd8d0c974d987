//! Reads etcd in one round trip, by asking all its members at once (journal/witness/all-member-reads.md).
//!
//! A member applies only committed writes, and applies a write before it shows it to any client. So the highest revision of
//! all members includes every write that a client had seen when the relay asked them, and values of at least that revision are
//! linearizable. One member returns the values, and the others only their revisions. Nothing is cached.
//!
//! Members that are cut from each other would answer that for ever, although they can store nothing. So each batch also starts
//! a linearizable read of the revision, a *confirmation*, and waits for the next one that arrives. Its own confirmation
//! replaces the answer of a slow member.

use std::{
    collections::BTreeSet,
    convert::Infallible,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::Duration,
};

use futures::future::{pending, try_join, try_join_all};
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

pub struct AllMemberReader<M> {
    /// One for each endpoint.
    members: Vec<Arc<Member<M>>>,
    /// The IDs that all members have listed, and when they were asked. `None` after a failed read.
    membership: Mutex<Option<(Instant, Arc<BTreeSet<u64>>)>>,
}

struct Member<M> {
    client: M,
    latest_confirmation: watch::Sender<Option<MemberRevision>>,
}

impl<M: StoreMember> AllMemberReader<M> {
    pub fn new(clients: Vec<M>) -> Self {
        let create_member = |client| Arc::new(Member { client, latest_confirmation: watch::Sender::default() });
        Self { members: clients.into_iter().map(create_member).collect(), membership: Mutex::default() }
    }

    fn lock_membership(&self) -> MutexGuard<'_, Option<(Instant, Arc<BTreeSet<u64>>)>> {
        self.membership.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns the IDs of the members, if a read can ask all of them now.
    pub fn find_member_ids(&self) -> Option<Arc<BTreeSet<u64>>> {
        self.lock_membership().clone().filter(|(time, _)| time.elapsed() < MAX_MEMBERSHIP_AGE).map(|(_, ids)| ids)
    }

    /// Checks for ever that the endpoints are the members, and that all of them answer.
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
        let calls = calls.map(|client| try_join(client.read_applied_state(&[]), client.list_member_ids()));
        let replies = try_join_all(calls).await.ok()?;
        let member_ids = BTreeSet::from_iter(replies.iter().map(|((revision, _), _)| revision.member_id));
        let is_complete = member_ids.len() == replies.len() && replies.iter().all(|(_, ids)| *ids == member_ids);
        is_complete.then_some(member_ids)
    }

    /// Reads `keys` from the member `source_index`. Returns `None` if the caller must make an ordinary read.
    pub async fn read_keys(&self, source_index: usize, keys: &[Key]) -> Option<Vec<Outcome>> {
        let member_ids = self.find_member_ids()?;
        let outcomes = self.read_from_members(source_index, keys, &member_ids).await;
        outcomes.inspect_err(|_| *self.lock_membership() = None).ok()?
    }

    async fn read_from_members(
        &self,
        source_index: usize,
        keys: &[Key],
        member_ids: &BTreeSet<u64>,
    ) -> Result<Option<Vec<Outcome>>, StoreError> {
        let source = &self.members[source_index].client;
        let read_values = || try_join_all(keys.chunks(M::MAX_KEY_COUNT).map(|keys| source.read_applied_state(keys)));
        let (mut chunks, newest) = try_join(read_values(), self.read_newest_revision(source_index, member_ids)).await?;
        let is_current = |(state, _): &(MemberRevision, _)| {
            (state.cluster_id, state.member_id) == (newest.cluster_id, newest.member_id)
                && state.revision >= newest.revision
        };
        // A write has landed between the answers.
        if !chunks.iter().all(is_current) {
            chunks = read_values().await?;
        }
        Ok(chunks.iter().all(is_current).then(|| chunks.into_iter().flat_map(|(_, outcomes)| outcomes).collect()))
    }

    /// Returns the IDs of the source, with a revision that includes every write that another member has shown to a client.
    async fn read_newest_revision(
        &self,
        source_index: usize,
        member_ids: &BTreeSet<u64>,
    ) -> Result<MemberRevision, StoreError> {
        let source = self.members[source_index].clone();
        let mut confirmations = source.latest_confirmation.subscribe();
        // It outlives this batch, because the next one waits for it.
        let own_confirmation = tokio::spawn(timeout(READ_TIMEOUT, async move {
            let confirmed = source.client.read_confirmed_revision().await?;
            source.latest_confirmation.send_replace(Some(confirmed));
            Ok(confirmed)
        }));
        let ask_other_members = async {
            let others = self.members.iter().enumerate().filter(|(index, _)| *index != source_index);
            let replies = try_join_all(others.map(|(_, member)| member.client.read_applied_state(&[]))).await?;
            let _has_sender = confirmations.changed().await.is_ok();
            let confirmed = confirmations.borrow().expect("a confirmation has arrived");
            let states = replies.iter().map(|(state, _)| state);
            let same_cluster = states.clone().filter(|state| state.cluster_id == confirmed.cluster_id);
            if BTreeSet::from_iter(same_cluster.chain([&confirmed]).map(|state| state.member_id)) != *member_ids {
                return Err(StoreError::Unavailable("the endpoints have answered as other members than before".into()));
            }
            Ok(MemberRevision { revision: states.map(|state| state.revision).fold(0, Ord::max), ..confirmed })
        };
        tokio::select! {
            biased;
            result = ask_other_members => result,
            result = own_confirmation => match result {
                Ok(Ok(result)) => result,
                _ => Err(StoreError::Unavailable(format!("no confirmation within {READ_TIMEOUT:?}"))),
            },
        }
    }
}

#[cfg(test)]
mod tests;
