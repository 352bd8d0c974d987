use super::*;
use crate::{
    history::{ClusterSettings, Operation, OperationKind, Outcome, Stream},
    workload::Workload,
};

/// Returns an operation with times in milliseconds from the start of the load.
fn create_operation(kind: OperationKind, outcome: Outcome, scheduled_ms: u32, sent_ms: u32, end_ms: u32) -> Operation {
    let (delay_us, duration_us) = ((sent_ms - scheduled_ms) * 1000, (end_ms - sent_ms) * 1000);
    Operation { kind, outcome, start_us: u64::from(sent_ms) * 1000, delay_us, duration_us, ..Operation::default() }
}

fn build_demo_report(operations: Vec<Operation>) -> Report {
    build_report_of_streams(vec![Stream { operations, ..Stream::default() }])
}

/// The demo has a warm-up of 1 s, and a cut from 3 s to 7 s after the start of the load.
fn build_report_of_streams(streams: Vec<Stream>) -> Report {
    let workload = Workload::parse_toml(include_str!("../../../../workloads/demo.toml")).unwrap();
    let fault = workload.faults[0].resolve_targets(4, 0).unwrap();
    let (span_us, restored_us) = (3_000_000..7_000_000, Some(7_500_000));
    let history = History {
        snapshots: Vec::new(),
        workload,
        settings: ClusterSettings::default(),
        faults: vec![FaultRecord { fault, span_us, effective_us: Vec::new(), copy_us: None, restored_us }],
        streams,
        groups: Vec::new(),
    };
    Report::build_report(&history, &Measurements::default(), CheckResult::default())
}

#[test]
fn latency_runs_from_the_scheduled_time_and_excludes_the_warm_up() {
    let report = build_demo_report(vec![
        create_operation(OperationKind::Append, Outcome::Succeeded, 100, 100, 900),
        create_operation(OperationKind::Append, Outcome::Succeeded, 1500, 1540, 1550),
    ]);
    let append = &report.operations["append"];
    assert_eq!((append.offered, append.succeeded, append.max_ms, append.p99_ms), (1, 1, 50.0, 50.0));
    assert_eq!((report.send_delay_p99_ms, report.timeline[0].succeeded), (40.0, 1));
}

#[test]
fn busiest_group_is_reported_apart_from_the_others() {
    let create_append = |(group, end_ms)| Operation {
        group,
        ..create_operation(OperationKind::Append, Outcome::Succeeded, 2000, 2000, end_ms)
    };
    let report = build_demo_report([(1, 2003), (5, 2020), (5, 2030), (9, 2004)].map(create_append).into());
    assert_eq!(GROUP_CLASS_NAMES.map(|name| report.appends_by_group[name].max_ms), [30.0, 4.0]);
}

#[test]
fn miss_counts_as_the_whole_timeout() {
    for outcome in [Outcome::NotApplied, Outcome::Unknown] {
        let report = build_demo_report(vec![create_operation(OperationKind::Append, outcome, 4000, 4000, 4001)]);
        let append = &report.operations["append"];
        assert_eq!((append.succeeded, append.failed + append.unknown, append.p50_ms), (0, 1, 5000.0));
        assert_eq!((report.faults[0].max_stall_ms, report.timeline[3].missed, report.achieved_rate), (5000.0, 1, 0.0));
    }
}

#[test]
fn transfer_is_one_operation_and_its_conflict_is_an_answer() {
    let report = build_demo_report(vec![
        create_operation(OperationKind::TransferGet, Outcome::Succeeded, 2000, 2000, 2003),
        create_operation(OperationKind::TransferAppend, Outcome::Conflict, 2000, 2003, 2010),
    ]);
    let transfer = &report.operations["transfer"];
    assert_eq!((transfer.offered, transfer.conflicts, transfer.failed, transfer.max_ms), (1, 1, 0, 10.0));
}

#[test]
fn stall_covers_writes_in_flight_at_the_fault_and_splits_the_phases() {
    let create_append =
        |outcome, start_ms, end_ms| create_operation(OperationKind::Append, outcome, start_ms, start_ms, end_ms);
    let report = build_demo_report(vec![
        create_append(Outcome::Succeeded, 2000, 2900),
        create_append(Outcome::SucceededSingleCopy, 2990, 3290),
        create_append(Outcome::SucceededSingleCopy, 3100, 3290),
        create_append(Outcome::SucceededSingleCopy, 5000, 5004),
        create_append(Outcome::Succeeded, 7100, 7900),
        create_operation(OperationKind::Get, Outcome::Succeeded, 4000, 4000, 6000),
    ]);
    assert_eq!((report.faults[0].max_stall_ms, report.faults[0].two_copy_restore_ms), (300.0, Some(500.0)));
    assert_eq!(PHASE_NAMES.map(|name| report.phases[name].max_ms), [900.0, 800.0, 4.0, 190.0]);
    assert_eq!(report.single_copy_acks, 3);
}

#[test]
fn slow_load_machine_is_reported_apart_from_the_time_at_the_leader() {
    let create_stream = |(machine, end_ms, leader_time_us, steal_percent)| {
        let append = create_operation(OperationKind::Append, Outcome::Succeeded, 2000, 2000, end_ms);
        let operations = vec![Operation { leader_time_us, ..append }];
        Stream { machine, operations, steal_percent: Some(steal_percent), ..Stream::default() }
    };
    let report = build_report_of_streams([(0, 2003, 1500, 0.5), (1, 2300, 2000, 48.0)].map(create_stream).into());
    let machines: Vec<_> = report.load_machines.iter().map(|machine| (machine.p99_ms, machine.steal_percent)).collect();
    assert_eq!((machines, report.steal_percent), (vec![(3.0, Some(0.5)), (300.0, Some(48.0))], Some(0.5)));
    assert_eq!(report.operations["append"].leader_p99_ms, Some(2.0));
    assert_eq!(report.phases["healthy"].leader_p99_ms, Some(2.0));
}
