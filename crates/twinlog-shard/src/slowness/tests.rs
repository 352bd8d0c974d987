//! Monitors in two racks that exchange a frame every 10 ms. Even node IDs are in the first rack.

use super::*;

const STEP_MS: u64 = 10;

/// The time in ms that a frame of a node takes, and that its flush takes.
#[derive(Clone, Copy)]
struct Latencies {
    frame_ms: u64,
    flush_ms: u64,
    /// That of another flush which ends before the frame.
    next_flush_ms: Option<u64>,
}

const FAST: Latencies = Latencies { frame_ms: 0, flush_ms: 1, next_flush_ms: None };
const SLOW_DISK: Latencies = Latencies { flush_ms: 12, ..FAST };
const SLOW_LINK: Latencies = Latencies { frame_ms: 20, ..FAST };

struct Cluster {
    monitors: Vec<SlownessMonitor>,
    time_ms: u64,
    /// By the time of arrival: the sender, the recipient and the report.
    frames: BTreeMap<u64, Vec<(u32, u32, ReportExtension)>>,
    is_busy: bool,
    /// Set while every peer is suspected.
    is_cut: bool,
}

impl Cluster {
    fn new(node_count: u32) -> Self {
        let create_monitor = |own_id: u32| {
            let mut monitor = SlownessMonitor::default();
            (0..node_count)
                .filter(|id| *id != own_id)
                .for_each(|id| monitor.add_link(NodeId(id), id % 2 != own_id % 2));
            monitor
        };
        let monitors = (0..node_count).map(create_monitor).collect();
        let mut cluster = Self { monitors, time_ms: 0, frames: BTreeMap::new(), is_busy: false, is_cut: false };
        assert_eq!(cluster.run_for(1500, slow_down_nodes(&[1], SLOW_DISK)), [], "new links have no samples");
        cluster
    }

    /// Each node has a clock of its own, and the microseconds of the first wrap after two seconds.
    fn get_time(&self, node_id: u32) -> MonotonicTime {
        MonotonicTime(0)
            + Duration::from_micros((1 << 32) + (self.time_ms + u64::from(node_id) * 7777) * 1000 - 2_000_000)
    }

    /// Returns the nodes that are slow after `duration_ms`. `get_latencies` gets a node and the time in ms.
    fn run_for(&mut self, duration_ms: u64, get_latencies: impl Fn(u32, u64) -> Latencies) -> Vec<u32> {
        let node_ids = 0..self.monitors.len() as u32;
        for _ in 0..duration_ms / STEP_MS {
            self.time_ms += STEP_MS;
            for sender_id in node_ids.clone() {
                let (now, latencies) = (self.get_time(sender_id), get_latencies(sender_id, self.time_ms));
                let monitor = &mut self.monitors[sender_id as usize];
                if self.time_ms.is_multiple_of(50) {
                    monitor.handle_tick(now, self.is_busy, |_| !self.is_cut);
                }
                for flush_ms in [latencies.flush_ms, latencies.next_flush_ms.unwrap_or(latencies.flush_ms)] {
                    monitor.record_own_delay(now, Some(Duration::from_millis(flush_ms)));
                }
                for recipient_id in node_ids.clone().filter(|id| *id != sender_id) {
                    let mut report = ReportExtension::default();
                    monitor.fill_report(now, NodeId(recipient_id), &mut report);
                    let frames = self.frames.entry(self.time_ms + latencies.frame_ms).or_default();
                    frames.push((sender_id, recipient_id, report));
                }
            }
            for (sender_id, recipient_id, report) in self.frames.remove(&self.time_ms).unwrap_or_default() {
                let now = self.get_time(recipient_id);
                self.monitors[recipient_id as usize].record_report(now, NodeId(sender_id), &report);
            }
        }
        node_ids.filter(|id| self.monitors[*id as usize].is_own_node_slow()).collect()
    }
}

fn slow_down_nodes(node_ids: &[u32], latencies: Latencies) -> impl Fn(u32, u64) -> Latencies {
    move |node_id, _| if node_ids.contains(&node_id) { latencies } else { FAST }
}

#[test]
fn slow_disk_or_link_is_known_to_all_peers_after_600_ms() {
    for (node_count, latencies) in [(4, SLOW_DISK), (4, SLOW_LINK), (20, SLOW_DISK), (20, SLOW_LINK)] {
        let mut cluster = Cluster::new(node_count);
        assert_eq!(cluster.run_for(2000, |_, _| FAST), []);
        assert_eq!(cluster.run_for(600, slow_down_nodes(&[1], latencies)), [1]);
        assert!([0, 3].iter().all(|id| cluster.monitors[*id].is_peer_slow(NodeId(1))));
        assert_eq!(cluster.monitors[0].has_only_slow_flushes(NodeId(1)), latencies.frame_ms == 0);
        assert_eq!(cluster.run_for(5000, slow_down_nodes(&[1], latencies)), [1]);
    }
}

