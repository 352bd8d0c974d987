//! Accounts for the memory that requests and replies occupy, per stream, per client address and per node.

use std::{
    collections::HashMap,
    net::IpAddr,
    sync::{
        Arc, Mutex, PoisonError, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use twinlog_proto::{
    limits::MAX_MESSAGE_BYTES,
    v1::{Error, ErrorCode},
};

use crate::{ClientLimits, MemoryPlan};

/// Calls and replies leave this much of a budget free, so that the node can still read a message and refuse its calls.
const HEADROOM_BYTES: usize = MAX_MESSAGE_BYTES;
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

impl From<BudgetExceeded> for Error {
    fn from(error: BudgetExceeded) -> Self {
        Self::not_applied(ErrorCode::Overloaded, error.to_string())
    }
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

    /// Creates a budget for bytes that are bounded in another way.
    pub fn new_unlimited() -> Arc<Self> {
        Self::new("process", isize::MAX as usize, None)
    }

    /// Returns a budget for one stream of this address: half of it, so that it leaves capacity for other streams.
    pub fn create_stream_budget(self: &Arc<Self>) -> Arc<Self> {
        Self::new(STREAM_SCOPE, self.limit_bytes / 2, Some(self.clone()))
    }

    /// Returns the sum of the charges.
    pub fn get_used_bytes(&self) -> usize {
        self.used_bytes.load(Relaxed)
    }

    /// Returns the most bytes of `priority` that this budget and its ancestors admit while they are empty.
    pub fn get_limit_bytes(&self, priority: Priority) -> usize {
        self.iterate_ancestors().map(|budget| priority.get_limit_bytes(budget.limit_bytes)).fold(usize::MAX, usize::min)
    }

    /// Charges `byte_count` bytes if this budget and its ancestors admit them for `priority`.
    pub fn reserve_bytes(self: &Arc<Self>, priority: Priority, byte_count: usize) -> Result<Charge, BudgetExceeded> {
        self.check_capacity_for(priority, byte_count).map(|()| self.force_charge(byte_count))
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

/// The budget of the node, and that of each client address that has a connection.
pub(crate) struct ClientBudgets {
    node_budget: Arc<Budget>,
    address_limit_bytes: usize,
    stalled_reader_timeout: Duration,
    address_budgets: Mutex<HashMap<IpAddr, Weak<Budget>>>,
}

impl ClientBudgets {
    pub fn new(limits: &ClientLimits, plan: MemoryPlan) -> Self {
        let (node_limit_bytes, address_limit_bytes) = limits.get_buffer_limits(plan);
        Self {
            node_budget: Budget::new(NODE_SCOPE, node_limit_bytes, None),
            address_limit_bytes,
            stalled_reader_timeout: limits.stalled_reader_timeout,
            address_budgets: Mutex::default(),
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
    pub fn get_address_budget(&self, address: IpAddr) -> Arc<Budget> {
        let mut budgets = self.address_budgets.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(budget) = budgets.get(&address).and_then(Weak::upgrade) {
            return budget;
        }
        if budgets.len() == budgets.capacity() {
            budgets.retain(|_, budget| budget.strong_count() > 0);
        }
        let budget = Budget::new(ADDRESS_SCOPE, self.address_limit_bytes, Some(self.node_budget.clone()));
        budgets.insert(address, Arc::downgrade(&budget));
        budget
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
        let limits =
            ClientLimits { max_buffer_mb: Some(max_buffer_mb), max_buffer_per_address_mb, ..Default::default() };
        ClientBudgets::new(&limits, MemoryPlan::new(None, Some(u64::from(max_buffer_mb) << 20)))
    }

    #[test]
    fn default_limits_follow_the_memory_budget() {
        for (memory_mb, node_mb, address_mb) in [(16, 32, 24), (384, 64, 48), (1200, 200, 64), (64_000, 256, 64)] {
            let budgets = ClientBudgets::new(&ClientLimits::default(), MemoryPlan::new(Some(memory_mb << 20), None));
            assert_eq!(
                (budgets.node_budget.limit_bytes >> 20, budgets.address_limit_bytes >> 20),
                (node_mb, address_mb)
            );
        }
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
        let stream_budget = budgets.get_address_budget(get_address(1)).create_stream_budget();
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
