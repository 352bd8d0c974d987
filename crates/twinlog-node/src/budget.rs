//! Accounts for the memory that requests and replies occupy, per stream, per client address and per node.

use std::{
    collections::HashMap,
    hash::Hash,
    net::{IpAddr, SocketAddr},
    sync::{
        Arc, Mutex, PoisonError, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use twinlog_net::MAX_STREAMS_PER_CONNECTION;
use twinlog_proto::limits::MAX_MESSAGE_BYTES;

use crate::ClientLimits;

/// Calls and replies leave this much of a budget free, so that the node can still read a message and refuse its calls.
const HEADROOM_BYTES: usize = MAX_MESSAGE_BYTES;
/// A gRPC library queues a call without any error while its connection is at the limit of streams. So half of them
/// are kept for calls that end by themselves.
pub(crate) const MAX_LONG_CALLS_PER_CONNECTION: usize = MAX_STREAMS_PER_CONNECTION as usize / 2;
const NODE_SCOPE: &str = "node (limits.max_buffer_mb)";
const ADDRESS_SCOPE: &str = "client address (limits.max_buffer_per_address_mb)";
const STREAM_SCOPE: &str = "stream (half of limits.max_buffer_per_address_mb)";

/// Decides how much of a budget may be in use for a charge to be admitted. Readers can so never exclude writers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Priority {
    NewSubscription,
    SubscriptionReply,
    ReadReply,
    Call,
}

impl Priority {
    /// Returns the part of `limit_bytes` that is open to this priority.
    fn get_limit_bytes(self, limit_bytes: usize) -> usize {
        let eighths = match self {
            Self::NewSubscription => 5,
            Self::SubscriptionReply => 6,
            Self::ReadReply => 7,
            Self::Call => 8,
        };
        limit_bytes.saturating_sub(HEADROOM_BYTES) / 8 * eighths
    }
}

/// A charge that would exceed a limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the {scope} has {used_bytes} bytes of requests and replies buffered, and its limit for this use is {limit_bytes}"
)]
pub(crate) struct BudgetExceeded {
    scope: &'static str,
    used_bytes: usize,
    limit_bytes: usize,
}

/// A limit on buffered bytes. A charge also counts toward every ancestor.
#[derive(Debug)]
pub(crate) struct Budget {
    scope: &'static str,
    limit_bytes: usize,
    used_bytes: AtomicUsize,
    parent: Option<Arc<Budget>>,
}

impl Budget {
    pub fn new(scope: &'static str, limit_bytes: usize, parent: Option<Arc<Budget>>) -> Arc<Self> {
        Arc::new(Self { scope, limit_bytes, used_bytes: AtomicUsize::new(0), parent })
    }

    /// Returns the sum of the charges.
    pub fn get_used_bytes(&self) -> usize {
        self.used_bytes.load(Relaxed)
    }

    /// Checks that this budget and its ancestors admit `byte_count` more bytes of `priority`.
    pub fn check_capacity_for(&self, priority: Priority, byte_count: usize) -> Result<(), BudgetExceeded> {
        self.check_capacity(byte_count, |limit_bytes| priority.get_limit_bytes(limit_bytes))
    }

    fn check_capacity(&self, byte_count: usize, reduce_limit: impl Fn(usize) -> usize) -> Result<(), BudgetExceeded> {
        for budget in self.iterate_ancestors() {
            let (used_bytes, limit_bytes) = (budget.get_used_bytes(), reduce_limit(budget.limit_bytes));
            if used_bytes + byte_count > limit_bytes {
                return Err(BudgetExceeded { scope: budget.scope, used_bytes, limit_bytes });
            }
        }
        Ok(())
    }

    /// Charges `byte_count` bytes if they fit, the headroom included.
    pub fn try_charge(self: &Arc<Self>, byte_count: usize) -> Result<Charge, BudgetExceeded> {
        self.check_capacity(byte_count, |limit_bytes| limit_bytes).map(|()| self.force_charge(byte_count))
    }

    /// Charges `byte_count` bytes even beyond the limit, for memory that is bounded in another way.
    pub fn force_charge(self: &Arc<Self>, byte_count: usize) -> Charge {
        let mut charge = Charge { budget: self.clone(), byte_count: 0 };
        charge.set_byte_count(byte_count);
        charge
    }

    fn iterate_ancestors(&self) -> impl Iterator<Item = &Self> {
        std::iter::successors(Some(self), |budget| budget.parent.as_deref())
    }
}

/// Bytes that count toward a [`Budget`] until this value is dropped.
#[derive(Debug)]
pub(crate) struct Charge {
    budget: Arc<Budget>,
    byte_count: usize,
}

impl Charge {
    /// Returns the size of the charge.
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Changes the charge, even beyond the limit.
    pub fn set_byte_count(&mut self, byte_count: usize) {
        let difference = byte_count.wrapping_sub(std::mem::replace(&mut self.byte_count, byte_count));
        for budget in self.budget.iterate_ancestors() {
            // Atomic addition wraps, so this subtracts if the charge has shrunk.
            budget.used_bytes.fetch_add(difference, Relaxed);
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set_byte_count(0);
    }
}

/// Values that exist only while some stream uses them.
struct WeakTable<K, V>(Mutex<HashMap<K, Weak<V>>>);

impl<K: Eq + Hash, V> WeakTable<K, V> {
    fn new() -> Self {
        Self(Mutex::default())
    }

