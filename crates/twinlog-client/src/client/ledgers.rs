//! Declares ledgers, and looks up the outcomes of payments.

use std::collections::BTreeSet;

use bytes::Bytes;

use crate::{Client, Error, ErrorCode, GetRequest, LedgerChange, LedgersReply, LedgersRequest, RequestOutcome};

/// The attempts to change the ledgers of one group while other callers change them too.
const MAX_CHANGE_ATTEMPTS: usize = 32;

/// A prefix that at least one group has declared.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ledger {
    /// The start of the keys of its accounts.
    pub prefix: Bytes,
    /// The groups that do not enforce it, because its declaration or its removal is unfinished.
    pub missing_groups: Vec<u32>,
}

impl Client {
    /// Makes the keys with `prefix` accounts, which only transfers within that prefix can change. It returns once the
    /// declaration has two copies in every group. After an error it may apply to some groups, so repeat it.
    ///
    /// ```no_run
    /// # use twinlog_client::*;
    /// # async fn run_example(client: Client) -> Result<(), Error> {
    /// client.declare_ledger("eur/").await?;
    /// client.append(AppendRequest::new([NewRecord::open_account("eur/bank", i64::MIN)])).await?;
    /// client.append(AppendRequest::new([NewRecord::open_account("eur/alice", 0)])).await?;
    /// client.transfer("deposit-1", Payer::new("eur/bank"), [Credit::new("eur/alice", 100)]).await?;
    /// # Ok(()) }
    /// ```
    pub async fn declare_ledger(&self, prefix: impl Into<Bytes>) -> Result<(), Error> {
        self.change_ledgers(LedgerChange::Add(prefix.into())).await
    }

    /// Makes the keys with `prefix` ordinary keys again, in every group. Repeat it after an error.
    pub async fn remove_ledger(&self, prefix: impl Into<Bytes>) -> Result<(), Error> {
        self.change_ledgers(LedgerChange::Remove(prefix.into())).await
    }

    /// Returns the ledgers in ascending order of prefix. It needs an answer from every group.
    pub async fn list_ledgers(&self) -> Result<Vec<Ledger>, Error> {
        let read_group = async |client: Client, group| {
            let reply = client.send_ledgers_request(LedgersRequest { group, ..Default::default() }).await?;
            Ok((group, reply.prefixes))
        };
        let mut replies = self.change_groups(self.list_groups().collect(), read_group).await.map_err(|mut error| {
            error.set_outcome(crate::Outcome::NotApplied);
            error
        })?;
        replies.sort_unstable();
        let create_ledger = |prefix: &Bytes| Ledger {
            prefix: prefix.clone(),
            missing_groups: replies.iter().filter(|(_, other)| !other.contains(prefix)).map(|reply| reply.0).collect(),
        };
        let prefixes: BTreeSet<_> = replies.iter().flat_map(|(_, prefixes)| prefixes).collect();
        Ok(prefixes.into_iter().map(create_ledger).collect())
    }

    /// Returns the outcome of `idempotency_key` in `group`, without sending its request again. Linearizable.
    /// With `None`, an attempt that is still in transit can be applied later.
    pub async fn get_outcome(
        &self,
        group: u32,
        idempotency_key: impl Into<Bytes>,
    ) -> Result<Option<RequestOutcome>, Error> {
        let request =
            GetRequest { group: Some(group), idempotency_keys: vec![idempotency_key.into()], ..Default::default() };
        Ok(self.get(request).await?.outcomes.pop().filter(|outcome| *outcome != RequestOutcome::default()))
    }

    fn list_groups(&self) -> std::ops::Range<u32> {
        0..self.get_metadata().groups.len() as u32
    }

    async fn change_ledgers(&self, change: LedgerChange) -> Result<(), Error> {
        // Of two concurrent declarations that overlap, group 0 lets only one reach the other groups.
        self.change_group_ledgers(0, change.clone()).await?;
        let change_group = |client: Client, group| {
            let change = change.clone();
            async move { client.change_group_ledgers(group, change).await }
        };
        self.change_groups(self.list_groups().skip(1).collect(), change_group).await.map(drop).map_err(|mut error| {
            error.set_outcome(crate::Outcome::Unknown);
            error
        })
    }

    /// Declares or removes a ledger in one group only, for example so that a plain write can correct a lost account.
    pub async fn change_group_ledgers(&self, group: u32, change: LedgerChange) -> Result<(), Error> {
        let mut attempt_count = 0;
        loop {
            let request = LedgersRequest { group, ..Default::default() };
            let version = self.send_ledgers_request(request.clone()).await?.version;
            attempt_count += 1;
            match self.send_ledgers_request(LedgersRequest { change: Some(change.clone()), version, ..request }).await {
                Err(error) if error.code() == ErrorCode::ConditionFailed && attempt_count < MAX_CHANGE_ATTEMPTS => {}
                result => return result.map(drop),
            }
        }
    }

    pub(super) async fn send_ledgers_request(&self, request: LedgersRequest) -> Result<LedgersReply, Error> {
        self.execute(request, self.timeout).await.try_into()
    }
}
