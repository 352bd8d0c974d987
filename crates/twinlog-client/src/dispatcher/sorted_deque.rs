//! A sorted set for elements that are mostly inserted at the back and removed at the front.

use std::collections::VecDeque;

/// An emptied deque keeps at most this capacity, so that a burst leaves no large buffer behind.
const MAX_IDLE_CAPACITY: usize = 64;

/// Cheaper than a `BTreeSet` for a group's calls (journal/clients/client-retries.md). Other positions cost a shift.
pub struct SortedDeque<T> {
    /// Most groups have at most one call, which then costs no cache miss in a separate allocation.
    first: Option<T>,
    /// Empty if `first` is `None`.
    rest: VecDeque<T>,
}

impl<T: Ord + Copy> SortedDeque<T> {
    pub fn new() -> Self {
        Self { first: None, rest: VecDeque::new() }
    }

    pub fn get_count(&self) -> usize {
        usize::from(self.first.is_some()) + self.rest.len()
    }

    pub fn get_first(&self) -> Option<T> {
        self.first
    }

    /// Returns the highest element below `element`.
    pub fn find_predecessor(&self, element: T) -> Option<T> {
        let first = self.first.filter(|first| *first < element)?;
        Some(self.find_rest_index(element).checked_sub(1).map_or(first, |index| self.rest[index]))
    }

    /// Iterates in ascending order over the elements from `minimum` on.
    pub fn iterate_from(&self, minimum: T) -> impl DoubleEndedIterator<Item = T> {
        let rest = self.rest.range(self.find_rest_index(minimum)..).copied();
        self.first.filter(|first| *first >= minimum).into_iter().chain(rest)
    }

    /// Inserts an element that is not in the set.
    pub fn insert(&mut self, element: T) {
        if self.first.is_some_and(|first| first < element) {
            self.rest.insert(self.find_rest_index(element), element);
        } else if let Some(previous_first) = self.first.replace(element) {
            self.rest.push_front(previous_first);
        }
    }

    /// Removes `element` if it is in the set.
    pub fn remove(&mut self, element: T) {
        if self.first == Some(element) {
            self.first = self.rest.pop_front();
        } else {
            let index = self.find_rest_index(element);
            if self.rest.get(index) == Some(&element) {
                self.rest.remove(index);
            }
        }
        if self.first.is_none() {
            self.rest.shrink_to(MAX_IDLE_CAPACITY);
        }
    }

    /// Returns the number of elements of `rest` below `element`.
    fn find_rest_index(&self, element: T) -> usize {
        match self.rest.back() {
            Some(&last) if last <= element => self.rest.len() - usize::from(last == element),
            _ => self.rest.partition_point(|&other| other < element),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{Rng, SeedableRng, rngs::SmallRng};

    use super::*;

    #[test]
    fn random_operations_match_a_btree_set() {
        let mut random = SmallRng::seed_from_u64(1);
        let (mut deque, mut expected) = (SortedDeque::new(), BTreeSet::new());
        for _ in 0..10_000 {
            let (element, bound) = (random.random_range(0..6), random.random_range(0..7));
            if random.random() {
                expected.remove(&element);
                deque.remove(element);
            } else if expected.insert(element) {
                deque.insert(element);
            }
            assert_eq!((deque.get_count(), deque.get_first()), (expected.len(), expected.first().copied()));
            assert_eq!(deque.find_predecessor(bound), expected.range(..bound).next_back().copied());
            assert!(deque.iterate_from(bound).eq(expected.range(bound..).copied()));
        }
    }
}
