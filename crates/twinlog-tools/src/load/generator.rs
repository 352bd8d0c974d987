//! Draws the arrival times and the arguments of one client's operations from the seed.

use rand::{Rng, SeedableRng, rngs::SmallRng};
use rand_distr::{Distribution, Exp1, Zipf};

use super::KeySpace;
use crate::{records::mix_bits, transfer::TransferAction, workload::Workload};

/// The arguments of one operation of the mix.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum PlannedOperation {
    Append {
        key: u32,
        value_bytes: u32,
    },
    Transfer {
        keys: [u32; 2],
        value_bytes: u32,
    },
    /// `is_account` selects the account of `key`.
    Get {
        key: u32,
        is_account: bool,
    },
    /// A payment to the account of `key`. `is_offered` lets other clients repeat it. With `is_repeat` the client
    /// repeats one of theirs instead, if there is one.
    Payment {
        key: u32,
        value_bytes: u32,
        is_offered: bool,
        is_repeat: bool,
    },
    /// `position` is the start of the read as a share of the group's log, from 0 to 1.
    Read {
        key: u32,
        position: f64,
    },
    RemoteTransfer(PlannedTransfer),
}

/// A transfer between any two accounts, or a hold. `is_offered` and `is_repeat` are as for a payment.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct PlannedTransfer {
    pub action: TransferAction,
    pub payer: u32,
    pub payee: u32,
    pub value_bytes: u32,
    pub is_offered: bool,
    pub is_repeat: bool,
}

/// The times of a Poisson process whose rate changes in steps.
pub struct ArrivalTimes {
    rng: SmallRng,
    time_us: f64,
    /// The end and the arrivals per microsecond of each remaining period, last period first.
    periods: Vec<(f64, f64)>,
}

/// The arguments of successive operations.
pub struct OperationGenerator<'a> {
    workload: &'a Workload,
    key_space: &'a KeySpace,
    rng: SmallRng,
    popularity: Option<Zipf<f64>>,
}

impl PlannedOperation {
    /// Returns the key that selects the group.
    pub fn get_key(self) -> u32 {
        match self {
            Self::Append { key, .. }
            | Self::Transfer { keys: [key, _], .. }
            | Self::Get { key, .. }
            | Self::Payment { key, .. }
            | Self::RemoteTransfer(PlannedTransfer { payer: key, .. })
            | Self::Read { key, .. } => key,
        }
    }
}

impl ArrivalTimes {
    /// Returns the arrivals of one of `client_count` clients, which share the workload's rate.
    pub fn new(workload: &Workload, client_index: u32, client_count: u32) -> Self {
        let mut steps: Vec<_> = workload.load.steps.iter().map(|step| (step.at_s, step.rate)).collect();
        steps.sort_by(|a, b| a.0.total_cmp(&b.0));
        let rates = [workload.load.rate].into_iter().chain(steps.iter().map(|(_, rate)| *rate));
        let ends_s = steps.iter().map(|(at_s, _)| *at_s).chain([workload.duration_s]);
        let mut periods: Vec<_> = (ends_s.zip(rates))
            .map(|(end_s, rate)| (workload.get_time_us(end_s) as f64, rate / f64::from(client_count) / 1e6))
            .collect();
        periods.reverse();
        Self { rng: create_rng(!workload.seed, client_index), time_us: 0.0, periods }
    }

    /// Returns the mean number of the remaining arrivals.
    pub fn get_expected_count(&self) -> f64 {
        let add_period = |(count, start_us), (end_us, rate): &(f64, f64)| (count + (end_us - start_us) * rate, *end_us);
        self.periods.iter().rev().fold((0.0, self.time_us), add_period).0
    }
}

impl Iterator for ArrivalTimes {
    type Item = u64;

    fn next(&mut self) -> Option<u64> {
        loop {
            let (end_us, rate) = *self.periods.last()?;
            self.time_us += self.rng.sample::<f64, _>(Exp1) / rate;
            if self.time_us < end_us {
                return Some(self.time_us as u64);
            }
            // The process has no memory, so it can restart at the boundary.
            self.time_us = end_us;
            self.periods.pop();
        }
    }
}

fn create_rng(seed: u64, client_index: u32) -> SmallRng {
    SmallRng::seed_from_u64(mix_bits(seed) ^ u64::from(client_index))
}

impl<'a> OperationGenerator<'a> {
    pub fn new(workload: &'a Workload, key_space: &'a KeySpace, client_index: u32) -> Self {
        let load = &workload.load;
        let popularity = Zipf::new(load.key_count.into(), load.zipf_exponent).ok().filter(|_| load.zipf_exponent > 0.0);
        Self { workload, key_space, rng: create_rng(workload.seed, client_index), popularity }
    }

    /// Draws the operation that is scheduled at `time_us`.
    pub fn draw_operation(&mut self, time_us: u64) -> PlannedOperation {
        let mix = &self.workload.load.mix;
        let key = self.draw_key(time_us);
        match self.draw_index(mix.list_shares()) {
            0 => PlannedOperation::Append { key, value_bytes: self.draw_value_bytes() },
            1 => {
                let other_key = self.key_space.draw_key_in_same_group(key, &mut self.rng);
                PlannedOperation::Transfer { keys: [key, other_key], value_bytes: self.draw_value_bytes() }
            }
            2 => {
                let write_share = mix.append + mix.transfer + mix.payment;
                PlannedOperation::Get {
                    key,
                    is_account: mix.payment > 0.0 && self.rng.random_bool(mix.payment / write_share),
                }
            }
            3 => PlannedOperation::Read { key, position: self.rng.random() },
            4 => {
                let (is_repeat, is_offered) = self.draw_repeat_flags();
                PlannedOperation::Payment { key, value_bytes: self.draw_value_bytes(), is_offered, is_repeat }
            }
            5 => self.draw_transfer(TransferAction::Pay, key, time_us),
            _ => self.draw_transfer(TransferAction::Hold, key, time_us),
        }
    }

