//! A solo leader on each machine, whose entries and reads wait for the writer (R8, R9).

use twinlog_consensus::{RecordRound, WriteRequestId};

use super::{NOW, RecordWorld};

/// A set of entries, with one bit for each.
pub(super) type EntrySet = u8;

/// An entry or a read that waits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct SoloCall {
    proof: Proof,
    /// What had committed when the call arrived.
    required_entries: EntrySet,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Proof {
    Write { request_id: WriteRequestId, entry: EntrySet },
    Round(RecordRound),
}

impl RecordWorld {
    pub(super) fn log_entry(&mut self, index: usize) {
        let (entry, required_entries) = (1 << self.entry_count, self.committed_entries);
        self.entry_count += 1;
        let machine = self.get_machine(index);
        machine.write_disk(|disk| disk.history.entries = disk.history.entries.map(|entries| entries | entry));
        let proof = Proof::Write { request_id: machine.writer.request_write_for_commit(NOW), entry };
        machine.solo_calls.push(SoloCall { proof, required_entries });
    }

    pub(super) fn start_read(&mut self, index: usize) {
        let required_entries = self.committed_entries;
        let machine = self.get_machine(index);
        let round = machine.writer.get_next_round();
        machine.writer.request_round(round);
        machine.solo_calls.push(SoloCall { proof: Proof::Round(round), required_entries });
    }

    /// Answers the calls that have their proof, and checks that each sees what had committed before it arrived.
    pub fn answer_solo_calls(&mut self) -> Result<(), String> {
        for machine in self.machines.iter_mut().flatten() {
            let Some(entries) = machine.get_cached_disk().history.entries else {
                machine.solo_calls.clear();
                continue;
            };
            let has_proof = |call: &mut SoloCall| match call.proof {
                Proof::Write { request_id, .. } => machine.writer.is_write_confirmed(request_id),
                Proof::Round(round) => round <= machine.writer.get_confirmed_round(),
            };
            for call in machine.solo_calls.extract_if(.., has_proof) {
                if call.required_entries & !entries != 0 {
                    return Err(format!("one copy: a leader with the entries {entries:#b} answers {call:?}"));
                }
                if let Proof::Write { entry, .. } = call.proof {
                    self.committed_entries |= entry;
                }
            }
        }
        Ok(())
    }
}
