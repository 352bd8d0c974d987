//! After the load: repeats earlier appends, writes once with two copies, and then reads every key, the whole log, and
//! each replica's copy.

use std::time::Duration;

use futures::StreamExt;
use rand::prelude::*;
use tokio::time::Instant;

use crate::api::ReadRequest;
use crate::history::{Body, Event, ReadSource, Route};
use crate::load::{Group, Load};

const CALL_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
const CONCURRENT_GROUPS: usize = 32;
const REPEAT_COUNT: usize = 100;

/// Records the final reads. The checker reports each group that has not completed them within `timeout`.
pub async fn record_final_reads(load: &Load, timeout: Duration) {
    let recorder = &load.client.recorder;
    recorder.record_event(Event::FinalReads { at_us: recorder.get_time_us() });
    let deadline = Instant::now() + timeout;
    let groups = futures::stream::iter(&load.groups);
    groups.for_each_concurrent(CONCURRENT_GROUPS, async |group| _ = read_group(load, group, deadline).await).await;
}

/// Calls `call` with the replicas' routes in turn until it returns a value. Tries each route even after `deadline`.
async fn retry_until<T>(deadline: Instant, node_ids: &[u32], call: impl AsyncFn(Route) -> Option<T>) -> Option<T> {
    loop {
        for &node_id in node_ids {
            if let Some(value) = call(Route { node_id, uses_batch: false, no_forward: false }).await {
                return Some(value);
            }
        }
        if Instant::now() >= deadline {
            return None;
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

async fn read_group(load: &Load, group: &Group, deadline: Instant) -> Option<()> {
    let node_ids = load.client.get_replica_node_ids(group.id);
    let get_end_offset = async |route| {
        let attempt = load.client.send_get(route, group.id, load.list_keys(), CALL_TIMEOUT).await;
        group.update_hints(&attempt);
        if let Body::Get { end_offset, .. } = attempt.get_body()? { Some(*end_offset) } else { None }
    };
    // The first get tells the append the current generation.
    retry_until(deadline, &node_ids, &get_end_offset).await?;
    let mut rng = StdRng::seed_from_u64(group.id.into());
    for _ in (0..REPEAT_COUNT).take_while(|_| Instant::now() < deadline) {
        load.repeat_earlier_append(group, &mut rng).await;
    }
    let append_record = async |route| {
        load.send_append(group, &load.prepare_two_copy_append(group), route, CALL_TIMEOUT).await.reply.ok()
    };
    retry_until(deadline, &node_ids, append_record).await;
    let end_offset = retry_until(deadline, &node_ids, &get_end_offset).await?;
    while load.run_scan(group, &mut rng).await.is_none() && Instant::now() < deadline {
        tokio::time::sleep(RETRY_INTERVAL).await;
    }

    let sources = [
        (ReadSource::Read, &node_ids[..]),
        (ReadSource::Replica, &node_ids[..1]),
        (ReadSource::Replica, &node_ids[1..]),
    ];
    for (source, node_ids) in sources {
        // An empty read at the end of the log returns the current start offset.
        let mut from_offset = end_offset;
        let mut has_start_offset = false;
        while !has_start_offset || from_offset < end_offset {
            let read_page = async |route| {
                let generation = group.lock_hints().generation;
                let request =
                    ReadRequest { group: group.id, from_offset, max_records: 4096, generation, ..Default::default() };
                let attempt = load.client.send_read(route, source, request, CALL_TIMEOUT).await;
                group.update_hints(&attempt);
                attempt.get_page().map(|page| page.records.len() as u64).filter(|&count| count > 0 || !has_start_offset)
            };
            let record_count = retry_until(deadline, node_ids, read_page).await?;
            from_offset = if has_start_offset { from_offset + record_count } else { group.lock_hints().start_offset };
            has_start_offset = true;
        }
    }
    Some(())
}