    fn get_or_create(&self, key: K, create_value: impl FnOnce() -> Arc<V>) -> Arc<V> {
        let mut values = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(value) = values.get(&key).and_then(Weak::upgrade) {
            return value;
        }
        if values.len() == values.capacity() {
            values.retain(|_, value| value.strong_count() > 0);
        }
        let value = create_value();
        values.insert(key, Arc::downgrade(&value));
        value
    }
}

/// The budget of the node, and that of each client address and connection that has a call open.
pub(crate) struct ClientBudgets {
    node_budget: Arc<Budget>,
    address_limit_bytes: usize,
    stalled_reader_timeout: Duration,
    address_budgets: WeakTable<IpAddr, Budget>,
    long_call_permits: WeakTable<SocketAddr, Semaphore>,
}

impl ClientBudgets {
    pub fn new(limits: &ClientLimits) -> Self {
        Self {
            node_budget: Budget::new(NODE_SCOPE, (limits.max_buffer_mb as usize) << 20, None),
            address_limit_bytes: (limits.max_buffer_per_address_mb as usize) << 20,
            stalled_reader_timeout: limits.stalled_reader_timeout,
            address_budgets: WeakTable::new(),
            long_call_permits: WeakTable::new(),
        }
    }

    /// Returns the bytes that all clients have buffered.
    pub fn get_used_bytes(&self) -> usize {
        self.node_budget.get_used_bytes()
    }

    /// Returns how long a client that reads nothing may keep replies while its budget is short.
    pub fn get_stalled_reader_timeout(&self) -> Duration {
        self.stalled_reader_timeout
    }

    /// Returns the budget that all connections from `address` share.
    fn get_address_budget(&self, address: IpAddr) -> Arc<Budget> {
        let create_budget = || Budget::new(ADDRESS_SCOPE, self.address_limit_bytes, Some(self.node_budget.clone()));
        self.address_budgets.get_or_create(address, create_budget)
    }

    /// Returns a budget for one stream: half that of its address, so that it leaves capacity for other streams.
    pub fn create_stream_budget(&self, address: IpAddr) -> Arc<Budget> {
        Budget::new(STREAM_SCOPE, self.address_limit_bytes / 2, Some(self.get_address_budget(address)))
    }

    /// Counts a call toward [`MAX_LONG_CALLS_PER_CONNECTION`] of the connection from `address`, unless it is full.
    pub fn acquire_long_call_permit(&self, address: SocketAddr) -> Option<OwnedSemaphorePermit> {
        let create_permits = || Arc::new(Semaphore::new(MAX_LONG_CALLS_PER_CONNECTION));
        self.long_call_permits.get_or_create(address, create_permits).try_acquire_owned().ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEBIBYTE: usize = 1 << 20;

    fn get_address(last_octet: u8) -> IpAddr {
        [127, 0, 0, last_octet].into()
    }

    fn create_budgets(max_buffer_mb: u32, max_buffer_per_address_mb: u32) -> ClientBudgets {
        ClientBudgets::new(&ClientLimits { max_buffer_mb, max_buffer_per_address_mb, ..ClientLimits::default() })
    }

    #[test]
    fn full_address_budget_leaves_capacity_for_other_addresses() {
        let (budgets, limit_bytes) = (create_budgets(300, 100), 100 * MEBIBYTE);
        let _charge = budgets.get_address_budget(get_address(1)).try_charge(limit_bytes).unwrap();
        let error = budgets.get_address_budget(get_address(1)).try_charge(1).unwrap_err();
        assert_eq!(error, BudgetExceeded { scope: ADDRESS_SCOPE, used_bytes: limit_bytes, limit_bytes });
        assert!(budgets.get_address_budget(get_address(2)).try_charge(limit_bytes).is_ok());
    }

    #[test]
    fn stream_charge_counts_toward_node_until_dropped() {
        let budgets = create_budgets(120, 100);
        let stream_budget = budgets.create_stream_budget(get_address(1));
        assert_eq!(stream_budget.try_charge(50 * MEBIBYTE + 1).unwrap_err().scope, STREAM_SCOPE);
        let charge = stream_budget.try_charge(50 * MEBIBYTE).unwrap();
        let error = budgets.get_address_budget(get_address(2)).try_charge(70 * MEBIBYTE + 1).unwrap_err();
        assert_eq!(error.scope, NODE_SCOPE);
        drop(charge);
        assert_eq!(budgets.get_used_bytes(), 0);
    }

    #[test]
    fn replies_of_reads_leave_capacity_for_the_largest_append() {
        for limit_mb in [24, 64] {
            let budget = create_budgets(limit_mb, limit_mb).get_address_budget(get_address(1));
            let _charge = budget.force_charge(Priority::ReadReply.get_limit_bytes(budget.limit_bytes));
            assert!(budget.check_capacity_for(Priority::ReadReply, 1).is_err());
            let call_bytes = twinlog_proto::limits::MAX_APPEND_BYTES + MEBIBYTE / 4;
            assert_eq!(budget.check_capacity_for(Priority::Call, call_bytes), Ok(()));
        }
    }
}
