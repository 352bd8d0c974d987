//! The faults, and their effects on nodes, disks and the store.

use std::time::Duration;

use rand::Rng;
use twinlog_consensus::{CommitMode, GroupId, NodeId, Replica, Verification};
use twinlog_shard::Input;
use twinlog_storage::{DiskImage, FileSystem};

use crate::{Simulation, Target, event::Event, store::StoreContents};

/// The time after which a supervisor kills a process that does not stop by itself.
const STOP_TIMEOUT: Duration = Duration::from_secs(10);

/// Identifies a fault that has started.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FaultId(u64);

/// A fault. A node that a fault has stopped restarts when the last such fault ends.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// Drops the traffic in both directions, without a reset.
    Cut {
        from: Target,
        to: Target,
    },
    /// Like `Cut`, but a frame resets its connection, and new connections between nodes are refused.
    RejectingCut {
        from: Target,
        to: Target,
    },
    OneWayCut {
        from: Target,
        to: Target,
    },
    /// Adds `delay` and up to half as much jitter, in one direction.
    Delay {
        from: Target,
        to: Target,
        delay: Duration,
    },
    /// Loses `percent` of the packets that the node sends or receives, which TCP then retransmits.
    PacketLoss {
        node_id: u32,
        percent: u32,
    },
    /// The frames between the racks share one queue for each direction. The lowest such limit counts.
    RackBandwidth {
        bytes_per_second: u64,
    },
    /// Resets the node's peer connections once.
    ResetConnections {
        node_id: u32,
    },
    /// SIGKILL. The disk and the restart marker stay.
    Kill {
        node_id: u32,
    },
    /// Loses or tears unflushed writes, deletes the restart marker, and closes no connection.
    PowerLoss {
        node_id: u32,
    },
    /// Ends the process after `operation_count` more file operations, within a job or a recovery.
    CrashDuringIo {
        node_id: u32,
        operation_count: u64,
        loses_power: bool,
    },
    /// SIGTERM.
    Stop {
        node_id: u32,
    },
    /// SIGSTOP.
    Pause {
        node_id: u32,
    },
    /// SIGKILL, and an empty disk.
    Wipe {
        node_id: u32,
    },
    /// SIGKILL, and the disk of [`Simulation::back_up_disk`], if there is one. In the cases that neither R10
    /// nor R17 can detect, the operator starts the node with the flag for an old disk.
    Rollback {
        node_id: u32,
        reboots: bool,
    },
    /// A reboot onto the disk of [`Simulation::back_up_disk`], and at the end another onto the disk that it replaced.
    SwapDisk {
        node_id: u32,
    },
    /// A second process at the node's address, on the disk of [`Simulation::back_up_disk`]. It reaches only the store.
    Copy {
        node_id: u32,
    },
    /// Every job that flushes takes `delay` longer.
    SlowDisk {
        node_id: u32,
        delay: Duration,
    },
    /// Every job except the flush of the WAL takes up to `delay` longer, before and after its I/O.
    SlowJobs {
        node_id: u32,
        delay: Duration,
    },
    /// Another program takes all but `free_bytes` of the disk. At the end it returns only what no trim could free.
    FullDisk {
        node_id: u32,
        free_bytes: u64,
    },
    /// The next flush discards its writes and fails with EIO.
    FlushError {
        node_id: u32,
    },
    /// Every read of a data file fails with EIO.
    ReadErrors {
        node_id: u32,
    },
    /// Inverts one bit of a random file whose name contains `file_name_part`.
    FlipBit {
        node_id: u32,
        file_name_part: &'static str,
    },
    /// Deletes a random file whose name contains `file_name_part`.
    DeleteFile {
        node_id: u32,
        file_name_part: &'static str,
    },
    /// Makes the node's wall clock jump, to be ahead of the true time by `error_ms`. The latest such fault counts.
    WrongClock {
        node_id: u32,
        error_ms: i64,
    },
    /// Register calls are applied at once. Their replies are late, and lost with probability `reply_loss`.
    WitnessDelay {
        delay: Duration,
        reply_loss: f64,
    },
    /// The store queues register calls above this rate.
    WitnessLimit {
        operations_per_second: u32,
    },
    /// The relay forgets its probes, and answers none.
    KillRelay {
        index: u32,
    },
    /// The store answers reads and probes. It applies the requests with a write when the fault ends.
    WitnessStall,
    /// A proxy answers this share of the register and record calls as if no register and no record existed. Their
    /// writes still reach the store.
    FaultyProxy {
        probability: f64,
    },
    /// The store loses all its data.
    EmptyStore,
    /// The store returns to the state of [`Simulation::back_up_store`].
    RestoreStore,
}

