//! Translates the active faults of a cluster into the fault file of one process.

use std::{collections::BTreeSet, num::NonZeroU32};

use twinlog_net::fault::{BandwidthLimit, CLIENTS_REMOTE, DirectionFaults, FaultFile, LinkRule};

use super::{ActiveFault, ClusterFile, ProcessEntry};
use crate::workload::{Endpoint, Fault, FaultKind, WITNESS_PROCESS_COUNT};

fn round_milliseconds(value: Option<f64>) -> u32 {
    value.unwrap_or(0.0).ceil() as u32
}

/// Returns the faults that `process` must apply, with sequence 0.
pub(super) fn build_fault_file(cluster: &ClusterFile, process: &ProcessEntry) -> FaultFile {
    let mut file = FaultFile::default();
    file.disk.failed_flush_count = process.failed_flush_count;
    let is_witness = matches!(process.endpoint, Endpoint::Witness(_));
    let base_delay_ms = round_milliseconds(Some(cluster.shape.witness_delay_ms));
    if is_witness {
        file.witness.base_delay_ms = base_delay_ms;
    } else if cluster.is_store_external() && base_delay_ms > 0 {
        let inbound = DirectionFaults { delay_ms: base_delay_ms, ..DirectionFaults::default() };
        file.links.push(LinkRule {
            remotes: (0..WITNESS_PROCESS_COUNT)
                .flat_map(|index| get_addresses(cluster, Endpoint::Witness(index)))
                .collect(),
            inbound,
            ..LinkRule::default()
        });
    }
    for active in cluster.faults.iter().filter(|active| !active.is_suspended) {
        let fault = &active.fault;
        let (delay_ms, jitter_ms) = (round_milliseconds(fault.spec.delay_ms), round_milliseconds(fault.spec.jitter_ms));
        let is_target = fault.targets.contains(&process.endpoint);
        match fault.spec.kind {
            kind @ (FaultKind::Cut | FaultKind::Delay) => {
                let effect = DirectionFaults { cut: kind == FaultKind::Cut, delay_ms, jitter_ms };
                file.links.extend(build_link_rules(cluster, fault, process.endpoint, effect));
            }
            FaultKind::Bandwidth => {
                file.bandwidth_limits.extend(build_bandwidth_limits(cluster, active, process.endpoint))
            }
            FaultKind::SlowDisk if is_target && fault.spec.data_files => file.disk.data_file_delay_ms += delay_ms,
            FaultKind::SlowDisk if is_target => file.disk.flush_delay_ms += delay_ms,
            FaultKind::DiskFull if is_target => file.disk.full = true,
            FaultKind::WitnessDelay if is_witness => {
                file.witness.delay_ms += delay_ms;
                file.witness.jitter_ms += jitter_ms;
                file.witness.reply_loss = file.witness.reply_loss.max(fault.spec.reply_loss.unwrap_or(0.0));
            }
            FaultKind::WitnessLimit if is_witness => {
                let limits = fault.spec.ops_per_s.map(|rate| rate as u32).into_iter().chain(file.witness.ops_per_s);
                file.witness.ops_per_s = limits.min();
            }
            _ => {}
        }
    }
    file
}

fn build_link_rules(cluster: &ClusterFile, fault: &Fault, local: Endpoint, effect: DirectionFaults) -> Vec<LinkRule> {
    let collect_remotes = |is_affected: &dyn Fn(Endpoint) -> bool| {
        let remotes = fault.from.union(&fault.to).copied().filter(|remote| is_affected(*remote));
        remotes.flat_map(|remote| get_addresses(cluster, remote)).collect()
    };
    let receivers = collect_remotes(&|remote| fault.affects_link(local, remote));
    let senders = collect_remotes(&|remote| fault.affects_link(remote, local));
    let mut rules = vec![
        LinkRule { remotes: receivers, outbound: effect, ..LinkRule::default() },
        LinkRule { remotes: senders, inbound: effect, ..LinkRule::default() },
    ];
    rules.retain(|rule| !rule.remotes.is_empty());
    rules
}

/// Returns a limit for each direction of the link. Their queues are in the memory-backed directory of the restart markers.
fn build_bandwidth_limits(cluster: &ClusterFile, active: &ActiveFault, local: Endpoint) -> Vec<BandwidthLimit> {
    let fault = &active.fault;
    let kbit_per_s = fault.spec.mbit_per_s.and_then(|rate| NonZeroU32::new((rate * 1000.0) as u32));
    let list_remotes = |local_side: &BTreeSet<Endpoint>, remote_side: &BTreeSet<Endpoint>| {
        let remotes = remote_side.iter().filter(|remote| local_side.contains(&local) && **remote != local);
        remotes.flat_map(|remote| get_addresses(cluster, *remote)).collect()
    };
    let directions = [("forward", &fault.from, &fault.to), ("reverse", &fault.to, &fault.from)];
    let build_limit = |(name, senders, receivers)| BandwidthLimit {
        outbound_remotes: list_remotes(senders, receivers),
        inbound_remotes: list_remotes(receivers, senders),
        kbit_per_s: kbit_per_s.unwrap_or(NonZeroU32::MIN),
        queue_file: cluster.marker_dir.join(format!("link-{}-{name}", active.id)),
    };
    directions.into_iter().take(if fault.spec.one_way { 1 } else { 2 }).map(build_limit).collect()
}

/// Returns the names by which a fault file refers to `endpoint`.
fn get_addresses(cluster: &ClusterFile, endpoint: Endpoint) -> Vec<String> {
    match (endpoint, cluster.find_process(endpoint)) {
        (_, Some(entry)) => [entry.address.clone()].into_iter().chain(entry.peer_address.clone()).collect(),
        (Endpoint::Clients, None) => vec![CLIENTS_REMOTE.into()],
        // The addresses of an external store are dealt out to the three witness indexes.
        (Endpoint::Witness(index), None) => {
            let addresses = cluster.witness.endpoints.iter().skip(index as usize).step_by(3);
            addresses.map(|url| url.split("://").last().unwrap_or(url).trim_end_matches('/').to_owned()).collect()
        }
        (Endpoint::Node(_) | Endpoint::Relay(_), None) => Vec::new(),
    }
}
