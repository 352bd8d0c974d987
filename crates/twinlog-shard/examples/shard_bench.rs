//! Measures the CPU time and the allocations of a payment in a leader's and a follower's shard, without I/O.

#[path = "../tests/shard/pair.rs"]
#[allow(dead_code, reason = "the benchmark injects no faults")]
mod pair;

use std::alloc::{GlobalAlloc, Layout};
use std::{cell::Cell, time::Duration};

use bytes::Bytes;
use clap::Parser;
use mimalloc::MiMalloc;
use prost::Message;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use twinlog_proto::v1::{self as api, call_reply::Result as Reply};
use twinlog_storage::JobClass;

use crate::pair::{ShardPair, create_payment};

const FEE_KEY: &str = "account-fee";

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 600_000)]
    calls: u64,
    #[arg(long, default_value_t = 1000)]
    groups: u32,
    #[arg(long, default_value_t = 250_000)]
    accounts: u32,
    /// The calls of one loop iteration
    #[arg(long, default_value_t = 16)]
    batch: u64,
    /// The calls per second of virtual time
    #[arg(long, default_value_t = 100_000)]
    rate: u32,
    #[arg(long, default_value_t = 128)]
    value_bytes: usize,
    /// Send a producer's appends of one record instead of payments
    #[arg(long)]
    blind: bool,
    /// Send transfers with a fee and a credit for any group instead of payments
    #[arg(long, conflicts_with = "blind")]
    transfers: bool,
    /// Open the accounts in a declared ledger first
    #[arg(long, requires = "transfers")]
    ledger: bool,
}

thread_local!(static ALLOCATION_COUNT: Cell<u64> = const { Cell::new(0) });

struct CountingAllocator;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

// SAFETY: each method passes its arguments on to `MiMalloc`.
#[allow(unsafe_code, reason = "an allocator cannot be written without it")]
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATION_COUNT.set(ALLOCATION_COUNT.get() + 1);
        unsafe { MiMalloc.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        unsafe { MiMalloc.dealloc(pointer, layout) }
    }
}

/// The totals of one thread of a real node.
#[derive(Default)]
struct Cost {
    cpu_time: Duration,
    allocation_count: u64,
}

impl Cost {
    fn measure_work(&mut self, work: impl FnOnce()) {
        let read_cpu_time = || cpu_time::ThreadTime::now().as_duration();
        // Reading this clock is a system call, whose own duration is subtracted.
        let (calibration_time, start_time) = (read_cpu_time(), read_cpu_time());
        let start_count = ALLOCATION_COUNT.get();
        work();
        self.cpu_time += (read_cpu_time() - start_time).saturating_sub(start_time - calibration_time);
        self.allocation_count += ALLOCATION_COUNT.get() - start_count;
    }
}

struct CallGenerator<'a> {
    arguments: &'a Arguments,
    random: SmallRng,
    accounts: rand_distr::Zipf<f64>,
    value: Bytes,
    /// The producer's last sent and last answered sequence in each group.
    sequences: Vec<(u64, u64)>,
}

impl CallGenerator<'_> {
    /// Returns a call whose ID is its group.
    fn create_call(&mut self) -> api::Call {
        let account_number = self.random.sample(self.accounts) as u32;
        let group = account_number % self.arguments.groups;
        let account = Bytes::from(format!("account-{account_number:016}"));
        let request = if self.arguments.blind {
            let (sequence, confirmed_sequence) = &mut self.sequences[group as usize];
            *sequence += 1;
            api::AppendRequest {
                group: Some(group),
                producer_id: "producer".into(),
                sequence: *sequence,
                confirmed_sequence: *confirmed_sequence,
                ..api::AppendRequest::new([api::NewRecord::put(account, self.value.clone())])
            }
        } else {
            let receipt_key = format!("receipt-{:016x}", self.random.random::<u64>());
            let mut payment = create_payment(group, account.clone(), 1, receipt_key.into(), self.value.clone());
            if self.arguments.transfers {
                payment.records.remove(0);
                payment.transfer = self.create_transfer(group, account).transfer;
            }
            payment
        };
        api::Call { id: group.into(), request: Some(request.into()), ..Default::default() }
    }

    fn create_transfer(&mut self, group: u32, payer: Bytes) -> api::AppendRequest {
        let payee_number = self.random.sample(self.accounts) as u32;
        let payee =
            api::Credit::new(format!("account-{payee_number:016}"), 9).with_group(payee_number % self.arguments.groups);
        api::AppendRequest::new_transfer(
            api::Payer::new_external(payer),
            [payee, api::Credit::new(FEE_KEY, 1).with_group(group)],
        )
    }

    /// Returns calls that share one buffer, as those of a decoded message do.
    fn create_batch(&mut self) -> Vec<api::Call> {
        let calls = (0..self.arguments.batch).map(|_| self.create_call()).collect();
        api::BatchRequest::decode(Bytes::from(api::BatchRequest { calls }.encode_to_vec())).unwrap().calls
    }
}

