//! The event counters of a shard.

use twinlog_state_machine::TransactionCounts;

macro_rules! define_counters {
    ($($(#[$attribute:meta])* $name:ident,)*) => {
        /// Counts since the start of the process.
        #[derive(Debug, Default)]
        pub(crate) struct Counters {
            $($(#[$attribute])* pub $name: u64,)*
        }

        impl Counters {
            /// Returns each counter's name and value.
            pub fn list_values(&self) -> impl Iterator<Item = (&'static str, u64)> {
                [$((stringify!($name), self.$name),)*].into_iter()
            }
        }
    };
}

define_counters! {
    calls,
    failed_calls,
    overloaded_calls,
    acknowledged_appends,
    deduplicated_appends,
    single_copy_acks,
    /// Credits that a leader has debited for another group.
    sent_credits,
    /// Credits in deliveries, including the repeated ones.
    delivered_credits,
    /// Credits whose destination has acknowledged two copies.
    acknowledged_credits,
    /// Credits from any group that a leader has added to a balance.
    applied_credits,
    /// The gauge `rejected_credits` counts those that await their refund.
    credit_rejections,
    /// Deliveries that the node could not log.
    rejected_deliveries,
    channel_messages,
    /// Groups that the node has asked whether a repair can still need old records, without the repeats.
    sweep_probes,
    outbox_full_calls,
    opened_holds,
    expired_holds,
    /// Lost or oversized records that a credit, a channel or the expiry of a hold has needed.
    unreadable_ledger_rows,
    elections_won,
    /// Solo subterms that a leader started because its peer failed or was far behind.
    fences_started,
    /// Pairs that a leader has left, so that a holder commits in place of its slow peer (B1).
    bypasses_started,
    /// How often most peers have found this node slow.
    slow_episodes,
    leadership_transfers,
    peer_suspicions,
    /// Suspicions of a process that turned out to be running.
    false_peer_suspicions,
    malformed_frames,
    /// Messages of an earlier generation, term, connection or process.
    stale_messages,
    stale_register_replies,
    catch_up_bytes,
    bulk_transfers,
    /// Barriers after a rack cut that this node has coordinated and released (X23).
    credit_barriers,
    /// How often such a barrier has stopped to wait for debits that the other rack lacked.
    credit_barrier_timeouts,
    witness_probes,
    /// Reads and writes of the node's record.
    witness_record_calls,
    /// The writes among them.
    witness_record_writes,
    /// Solo subterms that a leader started to replace, drop or gain the holder of its tail.
    holder_changes,
    /// Tails of other nodes whose committed entries this node has dropped for lack of space.
    tail_trims,
    tail_backfill_bytes,
}

impl Counters {
    pub fn add_transaction_counts(&mut self, counts: TransactionCounts) {
        self.sent_credits += counts.sent_credits;
        self.applied_credits += counts.applied_credits;
        self.credit_rejections += counts.rejected_credits;
        self.opened_holds += counts.opened_holds;
        self.expired_holds += counts.expired_holds;
    }
}
