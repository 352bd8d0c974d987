//! What an observer of every node knows, and the safety properties that it checks. No replica can read it.

use std::collections::{BTreeMap, BTreeSet};

use twinlog_consensus::{
    Entry, Epoch, Generation, LogIndex, LogPosition, Pair, Register, ReplicaId, ReplicationSet, TailId, Term,
};

use crate::Disk;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct History {
    pub generation: Generation,
    /// The highest generation that only the metadata has had.
    pub lost_generation: Generation,
    /// The commit order, with the term in which each entry was first committed.
    committed: Vec<(Entry, Term)>,
    led_terms: BTreeSet<(Generation, Term)>,
    /// The epochs for which the store has accepted a fence.
    fences: BTreeSet<(Generation, Epoch)>,
    /// The terms in which the witness has voted for the peer of a survivor with a tail.
    pub tail_failover_terms: BTreeSet<Term>,
    /// The leader and the old pair of each move epoch.
    pub move_leaders: BTreeMap<(Generation, Epoch), (ReplicaId, Option<Pair>)>,
    /// The index up to which each tail has been durable.
    pub tail_ends: BTreeMap<TailId, LogIndex>,
    /// The highest index that a leader has counted as protected by a tail. It is 0 once storage has been lost.
    pub protected_index: LogIndex,
    /// The tail epochs whose fence was in flight when their leader went back to a disk from before the epoch.
    pub forgotten_fences: BTreeSet<TailId>,
    /// The entries that replicas held durably before they lost them. Acknowledgements of these may be in flight.
    lost_entries: BTreeMap<ReplicaId, BTreeSet<LogPosition>>,
    /// A leader has been asked to start a bypass epoch, whose peer takes over from a tail with commands (B4).
    pub has_bypassed: bool,
    /// A fault has destroyed data on a disk or in the store, or a replica was retired.
    pub has_lost_storage: bool,
}

impl History {
    pub fn new() -> Self {
        Self {
            generation: Generation(1),
            lost_generation: Generation(0),
            committed: Vec::new(),
            led_terms: BTreeSet::new(),
            fences: BTreeSet::new(),
            tail_failover_terms: BTreeSet::new(),
            move_leaders: BTreeMap::new(),
            tail_ends: BTreeMap::new(),
            protected_index: LogIndex(0),
            forgotten_fences: BTreeSet::new(),
            lost_entries: BTreeMap::new(),
            has_bypassed: false,
            has_lost_storage: false,
        }
    }

    pub fn get_commit_index(&self) -> LogIndex {
        LogIndex(self.committed.len() as u64)
    }

    pub fn iterate_committed_entries(&self) -> impl Iterator<Item = &Entry> {
        self.committed.iter().map(|(entry, _)| entry)
    }

    pub fn record_lost_disk(&mut self, replica_id: ReplicaId, disk: &Disk) {
        self.has_lost_storage = true;
        self.lost_entries.entry(replica_id).or_default().extend(disk.entries.iter().map(|entry| entry.get_position()));
    }

    pub fn has_lost_entry(&self, replica_id: ReplicaId, position: LogPosition) -> bool {
        self.lost_entries.get(&replica_id).is_some_and(|positions| positions.contains(&position))
    }

    pub fn is_fenced(&self, generation: Generation, epoch: Epoch) -> bool {
        self.fences.contains(&(generation, epoch))
    }

    /// Returns the replica that `register` elects also on an unverified disk (R10.2).
    pub fn find_trusted_replica(&self, register: &Register) -> Option<ReplicaId> {
        match register.replication_set {
            ReplicationSet::Alone(replica_id) => Some(replica_id),
            ReplicationSet::Both(pair) => {
                let (leader, old_pair) = self.move_leaders.get(&(register.generation, register.last_epoch))?;
                (Some(pair) != *old_pair).then_some(*leader)
            }
        }
    }

    /// Returns whether a store has accepted the register of a forced recovery into `generation`.
    pub fn has_stored_generation(&self, generation: Generation) -> bool {
        self.fences.iter().any(|fence| fence.0 == generation)
    }

    /// Checks that a write moves the register forward, and never changes a vote within a term.
    pub fn record_register_write(&mut self, previous: Option<&Register>, written: &Register) -> Result<(), String> {
        if matches!(written.replication_set, ReplicationSet::Alone(_)) {
            self.fences.insert((written.generation, written.last_epoch));
        }
        if written.holder.is_some()
            && written.voted_for.is_some_and(|vote| !written.replication_set.contains(vote.replica_id))
        {
            self.tail_failover_terms.insert(written.term);
        }
        let Some(previous) = previous.filter(|previous| previous.store_id == written.store_id) else { return Ok(()) };
        let is_vote_kept =
            previous.term < written.term || previous.voted_for.is_none_or(|_| previous.voted_for == written.voted_for);
        let is_forward = previous.term <= written.term && previous.last_epoch <= written.last_epoch && is_vote_kept;
        if previous.generation < written.generation || (previous.generation == written.generation && is_forward) {
            return Ok(());
        }
        Err(format!("register order: {written:?} replaced {previous:?}"))
    }

    /// A forced recovery gives up whatever the kept replica's `disk` lacks.
    fn record_generation(&mut self, generation: Generation, disk: &Disk) {
        if generation > self.generation {
            self.generation = generation;
            let kept_count =
                self.committed.iter().take_while(|(entry, _)| disk.get_entry(entry.index) == Some(entry)).count();
            self.committed.truncate(kept_count);
        }
    }

    /// Checks that a term has one leader, which holds every entry that was committed in an earlier term.
    pub fn record_leader(&mut self, generation: Generation, term: Term, disk: &Disk) -> Result<(), String> {
        self.record_generation(generation, disk);
        if !self.led_terms.insert((generation, term)) {
            return Err(format!("election safety: term {term} has two leaders"));
        }
        match self
            .committed
            .iter()
            .find(|(entry, commit_term)| *commit_term < term && disk.get_entry(entry.index) != Some(entry))
        {
            Some((entry, _)) if generation == self.generation => {
                Err(format!("leader completeness: the leader of term {term} lacks committed index {}", entry.index))
            }
            _ => Ok(()),
        }
    }

    /// Checks promise 2: the entries of `disk` up to `commit_index` are a prefix of the one commit order.
    pub fn record_commit(&mut self, term: Term, disk: &Disk, commit_index: LogIndex) -> Result<(), String> {
        let entries = disk.entries.get(..commit_index.0 as usize);
        let entries =
            entries.ok_or_else(|| format!("durability: committed index {commit_index} is not on the disk"))?;
        for (offset, entry) in entries.iter().enumerate() {
            match self.committed.get(offset) {
                None => self.committed.push((entry.clone(), term)),
                Some((committed, _)) if committed == entry => {}
                Some((committed, _)) => {
                    return Err(format!(
                        "commit order: different entries at index {} were committed in epochs {} and {}",
                        entry.index, committed.epoch, entry.epoch
                    ));
                }
            }
        }
        Ok(())
    }
}