    /// Draws whether a call is replaced by a repeat, and otherwise whether others may repeat it.
    fn draw_repeat_flags(&mut self) -> (bool, bool) {
        let (repeat_share, draw): (_, f64) = (self.workload.load.repeat_share, self.rng.random());
        (draw < repeat_share, draw < 2.0 * repeat_share)
    }

    fn draw_transfer(&mut self, action: TransferAction, payer: u32, time_us: u64) -> PlannedOperation {
        let (load, (is_repeat, is_offered)) = (&self.workload.load, self.draw_repeat_flags());
        let payee =
            if self.rng.random_bool(load.hot_payee_share) { load.key_count - 1 } else { self.draw_key(time_us) };
        let value_bytes = self.draw_value_bytes();
        PlannedOperation::RemoteTransfer(PlannedTransfer { action, payer, payee, value_bytes, is_offered, is_repeat })
    }

    /// Draws a key by its popularity at `time_us`.
    pub fn draw_key(&mut self, time_us: u64) -> u32 {
        let load = &self.workload.load;
        let period = if load.hot_key_shift_s > 0.0 { (time_us as f64 / 1e6 / load.hot_key_shift_s) as u64 } else { 0 };
        let shift = if period == 0 { 0 } else { mix_bits(self.workload.seed ^ mix_bits(period)) >> 1 };
        let get_key = |rank: u64| ((rank + shift) % u64::from(load.key_count)) as u32;
        if load.hot_group_share > 0.0 && self.rng.random_bool(load.hot_group_share) {
            return self.key_space.draw_key_in_same_group(get_key(0), &mut self.rng);
        }
        get_key(match &self.popularity {
            Some(zipf) => zipf.sample(&mut self.rng) as u64 - 1,
            None => self.rng.random_range(0..load.key_count.into()),
        })
    }

    pub fn draw_value_bytes(&mut self) -> u32 {
        let sizes = &self.workload.load.record_bytes;
        sizes[self.draw_index(sizes.iter().map(|(_, share)| *share))].0
    }

    /// Draws the index of one of `shares`, which add up to 1 except for rounding.
    fn draw_index(&mut self, shares: impl IntoIterator<Item = f64>) -> usize {
        let mut remainder: f64 = self.rng.random();
        let mut drawn_index = 0;
        for (index, share) in shares.into_iter().enumerate().filter(|(_, share)| *share > 0.0) {
            drawn_index = index;
            remainder -= share;
            if remainder < 0.0 {
                break;
            }
        }
        drawn_index
    }
}

#[cfg(test)]
mod tests {
    use twinlog_proto::v1::HashRangeMap;

    use super::*;
    use crate::workload::RateStep;

    fn load_workload() -> Workload {
        Workload::parse_toml(include_str!("../../../../workloads/mixed.toml")).unwrap()
    }

    fn draw_operations(workload: &Workload, client_index: u32) -> (KeySpace, Vec<PlannedOperation>) {
        let key_space = KeySpace::new(&workload.load, HashRangeMap::create_even(50));
        let mut generator = OperationGenerator::new(workload, &key_space, client_index);
        let operations = (0..100_000).map(|time_us| generator.draw_operation(time_us)).collect();
        (key_space, operations)
    }

    #[test]
    fn arrivals_follow_the_rate_steps() {
        let mut workload = load_workload();
        workload.load.rate = 8000.0;
        workload.load.steps = vec![RateStep { at_s: 15.0, rate: 80_000.0 }, RateStep { at_s: 7.0, rate: 0.0 }];
        let arrivals = ArrivalTimes::new(&workload, 0, 8);
        assert_eq!(arrivals.get_expected_count().round(), 60_000.0);
        let times: Vec<_> = arrivals.collect();
        let count_arrivals = |range_s: std::ops::Range<u64>| {
            times.iter().filter(|time_us| range_s.contains(&(**time_us / 1_000_000))).count()
        };
        assert!(count_arrivals(0..10).abs_diff(10_000) < 400);
        assert_eq!(count_arrivals(10..18), 0);
        assert!(count_arrivals(18..23).abs_diff(50_000) < 1000);
        assert_eq!(count_arrivals(23..1000), 0);
    }

    #[test]
    fn operations_depend_only_on_the_seed_and_the_client() {
        let workload = load_workload();
        assert!(draw_operations(&workload, 1).1 == draw_operations(&workload, 1).1);
        assert!(draw_operations(&workload, 1).1 != draw_operations(&workload, 2).1);
    }

    #[test]
    fn mix_and_popularity_match_the_workload() {
        let (key_space, operations) = draw_operations(&load_workload(), 0);
        let (mut transfer_count, mut hottest_key_count) = (0_usize, 0_usize);
        for operation in operations {
            match operation {
                PlannedOperation::Transfer { keys: [first, second], .. } => {
                    assert!(first != second && key_space.find_group(first) == key_space.find_group(second));
                    transfer_count += 1;
                }
                PlannedOperation::Append { key: 0, .. } => hottest_key_count += 1,
                _ => {}
            }
        }
        assert!(transfer_count.abs_diff(10_000) < 400, "{transfer_count}");
        // The generalized harmonic number of 2,000,000 keys at exponent 0.9 is 33.2.
        assert!(hottest_key_count.abs_diff(55_000 * 10 / 332) < 160, "{hottest_key_count}");
    }
}
