//! Accounts for the memory that requests and replies occupy, per stream, per client address and per node.

use std::{
    collections::HashMap,
    net::IpAddr,
    sync::{
        Arc, Mutex, PoisonError, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

/// A charge that would exceed a limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the {scope} has {used_bytes} bytes of requests and replies buffered, and its limit is {limit_bytes}")]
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

    /// Checks that this budget and its ancestors have room for `byte_count` more bytes.
    pub fn check_room(&self, byte_count: usize) -> Result<(), BudgetExceeded> {
        for budget in self.iterate_ancestors() {
            let used_bytes = budget.get_used_bytes();
            if used_bytes + byte_count > budget.limit_bytes {
                return Err(BudgetExceeded { scope: budget.scope, used_bytes, limit_bytes: budget.limit_bytes });
            }
        }
        Ok(())
    }

    /// Charges `byte_count` bytes if there is room.
    pub fn try_charge(self: &Arc<Self>, byte_count: usize) -> Result<Charge, BudgetExceeded> {
        self.check_room(byte_count).map(|()| self.force_charge(byte_count))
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

/// The budget of the node, and that of each client address that has something buffered.
pub(crate) struct ClientBudgets {
    node_budget: Arc<Budget>,
    address_limit_bytes: usize,
    address_budgets: Mutex<HashMap<IpAddr, Weak<Budget>>>,
}

impl ClientBudgets {
    pub fn new(node_limit_bytes: usize, address_limit_bytes: usize) -> Self {
        Self {
            node_budget: Budget::new("node", node_limit_bytes, None),
            address_limit_bytes,
            address_budgets: Mutex::default(),
        }
    }

    /// Returns the bytes that all clients have buffered.
    pub fn get_used_bytes(&self) -> usize {
        self.node_budget.get_used_bytes()
    }

    /// Returns the budget that all connections from `address` share.
    fn get_address_budget(&self, address: IpAddr) -> Arc<Budget> {
        let mut budgets = self.address_budgets.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(budget) = budgets.get(&address).and_then(Weak::upgrade) {
            return budget;
        }
        if budgets.len() == budgets.capacity() {
            budgets.retain(|_, budget| budget.strong_count() > 0);
        }
        let budget = Budget::new("client address", self.address_limit_bytes, Some(self.node_budget.clone()));
        budgets.insert(address, Arc::downgrade(&budget));
        budget
    }

    /// Returns a budget for one stream: half that of its address, so that it leaves room for other streams.
    pub fn create_stream_budget(&self, address: IpAddr) -> Arc<Budget> {
        Budget::new("stream", self.address_limit_bytes / 2, Some(self.get_address_budget(address)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_address(last_octet: u8) -> IpAddr {
        [127, 0, 0, last_octet].into()
    }

    #[test]
    fn full_address_budget_leaves_room_for_other_addresses() {
        let budgets = ClientBudgets::new(300, 100);
        let _charge = budgets.get_address_budget(get_address(1)).try_charge(100).unwrap();
        let error = budgets.get_address_budget(get_address(1)).try_charge(1).unwrap_err();
        assert_eq!(error, BudgetExceeded { scope: "client address", used_bytes: 100, limit_bytes: 100 });
        assert!(budgets.get_address_budget(get_address(2)).try_charge(100).is_ok());
    }

    #[test]
    fn stream_charge_counts_toward_node_until_dropped() {
        let budgets = ClientBudgets::new(120, 100);
        let stream_budget = budgets.create_stream_budget(get_address(1));
        assert_eq!(stream_budget.try_charge(51).unwrap_err().scope, "stream");
        let charge = stream_budget.try_charge(50).unwrap();
        assert_eq!(budgets.get_address_budget(get_address(2)).try_charge(71).unwrap_err().scope, "node");
        drop(charge);
        assert_eq!(budgets.get_used_bytes(), 0);
    }
}
