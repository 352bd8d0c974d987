//! Passes results to the Java thread that completes their futures, in one array for all that arrive together.

use std::sync::{Mutex, PoisonError, mpsc};

use prost::Message;
use twinlog_client::Error;

use crate::messages::{Completion, CompletionBatch};

/// A batch ends with the completion that reaches this size.
const BATCH_BYTES: usize = 1 << 20;
/// A Java array has under 2 GiB.
const MAX_COMPLETION_BYTES: usize = 1 << 30;

#[derive(Clone)]
pub struct CompletionSender(mpsc::Sender<(Completion, usize)>);

pub struct CompletionReceiver(Mutex<mpsc::Receiver<(Completion, usize)>>);

pub fn create_channel() -> (CompletionSender, CompletionReceiver) {
    let (sender, receiver) = mpsc::channel();
    (CompletionSender(sender), CompletionReceiver(Mutex::new(receiver)))
}

impl CompletionSender {
    pub fn send_completion(&self, id: u64, completion: Completion) {
        let size = completion.encoded_len();
        if size > MAX_COMPLETION_BYTES {
            let message = format!("one group's result has {size} bytes, and the limit is {MAX_COMPLETION_BYTES}");
            return self.send_completion(id, Error::invalid_argument(message).into());
        }
        self.0.send((Completion { id, ..completion }, size)).expect("the receiver outlives all senders");
    }
}

impl CompletionReceiver {
    /// Waits for a completion. Returns `None` once every sender is dropped.
    pub fn receive_batch(&self) -> Option<CompletionBatch> {
        let receiver = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let (first_completion, mut batch_size) = receiver.recv().ok()?;
        let mut completions = vec![first_completion];
        while batch_size < BATCH_BYTES
            && let Ok((completion, size)) = receiver.try_recv()
        {
            completions.push(completion);
            batch_size += size;
        }
        Some(CompletionBatch { completions })
    }
}
