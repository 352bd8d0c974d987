//! The open-loop load of a benchmark: appends of one record, or transfers, through the client library, with a few hot keys.

use std::time::Duration;

use rand::Rng;
use rand_distr::{Exp1, Zipf};
use twinlog_proto::v1::{AppendRequest, Credit, NewRecord, Payer, call::Request};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Simulation, Violation, event::Event};

/// As in workloads/machines-payments.toml.
const KEYS_PER_GROUP: f64 = 250.0;
const ZIPF_EXPONENT: f64 = 0.8;
const VALUE_BYTES: usize = 250;
pub(crate) const CALL_TIMEOUT: Duration = Duration::from_secs(3);

/// One completed call of a library client.
#[derive(Clone, Copy, Debug)]
pub(crate) struct CallSample {
    pub start_time: Duration,
    pub latency: Duration,
    pub has_failed: bool,
}

impl Simulation {
    /// Submits one append, and schedules the next one, unless the load has ended.
    pub(crate) fn create_benchmark_call(&mut self) -> Result<(), Violation> {
        let Some(rate) = self.benchmark_rate else { return Ok(()) };
        let (group, key) = self.draw_benchmark_key();
        let append = if self.config.transfer_share > 0.0 {
            let (payee_group, payee_key) = self.draw_benchmark_key();
            let transfer = AppendRequest::new_transfer(
                Payer::new_external(key),
                [Credit::new(payee_key, 1).with_group(payee_group)],
            );
            let records = vec![NewRecord::put("", vec![7; VALUE_BYTES])];
            AppendRequest { records, ..transfer }.with_idempotency_key(self.random.random::<u64>().to_string())
        } else {
            AppendRequest::new([NewRecord::put(key, vec![7; VALUE_BYTES])])
        };
        let client = self.random.random_range(0..self.config.client_count);
        let gap_s = self.random.sample::<f64, _>(Exp1) / rate;
        self.schedule(Duration::from_secs_f64(gap_s), Event::CreateBenchmarkCall);
        self.submit_library_call(client, group, Request::Append(AppendRequest { group: Some(group), ..append }))
    }

    /// Returns a key by its popularity, and its group.
    fn draw_benchmark_key(&mut self) -> (u32, String) {
        let group_count = self.config.group_count;
        let popularity = Zipf::new(KEYS_PER_GROUP * f64::from(group_count), ZIPF_EXPONENT).expect("both are positive");
        let hot_key_percent = self.machines.as_ref().map_or(0, |machines| machines.hot_key_percent);
        let is_hot = hot_key_percent > 0 && self.random.random_ratio(hot_key_percent, 100);
        let key = format!("account-{}", if is_hot { 0.0 } else { self.random.sample(popularity) });
        ((xxh3_64(key.as_bytes()) % u64::from(group_count)) as u32, key)
    }
}
