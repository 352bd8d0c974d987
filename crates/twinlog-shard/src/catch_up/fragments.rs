//! Splits the messages of the bulk connection, so that a chunk of 1 MiB does not enter the queue of the rack link at once.
//!
//! From format version 7, a frame that starts with 0 is a fragment. Its second byte is 1 if it ends the message. A whole message
//! starts with its format version.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::interface::{LinkId, MAX_FRAME_BYTES};

const FRAGMENT_MARKER: u8 = 0;
/// Further messages are dropped, and the receiver repeats its requests. It has only a few of those in flight.
const MAX_QUEUED_BYTES: usize = 64 << 20;

/// The messages that wait for one connection.
#[derive(Default)]
pub(super) struct BulkQueue {
    link_id: Option<LinkId>,
    messages: VecDeque<Bytes>,
    byte_count: usize,
    /// Set once a part of the first message was sent.
    is_first_started: bool,
}

impl BulkQueue {
    pub fn is_empty(&self) -> bool {
        self.messages.is_empty()
    }

    /// Drops the messages of an earlier connection than `link_id`.
    pub fn set_link(&mut self, link_id: Option<LinkId>) {
        if self.link_id != link_id {
            *self = Self { link_id, ..Self::default() };
        }
    }

    pub fn push_message(&mut self, message: Bytes) {
        if self.link_id.is_some() && self.byte_count < MAX_QUEUED_BYTES {
            self.byte_count += message.len();
            self.messages.push_back(message);
        }
    }

    /// Returns the next frame, which has up to `max_bytes` of a message.
    pub fn pop_frame(&mut self, max_bytes: usize) -> Option<Bytes> {
        let message = self.messages.front_mut()?;
        let part = message.split_to(max_bytes.min(message.len()));
        let is_last = self.messages.pop_front_if(|rest| rest.is_empty()).is_some();
        let is_whole = !std::mem::replace(&mut self.is_first_started, !is_last) && is_last;
        self.byte_count -= part.len();
        Some(if is_whole { part } else { [&[FRAGMENT_MARKER, u8::from(is_last)], &part[..]].concat().into() })
    }
}

/// The received fragments of one connection's current message.
#[derive(Default)]
pub(super) struct Reassembly {
    link_id: Option<LinkId>,
    bytes: Vec<u8>,
}

impl Reassembly {
    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    /// Returns the message that `frame` is or completes.
    pub fn add_frame(&mut self, link_id: LinkId, frame: Bytes) -> Result<Option<Bytes>, String> {
        if self.link_id.replace(link_id) != Some(link_id) {
            self.bytes = Vec::new();
        }
        let [FRAGMENT_MARKER, is_last @ (0 | 1), ref part @ ..] = frame[..] else { return Ok(Some(frame)) };
        if self.bytes.len() + part.len() > MAX_FRAME_BYTES {
            return Err(format!("the fragments of a message exceed {MAX_FRAME_BYTES} bytes"));
        }
        self.bytes.extend_from_slice(part);
        Ok((is_last == 1).then(|| std::mem::take(&mut self.bytes).into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_arrive_whole_and_no_fragment_outlives_its_connection() {
        let (mut queue, mut reassembly) = (BulkQueue::default(), Reassembly::default());
        queue.set_link(Some(LinkId(1)));
        queue.push_message(Bytes::from_static(&[7, 8, 9, 10]));
        assert_eq!(queue.pop_frame(3).map(|frame| reassembly.add_frame(LinkId(1), frame)), Some(Ok(None)));

        queue.set_link(Some(LinkId(2)));
        let messages = [&[7, 0, 0, 1, 2, 3, 4][..], &[7, 1, 2]].map(Bytes::from_static);
        messages.iter().for_each(|message| queue.push_message(message.clone()));
        let frames = Vec::from_iter(std::iter::from_fn(|| queue.pop_frame(3)));
        assert_eq!(frames, [&[0, 0, 7, 0, 0][..], &[0, 0, 1, 2, 3], &[0, 1, 4], &[7, 1, 2]]);
        let received = frames.into_iter().filter_map(|frame| reassembly.add_frame(LinkId(2), frame).unwrap());
        assert_eq!(Vec::from_iter(received), messages);
    }
}