impl Fault {
    pub(crate) fn keeps_node_down(&self, id: u32) -> bool {
        matches!(*self, Self::Kill { node_id } | Self::PowerLoss { node_id } | Self::Stop { node_id } | Self::Wipe { node_id }
            | Self::Rollback { node_id, .. } if node_id == id)
    }

    fn get_name(&self) -> &'static str {
        match self {
            Self::Cut { .. } => "fault_cut",
            Self::RejectingCut { .. } => "fault_rejecting_cut",
            Self::OneWayCut { .. } => "fault_one_way_cut",
            Self::Delay { .. } => "fault_delay",
            Self::PacketLoss { .. } => "fault_packet_loss",
            Self::RackBandwidth { .. } => "fault_rack_bandwidth",
            Self::ResetConnections { .. } => "fault_reset_connections",
            Self::Kill { .. } => "fault_kill",
            Self::PowerLoss { .. } => "fault_power_loss",
            Self::CrashDuringIo { .. } => "fault_crash_during_io",
            Self::Stop { .. } => "fault_stop",
            Self::Pause { .. } => "fault_pause",
            Self::Wipe { .. } => "fault_wipe",
            Self::Rollback { .. } => "fault_rollback",
            Self::SwapDisk { .. } => "fault_swap_disk",
            Self::Copy { .. } => "fault_copy",
            Self::SlowDisk { .. } => "fault_slow_disk",
            Self::SlowJobs { .. } => "fault_slow_jobs",
            Self::FullDisk { .. } => "fault_full_disk",
            Self::FlushError { .. } => "fault_flush_error",
            Self::ReadErrors { .. } => "fault_read_errors",
            Self::FlipBit { .. } => "fault_flip_bit",
            Self::DeleteFile { .. } => "fault_delete_file",
            Self::WrongClock { .. } => "fault_wrong_clock",
            Self::WitnessDelay { .. } => "fault_witness_delay",
            Self::WitnessLimit { .. } => "fault_witness_limit",
            Self::KillRelay { .. } => "fault_kill_relay",
            Self::WitnessStall => "fault_witness_stall",
            Self::FaultyProxy { .. } => "fault_faulty_proxy",
            Self::EmptyStore => "fault_empty_store",
            Self::RestoreStore => "fault_restore_store",
        }
    }
}

impl Simulation {
    /// Starts `fault`, which ends by itself after `duration`.
    pub fn inject_fault(&mut self, fault: Fault, duration: Duration) {
        let fault_id = self.start_fault(fault);
        self.schedule(duration, Event::EndFault(fault_id));
    }

