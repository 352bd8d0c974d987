//! A sorted set for elements that are mostly inserted at the back and removed at the front.

use std::collections::VecDeque;
use std::ops::Deref;

/// An emptied deque keeps at most this capacity, so that a burst leaves no large buffer behind.
const MAX_IDLE_CAPACITY: usize = 64;

/// Cheaper than a `BTreeSet` for a group's calls (journal/client-retries.md). Other positions cost a shift.
pub struct SortedDeque<T>(VecDeque<T>);

impl<T: Ord + Copy> SortedDeque<T> {
    pub fn new() -> Self {
        Self(VecDeque::new())
    }

    /// Inserts an element that is not in the set.
    pub fn insert(&mut self, element: T) {
        match self.0.back() {
            Some(&last) if element < last => self.0.insert(self.find_index(element), element),
            _ => self.0.push_back(element),
        }
    }

    /// Removes `element` if it is in the set.
    pub fn remove(&mut self, element: T) {
        let index = if self.0.front() == Some(&element) { 0 } else { self.find_index(element) };
        if self.0.get(index) == Some(&element) {
            self.0.remove(index);
        }
        if self.0.is_empty() {
            self.0.shrink_to(MAX_IDLE_CAPACITY);
        }
    }

    /// Returns the number of elements below `element`.
    pub fn find_index(&self, element: T) -> usize {
        match self.0.back() {
            Some(&last) if last == element => self.0.len() - 1,
            _ => self.0.partition_point(|&other| other < element),
        }
    }
}

impl<T> Deref for SortedDeque<T> {
    type Target = VecDeque<T>;

    fn deref(&self) -> &VecDeque<T> {
        &self.0
    }
}
