//! Assigns producer IDs and sequences as `docs/reference/api.md` describes.

use std::collections::BTreeSet;

use crate::api::AppendRequest;

#[derive(Default)]
pub struct Producer {
    /// Empty until the first append, and after the group has expired it.
    producer_id: String,
    generation: u64,
    last_sequence: u64,
    /// The sequences that may still be sent again.
    open_sequences: BTreeSet<u64>,
}

impl Producer {
    /// Gives `request` the next sequence. `unused_id` becomes the producer ID if a new one is needed.
    pub fn assign_sequence(&mut self, request: &mut AppendRequest, unused_id: String, is_ordered: bool) {
        if self.producer_id.is_empty() || self.generation != request.generation {
            *self = Self { producer_id: unused_id, generation: request.generation, ..Self::default() };
        }
        request.after_sequence = if is_ordered { self.last_sequence } else { 0 };
        self.last_sequence += 1;
        request.confirmed_sequence = self.open_sequences.first().unwrap_or(&self.last_sequence) - 1;
        self.open_sequences.insert(self.last_sequence);
        (request.producer_id, request.sequence) = (self.producer_id.clone(), self.last_sequence);
    }

    /// Lets later requests confirm the sequence of `request`.
    pub fn close_sequence(&mut self, request: &AppendRequest, is_expired: bool) {
        if request.producer_id == self.producer_id {
            self.open_sequences.remove(&request.sequence);
            if is_expired {
                self.producer_id.clear();
            }
        }
    }
}