#[test]
fn recurring_stalls_make_a_node_slow_and_a_single_one_does_not() {
    for (period_ms, stall_ms, expected) in [(100, 20, vec![1]), (3000, 300, vec![])] {
        let get_latencies = |node_id, time_ms: u64| match node_id {
            1 => Latencies { frame_ms: u64::saturating_sub(stall_ms, time_ms % period_ms), ..FAST },
            _ => FAST,
        };
        assert_eq!(Cluster::new(8).run_for(4000, get_latencies), expected);
    }
}

#[test]
fn throttled_disk_is_slow_although_a_short_flush_follows_each_long_one() {
    let get_latencies = |node_id, time_ms: u64| match node_id {
        1 if time_ms.is_multiple_of(100) => Latencies { flush_ms: 95, next_flush_ms: Some(1), ..FAST },
        _ => FAST,
    };
    assert_eq!(Cluster::new(8).run_for(700, get_latencies), [1]);
}

#[test]
fn rare_stalls_make_a_node_slow_unless_the_other_links_have_them_too() {
    for (lossy_node_ids, expected) in [(&[1][..], vec![1]), (&[1, 3, 5, 7], vec![])] {
        let get_latencies = |node_id, time_ms: u64| {
            let is_stalled =
                lossy_node_ids.contains(&node_id) && (time_ms + u64::from(node_id) * 100).is_multiple_of(700);
            if is_stalled { SLOW_LINK } else { FAST }
        };
        let mut cluster = Cluster::new(8);
        for duration_ms in [3500, 2500, 2500, 2500] {
            assert_eq!(cluster.run_for(duration_ms, get_latencies), expected);
        }
    }
}

#[test]
fn slow_rack_general_overload_and_own_load_make_no_node_slow() {
    for latencies in [SLOW_DISK, SLOW_LINK] {
        assert_eq!(Cluster::new(8).run_for(3000, |_, _| latencies), []);
        assert_eq!(Cluster::new(8).run_for(3000, slow_down_nodes(&[1, 3, 5, 7], latencies)), []);
        assert_eq!(Cluster { is_busy: true, ..Cluster::new(8) }.run_for(3000, slow_down_nodes(&[1], latencies)), []);
    }
}

#[test]
fn overloaded_rack_has_a_slow_node_only_far_above_its_median() {
    for (flush_ms, expected) in [(60, vec![]), (90, vec![1])] {
        let get_latencies = |node_id, _| Latencies { flush_ms: if node_id == 1 { flush_ms } else { 20 }, ..FAST };
        assert_eq!(Cluster::new(8).run_for(3000, get_latencies), expected);
    }
}

#[test]
fn no_node_becomes_slow_in_the_catch_up_after_a_rack_cut() {
    for (cut_ms, expected) in [(500, vec![1]), (2000, vec![])] {
        let mut cluster = Cluster { is_cut: true, ..Cluster::new(8) };
        cluster.run_for(cut_ms, |_, _| FAST);
        cluster.is_cut = false;
        assert_eq!(cluster.run_for(14_000, slow_down_nodes(&[1], SLOW_DISK)), expected);
        assert_eq!(cluster.run_for(2000, slow_down_nodes(&[1], SLOW_DISK)), [1]);
    }
}

#[test]
fn at_most_a_fifth_of_a_rack_is_slow_and_keeps_its_share() {
    let mut cluster = Cluster::new(20);
    assert_eq!(cluster.run_for(2000, slow_down_nodes(&[9], SLOW_DISK)), [9]);
    assert_eq!(cluster.run_for(5000, slow_down_nodes(&[1, 3, 5, 9], SLOW_DISK)), [1, 9]);
}

#[test]
fn exit_delay_grows_with_each_episode_and_with_their_duration() {
    let mut cluster = Cluster::new(4);
    for (pause_s, fault_s, expected_delay_s) in [(0, 1, 2), (5, 1, 4), (5, 1, 8), (5, 1, 8), (5, 130, 20), (600, 1, 2)]
    {
        cluster.run_for(pause_s * 1000, |_, _| FAST);
        assert_eq!(cluster.run_for(fault_s * 1000, slow_down_nodes(&[1], SLOW_DISK)), [1]);
        let delay_s = (0..100).find(|_| cluster.run_for(1000, |_, _| FAST).is_empty());
        assert_eq!(delay_s, Some(expected_delay_s), "fault_s {fault_s}");
    }
}
