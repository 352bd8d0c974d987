//! Checks that the consumer of a run has received each log once, in order.

use super::{CheckResult, ViolationKind};
use crate::{
    history::{DeliveredPage, Deliveries, GroupLog},
    records::compute_digest,
};

/// Adds the violations of `deliveries` to `verdict`, and returns the number of records that equal those of `logs`.
pub fn check_deliveries(logs: &[GroupLog], deliveries: &Deliveries, verdict: &mut CheckResult) -> u64 {
    if let Some(error) = &deliveries.error {
        verdict.add_violation(ViolationKind::BrokenSubscription, None, format!("the consumer has failed: {error}"));
    }
    let mut record_count = 0;
    for (group, (log, pages)) in (0..).zip(logs.iter().zip(&deliveries.groups)) {
        match check_pages(log, pages) {
            Ok(count) => record_count += count,
            Err(message) => verdict.add_violation(ViolationKind::BrokenSubscription, Some(group), message),
        }
    }
    record_count
}

fn check_pages(log: &GroupLog, pages: &[DeliveredPage]) -> Result<u64, String> {
    let (mut next_offset, mut record_count) = (log.initial_offset, 0);
    let end_offset = log.first_offset + log.records.len() as u64;
    for DeliveredPage { offsets, digest, .. } in pages {
        if offsets.start != next_offset {
            return Err(format!("the consumer got the offsets {offsets:?}, expected {next_offset} next"));
        }
        next_offset = offsets.end;
        // Retention may have dropped records before the collector read them, and holds may expire afterwards.
        if log.first_offset <= offsets.start && offsets.end <= end_offset {
            let records =
                &log.records[(offsets.start - log.first_offset) as usize..(offsets.end - log.first_offset) as usize];
            if compute_digest(records.iter().copied()) != *digest {
                return Err(format!("the consumer got other records at the offsets {offsets:?} than the log has"));
            }
            record_count += records.len() as u64;
        }
    }
    if next_offset < end_offset && log.unpaired.is_none() {
        return Err(format!("the consumer ends at offset {next_offset}, and the log at {end_offset}"));
    }
    Ok(record_count)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::records::RecordSummary;

    #[test]
    fn gap_repeat_other_record_and_early_end_are_violations() {
        let records: Vec<_> = (1..=4).map(|balance| RecordSummary::from_balance(0, balance)).collect();
        let log = GroupLog { records: records.clone(), ..GroupLog::default() };
        let create_page = |start: usize, end: usize| DeliveredPage {
            offsets: start as u64..end as u64,
            digest: compute_digest(records[start..end].iter().copied()),
            time_us: 0,
        };
        assert_eq!(check_pages(&log, &[create_page(0, 2), create_page(2, 4)]), Ok(4));
        let other_records = DeliveredPage { offsets: 2..4, ..create_page(1, 3) };
        for page in [create_page(3, 4), create_page(1, 4), other_records, create_page(2, 3)] {
            check_pages(&log, &[create_page(0, 2), page]).unwrap_err();
        }
    }
}