/// Declares the ledger `account-`, and opens every account.
fn open_accounts(pair: &mut ShardPair, arguments: &Arguments) {
    for group in 0..arguments.groups {
        let change = Some(api::ledgers_request::Change::Add("account-".into()));
        let numbers = (group..=arguments.accounts).step_by(arguments.groups as usize);
        let keys = numbers.map(|number| format!("account-{number:016}")).chain([FEE_KEY.to_owned()]);
        let records = Vec::from_iter(keys.map(|key| api::NewRecord::open_account(key, -1 << 30)));
        let create_append = |records: &[_]| {
            api::AppendRequest { group: Some(group), ..api::AppendRequest::new(records.to_vec()) }.into()
        };
        let declaration = api::LedgersRequest { group, change, ..Default::default() }.into();
        for request in [declaration].into_iter().chain(records.chunks(1000).map(create_append)) {
            pair.submit_calls(0, vec![api::Call { request: Some(request), ..Default::default() }]);
            while pair.replies.is_empty() {
                pair.run_for(Duration::from_millis(1));
            }
            assert!(pair.replies.drain(..).all(|reply| !matches!(reply.result, Some(Reply::Error(_)))));
        }
    }
}

fn main() {
    let arguments = Arguments::parse();
    let mut pair = ShardPair::start(arguments.groups);
    if arguments.ledger {
        open_accounts(&mut pair, &arguments);
    }
    let mut generator = CallGenerator {
        arguments: &arguments,
        random: SmallRng::seed_from_u64(1),
        accounts: rand_distr::Zipf::new(arguments.accounts.into(), 0.9).expect("--accounts is at least 1"),
        value: vec![b'v'; arguments.value_bytes].into(),
        sequences: vec![(0, 0); arguments.groups as usize],
    };
    let (mut shard_costs, mut wal_cost, mut background_cost) = <([Cost; 2], Cost, Cost)>::default();
    let mut reply_count = 0;
    while reply_count < arguments.calls {
        pair.advance_time(Duration::from_secs(arguments.batch) / arguments.rate);
        pair.submit_calls(0, generator.create_batch());
        for (node_index, shard_cost) in shard_costs.iter_mut().enumerate() {
            shard_cost.measure_work(|| pair.run_iteration(node_index));
            pair.perform_outputs(node_index);
            wal_cost.measure_work(|| pair.run_jobs(node_index, |class| class == JobClass::Wal));
            background_cost.measure_work(|| pair.run_jobs(node_index, |_| true));
        }
        for reply in pair.replies.drain(..) {
            assert!(matches!(&reply.result, Some(Reply::Append(append)) if append.copies == 2), "{reply:?}");
            generator.sequences[reply.id as usize].1 += 1;
            reply_count += 1;
        }
    }
    println!("per call      CPU (µs)  allocations");
    let [leader_cost, follower_cost] = shard_costs;
    let costs =
        [("leader", leader_cost), ("follower", follower_cost), ("WAL jobs", wal_cost), ("other jobs", background_cost)];
    for (name, cost) in costs {
        let cpu_us = cost.cpu_time.as_secs_f64() * 1e6 / reply_count as f64;
        println!("{name:<12}{cpu_us:>10.2}{:>13.2}", cost.allocation_count as f64 / reply_count as f64);
    }
}