    /// Starts `fault`, which lasts until [`Self::end_fault`].
    pub fn start_fault(&mut self, fault: Fault) -> FaultId {
        tracing::info!(time = ?self.now, ?fault, "a fault starts");
        self.statistics.add_count(fault.get_name(), 1);
        self.fault_count += 1;
        let fault_id = FaultId(self.fault_count);
        self.faults.insert(fault_id, fault);
        self.start_cut_check(fault_id, fault);
        match fault {
            Fault::ResetConnections { node_id } => self.reset_connections(node_id),
            Fault::Kill { node_id } => self.exit_process(node_id),
            Fault::PowerLoss { node_id } => self.cut_power(node_id),
            Fault::CrashDuringIo { node_id, operation_count, loses_power } => {
                let node = &mut self.nodes[node_id as usize];
                node.file_system.limit_operations(Some(operation_count));
                node.loses_power_at_crash = loses_power;
            }
            Fault::Stop { node_id } => {
                if let Some(key) = self.get_process(node_id).map(|process| process.key) {
                    self.deliver_input(key, Input::BeginShutdown);
                    self.schedule(STOP_TIMEOUT, Event::KillProcess(key));
                }
            }
            Fault::Wipe { node_id } => self.wipe_disk(node_id),
            Fault::Rollback { node_id, reboots } => self.roll_back_disk(node_id, reboots),
            Fault::SwapDisk { node_id } => {
                self.cut_power(node_id);
                let node = &mut self.nodes[node_id as usize];
                node.removed_disk = Some(node.file_system.save_image());
                self.roll_back_disk(node_id, true);
            }
            Fault::Copy { node_id } => self.start_copy(fault_id, node_id),
            Fault::FullDisk { node_id, free_bytes } => self.take_disk_space(node_id, free_bytes),
            Fault::FlushError { node_id } => {
                let node = &mut self.nodes[node_id as usize];
                node.file_system.fail_next_flush();
                node.flush_error_count += 1;
            }
            Fault::ReadErrors { node_id } => self.nodes[node_id as usize].file_system.fail_reads(".data", 0..u64::MAX),
            Fault::FlipBit { node_id, file_name_part } => self.flip_bit(node_id, file_name_part),
            Fault::DeleteFile { node_id, file_name_part } => self.delete_file(node_id, file_name_part),
            Fault::KillRelay { index } => self.store.relays[index as usize].restart_process(),
            Fault::EmptyStore => self.lose_store(StoreContents::new_empty(self.config.group_count)),
            Fault::RestoreStore => self.store.backup.clone().into_iter().for_each(|backup| self.lose_store(backup)),
            _ => {}
        }
        fault_id
    }

    /// Ends a fault, unless it has ended already. Lost data stays lost.
    pub fn end_fault(&mut self, fault_id: FaultId) {
        let Some(fault) = self.faults.remove(&fault_id) else { return };
        tracing::info!(time = ?self.now, ?fault, "a fault ends");
        match fault {
            Fault::Cut { .. } | Fault::RejectingCut { .. } | Fault::OneWayCut { .. } => self.resume_traffic(),
            Fault::Pause { node_id } => {
                if let Some(key) = self.get_process(node_id).map(|process| process.key) {
                    self.request_step(key, Duration::ZERO);
                }
            }
            Fault::SwapDisk { node_id } => {
                if let Some(image) = self.nodes[node_id as usize].removed_disk.take() {
                    self.replace_disk(node_id, image);
                    self.cut_power(node_id);
                }
            }
            Fault::ReadErrors { node_id } => self.nodes[node_id as usize].file_system.end_read_errors(),
            Fault::WitnessStall => self.resume_stalled_requests(),
            Fault::Copy { node_id } => self.end_copy(fault_id, node_id),
            Fault::CrashDuringIo { node_id, .. } => self.nodes[node_id as usize].file_system.limit_operations(None),
            Fault::FullDisk { node_id, .. } => self.enlarge_undersized_disk(node_id),
            Fault::Kill { node_id }
            | Fault::PowerLoss { node_id }
            | Fault::Stop { node_id }
            | Fault::Wipe { node_id }
            | Fault::Rollback { node_id, .. } => self.schedule_start(node_id),
            _ => {}
        }
    }

    /// Ends every fault.
    pub fn end_all_faults(&mut self) {
        while let Some((&fault_id, _)) = self.faults.first_key_value() {
            self.end_fault(fault_id);
        }
    }

    /// Copies the node's disk, for [`Fault::Rollback`].
    pub fn back_up_disk(&mut self, node_id: u32) {
        let node = &mut self.nodes[node_id as usize];
        node.backup = node.is_formatted.then(|| node.record_progress.create_backup(node.file_system.save_image()));
    }

    fn lose_store(&mut self, contents: StoreContents) {
        self.store.contents = contents;
        self.store.loss_count += 1;
        self.operator.is_store_lost = true;
    }

    fn cut_power(&mut self, node_id: u32) {
        self.nodes[node_id as usize].is_powered = false;
        self.exit_process(node_id);
        self.nodes[node_id as usize].file_system.lose_power(self.random.random());
    }

