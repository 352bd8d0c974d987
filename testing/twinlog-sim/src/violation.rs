//! The result of a failed check.

/// What a check found to be broken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Property {
    /// Promises 1 and 5: a commit or an acknowledgement lacks the durable copies or the fence that it needs.
    Durability,
    /// Promise 2: two replicas disagree on a committed entry.
    CommitOrder,
    /// Promise 3: a reply contradicts the committed log or the order in real time.
    Linearizability,
    /// Promise 4: an isolated replica acknowledged a write.
    Isolation,
    /// R16: a condition, a balance or the single outcome of a request.
    RequestOutcome,
    /// A credit or a hold has created or destroyed money, or could after the loss of one disk.
    Conservation,
    /// The groups are inconsistent at a logical time, or a sealed snapshot has changed.
    Snapshot,
    /// A backup has a gap or a wrong file, or one of its snapshots differs from the committed log.
    Backup,
    /// Something was deleted before its age.
    Retention,
    /// A call stayed unanswered, or the cluster did not recover after the faults.
    Liveness,
    /// A process panicked, broke an invariant or exited without an injected cause.
    Stability,
}

/// A failed check.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{property:?}: {message}")]
pub struct Violation {
    pub property: Property,
    pub message: String,
}

/// Creates a [`Violation`] of a [`Property`] with a formatted message.
macro_rules! violation {
    ($property:ident, $($message:tt)+) => {
        $crate::Violation { property: $crate::Property::$property, message: format!($($message)+) }
    };
}

/// Returns a [`Violation`] from the enclosing function unless the condition holds.
macro_rules! require {
    ($condition:expr, $property:ident, $($message:tt)+) => {
        let is_satisfied: bool = $condition;
        if !is_satisfied {
            return Err($crate::violation::violation!($property, $($message)+));
        }
    };
}

pub(crate) use {require, violation};
