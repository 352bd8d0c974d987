//! Reads of the applied state of one etcd member, from which a relay builds a linearizable read in one round trip.

use std::collections::BTreeSet;

use super::{
    EtcdStore,
    messages::{RangeRequest, Request, ResponseHeader, TRANSACTION_PATH, TransactionRequest, TransactionResponse},
    transaction::decode_outcome,
};
use crate::{Key, Operation, Outcome, StoreError, config::MAX_TRANSACTION_OPERATIONS};

/// The member that has answered, and how far it has applied its log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemberRevision {
    pub cluster_id: u64,
    pub member_id: u64,
    pub revision: i64,
}

/// One process of a replicated store that answers a client only from writes that it has applied itself.
pub trait StoreMember: Send + Sync + 'static {
    /// The most keys of one [`Self::read_applied_state`].
    const MAX_KEY_COUNT: usize;

    /// Reads `keys` at one revision, without asking another member. The result can be arbitrarily old.
    fn read_applied_state(
        &self,
        keys: &[Key],
    ) -> impl Future<Output = Result<(MemberRevision, Vec<Outcome>), StoreError>> + Send;

    /// Reads the revision linearizably, which needs a majority.
    fn read_confirmed_revision(&self) -> impl Future<Output = Result<MemberRevision, StoreError>> + Send;

    /// Returns the IDs of all members that this one knows, including learners, which can be promoted at any time.
    fn list_member_ids(&self) -> impl Future<Output = Result<BTreeSet<u64>, StoreError>> + Send;
}

/// A client of one endpoint of etcd. It needs TLS, because no guard protects its messages.
pub struct EtcdMember(pub(crate) EtcdStore);

impl EtcdMember {
    /// Uses a transaction also for no keys, because `etcd grpc-proxy` answers a serializable range from its cache.
    async fn send_reads(
        &self,
        paths: &[String],
        is_serializable: bool,
    ) -> Result<(MemberRevision, TransactionResponse), StoreError> {
        let encode_read =
            |path: &String| Request::Range(RangeRequest { key: path.clone(), is_serializable, ..Default::default() });
        let on_success = paths.iter().map(|path| encode_read(path).into()).collect();
        let request = TransactionRequest { on_success, ..TransactionRequest::default() };
        let store = &self.0;
        let call = |connection| async move { store.client.send_request(&connection, TRANSACTION_PATH, request).await };
        let response: TransactionResponse = store.run_call(&store.operation_link, call).await?;
        let ResponseHeader { cluster_id, member_id, revision, .. } =
            response.header.clone().ok_or_else(StoreError::new_mismatch)?;
        Ok((MemberRevision { cluster_id, member_id, revision }, response))
    }
}

impl StoreMember for EtcdMember {
    const MAX_KEY_COUNT: usize = MAX_TRANSACTION_OPERATIONS;

    async fn read_applied_state(&self, keys: &[Key]) -> Result<(MemberRevision, Vec<Outcome>), StoreError> {
        let paths = Vec::from_iter(keys.iter().map(|key| key.get_path(&self.0.prefix)));
        let (revision, TransactionResponse { responses, .. }) = self.send_reads(&paths, true).await?;
        let decode_read = |(path, response): (&String, _)| decode_outcome(path, &Operation::Read, response, false);
        let outcomes: Option<Vec<_>> = paths.iter().zip(&responses).map(decode_read).collect();
        Ok((revision, outcomes.filter(|outcomes| outcomes.len() == keys.len()).ok_or_else(StoreError::new_mismatch)?))
    }

    async fn read_confirmed_revision(&self) -> Result<MemberRevision, StoreError> {
        // etcd treats a transaction without a range as serializable.
        let (revision, _) = self.send_reads(&[self.0.client.get_probe_key().into()], false).await?;
        if self.0.member_check.needs_logged_reads() {
            return Err(StoreError::Unavailable("etcd has two voters, so a linearizable read can be stale".into()));
        }
        Ok(revision)
    }

    async fn list_member_ids(&self) -> Result<BTreeSet<u64>, StoreError> {
        let store = &self.0;
        let call = |connection| async move { store.client.list_members(&connection).await };
        Ok(store.run_call(&store.operation_link, call).await?.iter().map(|member| member.id).collect())
    }
}