    /// Ends a process whose file operations [`Fault::CrashDuringIo`] has stopped.
    pub(crate) fn complete_crash(&mut self, node_id: u32) {
        self.statistics.add_count("crashes_during_io", 1);
        if self.nodes[node_id as usize].loses_power_at_crash {
            self.cut_power(node_id)
        } else {
            self.exit_process(node_id)
        }
    }

    pub(crate) fn wipe_disk(&mut self, node_id: u32) {
        self.replace_disk(node_id, DiskImage::default());
        let node = &mut self.nodes[node_id as usize];
        (node.backup, node.is_undetectably_old, node.is_formatted) = (None, false, false);
        (node.removed_disk, node.record_progress) = Default::default();
    }

    fn roll_back_disk(&mut self, node_id: u32, reboots: bool) {
        let Some(backup) = self.nodes[node_id as usize].backup.clone() else { return self.exit_process(node_id) };
        let is_undetectable = (0..self.config.group_count).any(|group| {
            // The register and the record show whatever a solo leader has committed (R9).
            let is_recorded = self.store.loss_count == 0
                && self.get_replica(node_id, group).and_then(Replica::get_commit_mode) == Some(CommitMode::Solo);
            let move_leader = (self.get_replica(node_id, group).zip(self.get_register(group)))
                .and_then(|(replica, register)| replica.find_move_leader(register));
            (self.store.may_name_alone(group as usize, NodeId(node_id)) && !is_recorded)
                || move_leader.is_some_and(|leader| leader.node_id.0 == node_id)
                || (0..self.config.node_count).any(|other_id| other_id != node_id && self.is_damaged(other_id, group))
        });
        let is_shown_by_record = self.is_backup_outdated(node_id);
        self.statistics.add_count(
            "rollbacks_that_only_the_record_shows",
            u64::from(is_undetectable && is_shown_by_record && reboots),
        );
        self.nodes[node_id as usize].is_undetectably_old |= is_undetectable && !is_shown_by_record;
        self.replace_disk(node_id, backup.image);
        if reboots {
            self.cut_power(node_id);
        }
    }

    fn replace_disk(&mut self, node_id: u32, image: DiskImage) {
        self.restorable_offsets.clear();
        self.exit_process(node_id);
        let node = &mut self.nodes[node_id as usize];
        node.file_system.restore_image(image);
        node.hard_states.clear();
        node.damaged_groups.extend(node.hosted_groups.iter());
    }

    fn flip_bit(&mut self, node_id: u32, file_name_part: &str) {
        self.restorable_offsets.clear();
        let node = &mut self.nodes[node_id as usize];
        let mut files = node.file_system.list_files().unwrap_or_default();
        files.retain(|(name, size)| name.contains(file_name_part) && *size > 0);
        if !files.is_empty() {
            let (name, size) = &files[self.random.random_range(0..files.len())];
            let position = self.random.random_range(0..*size) as usize;
            tracing::info!(name, position, size, "a bit flips");
            node.is_corrupted |= node.file_system.flip_bit(name, position);
        }
    }

    /// Returns whether the node may lack entries of `group` that it has acknowledged.
    pub(crate) fn is_damaged(&self, node_id: u32, group: u32) -> bool {
        let node = &self.nodes[node_id as usize];
        node.damaged_groups.contains(&GroupId(group))
            || (node.is_corrupted && node.hosted_groups.contains(&GroupId(group)))
    }

    /// Forgets the damage that the node has repaired.
    pub(crate) fn update_damaged_groups(&mut self, node_id: u32) {
        let node = &mut self.nodes[node_id as usize];
        let Some(shard) = node.process.as_ref().map(|process| &process.shard) else { return };
        let storage = shard.get_storage();
        // The replicas record that they are old with the first writes of the process.
        node.is_undetectably_old &= storage.get_durable_sequence() < storage.get_last_sequence();
        node.damaged_groups.retain(|&group_id| {
            let entry_count = self.checker.get_history(group_id.0 as usize).1.entry_ids.len() as u64;
            shard.get_replica(group_id).is_none_or(|replica| {
                replica.get_commit_index().0 < entry_count.max(1)
                    || replica.has_pending_writes()
                    || replica.get_status().verification != Verification::Verified
            })
        });
    }
}
