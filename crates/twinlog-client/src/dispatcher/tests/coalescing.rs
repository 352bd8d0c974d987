//! When the task that sends batches is woken.

use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Wake;

use super::*;

#[derive(Default)]
struct WakeFlag(AtomicBool);

impl Wake for WakeFlag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// Sends `calls_per_ms` for `duration_ms`, and returns a function that tells whether the sender has been woken since.
fn offer_calls(
    client: &mut TestClient,
    (calls_per_ms, duration_ms): (usize, u64),
    is_answered: bool,
) -> impl Fn() -> bool + use<> {
    for _ in 0..duration_ms {
        client.submit_appends(calls_per_ms);
        for call in client.receive_calls(NODE_A).iter().filter(|_| is_answered) {
            client.send_reply(NODE_A, call, create_success(NODE_A, 1));
        }
        client.advance_time(1);
    }
    let flag = Arc::new(WakeFlag::default());
    assert!(client.dispatcher.poll_batch(NODE_A, 0, &flag.clone().into()).is_pending());
    move || flag.0.load(Ordering::Relaxed)
}

#[test]
fn call_does_not_wait_at_a_low_rate_or_with_none_in_flight() {
    for (calls_per_ms, is_answered) in [(1, false), (100, true)] {
        let mut client = TestClient::new();
        let is_woken = offer_calls(&mut client, (calls_per_ms, 12), is_answered);
        client.submit_appends(1);
        assert!(is_woken(), "{calls_per_ms} calls per ms");
    }
}

#[test]
fn call_on_a_busy_connection_waits_for_a_complete_batch_or_1_ms() {
    let endings: [fn(&mut TestClient); 2] = [|client| client.submit_appends(1), |client| client.advance_time(1)];
    for end_wait in endings {
        let mut client = TestClient::new();
        let is_woken = offer_calls(&mut client, (10, 4), false);
        client.submit_appends(4);
        assert!(!is_woken());
        end_wait(&mut client);
        assert!(is_woken());
    }
}

#[test]
fn call_to_a_slow_node_waits_at_a_low_rate_too() {
    let endings: [fn(&mut TestClient); 2] = [|client| client.submit_appends(1), |client| client.advance_time(1)];
    for end_wait in endings {
        let mut client = TestClient::new();
        let is_woken = offer_calls(&mut client, (2, 16), false);
        client.submit_appends(3);
        client.advance_time(1);
        assert!(!is_woken());
        end_wait(&mut client);
        assert!(is_woken());
    }
}

#[test]
fn batch_has_an_eighth_of_the_calls_in_flight_up_to_those_of_4_ms() {
    let mut coalescing = crate::dispatcher::coalescing::Coalescing::default();
    (0..=8).for_each(|index| coalescing.record_call(index / 2));
    let sizes = [15, 32, 64, 1000].map(|in_flight_count| coalescing.get_batch_size(in_flight_count));
    assert_eq!((sizes, sizes.map(|size| coalescing.get_max_wait_ms(size))), ([1, 4, 8, 8], [1, 2, 4, 4]));
}
