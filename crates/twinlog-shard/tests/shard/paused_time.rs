//! A pause that both racks confirm is age, and a step of their clocks is none.

use twinlog_proto::v1::{AppendRequest, NewRecord};
use twinlog_shard::ShardConfig;
use twinlog_storage::StorageConfig;

use crate::*;

const DAY: Duration = Duration::from_hours(24);

#[test]
fn records_stay_for_90_days_of_pauses_whatever_steps_precede_those() {
    let config = StorageConfig { checkpoint_bytes: 8 << 10, ..StorageConfig::default() };
    let mut pair = ShardPair::new(1, Duration::ZERO, &config, |metadata| {
        metadata.retention.get_or_insert_default().max_age_ms = (DAY * 90).as_millis() as u64;
    });
    pair.run_for(Duration::from_secs(2));
    pair.start_call(LEADER, AppendRequest::new([NewRecord::put("filler", vec![0; 20 << 10])]));
    pair.clock_error_ms = (DAY * 91).as_millis() as u64;
    for (pause, is_trimmed) in [(Duration::ZERO, false), (DAY * 89, false), (DAY * 2, true)] {
        pair.advance_time(pause);
        pair.run_for(ShardConfig::default().maintenance_interval * 3);
        let call_id = pair.start_call(LEADER, api::ListCursorsRequest::default());
        let Some(Reply::ListCursors(status)) = pair.find_reply(call_id) else { panic!("the status call has failed") };
        assert_eq!(status.start_offset > 0, is_trimmed, "after a pause of {pause:?}");
    }
}
