//! Chooses which series of a group a restore uses.

use anyhow::{Context, Result, ensure};

use crate::manifest::GroupManifest;
use crate::verification::format_time;

/// Returns the one of `all_series` that was the group's history at `until_ms`, or at the end of the archive.
pub(super) fn select_series(all_series: &[GroupManifest], until_ms: Option<u64>) -> Result<GroupManifest> {
    let mut candidates = all_series.iter().filter(|series| series.is_consistent());
    let oldest =
        candidates.next().context("the copy of its live keys is unfinished; --accept-data-loss leaves it empty")?;
    let Some(until_ms) = until_ms else { return Ok(*candidates.next_back().unwrap_or(oldest)) };
    let series = candidates.rfind(|series| (1..=until_ms).contains(&series.first_new_timestamp_ms)).unwrap_or(oldest);
    ensure!(
        series.consistent_timestamp_ms <= until_ms,
        "its history before offset {} was trimmed before it was archived, so --until must be {} or later",
        series.start_offset,
        format_time(series.consistent_timestamp_ms)
    );
    Ok(*series)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn series_counts_from_its_first_new_record_and_only_where_it_is_consistent() {
        let create_series =
            |series, first_new_timestamp_ms, consistent_timestamp_ms, consistent_offset| GroupManifest {
                series,
                first_new_timestamp_ms,
                consistent_timestamp_ms,
                consistent_offset,
                end_offset: 10,
                ..GroupManifest::default()
            };
        let all_series = [
            create_series(0, 10, 20, 5),
            create_series(1, 50, 60, 10),
            create_series(2, 0, 0, 0),
            create_series(3, 80, 90, 11),
        ];
        let select = |until_ms| select_series(&all_series, until_ms).ok().map(|selected| selected.series);
        let times = [Some(19), Some(20), Some(49), Some(50), Some(60), Some(99), None];
        assert_eq!(times.map(select), [None, Some(0), Some(0), None, Some(1), Some(1), Some(2)]);
        assert!(select_series(&all_series[3..], None).is_err());
    }
}
