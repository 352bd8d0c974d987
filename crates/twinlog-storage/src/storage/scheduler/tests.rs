use super::*;

const STEP_BYTES: u64 = 256 << 10;

/// A scheduler on virtual time, with one endless job in each of its classes.
struct TestDisk {
    scheduler: IoScheduler<IoClass>,
    now: MonotonicTime,
    demand_bytes_per_second: u64,
}

impl TestDisk {
    fn new(classes: &[IoClass]) -> Self {
        let mut scheduler = IoScheduler::new(&StorageConfig::default());
        classes.iter().for_each(|&class| scheduler.push_job(class, class));
        Self { scheduler, now: MonotonicTime(0), demand_bytes_per_second: 0 }
    }

    /// Returns the MiB/s of each class over 10 s. Flushes are slow while the spare rate exceeds `capacity_mib`.
    fn measure_rates(&mut self, capacity_mib: u64) -> [u64; IO_CLASSES.len()] {
        let mut byte_counts = [0; IO_CLASSES.len()];
        for tick in 0..100_000 {
            self.now = self.now + Duration::from_micros(100);
            if tick % 100 == 0 {
                self.scheduler.set_demand(self.now, &StorageConfig::default(), self.demand_bytes_per_second);
                let is_overloaded = self.scheduler.get_spare_bytes_per_second() >> 20 > capacity_mib;
                self.scheduler.record_flush(Duration::from_millis(if is_overloaded { 10 } else { 1 }));
            }
            let steps: Vec<_> = std::iter::from_fn(|| self.scheduler.poll_step(self.now)).collect();
            for (class, permit) in steps {
                byte_counts[class as usize] += STEP_BYTES;
                self.scheduler.finish_step(permit, STEP_BYTES);
                self.scheduler.push_job(class, class);
            }
        }
        byte_counts.map(|byte_count| (byte_count / 10) >> 20)
    }
}

#[test]
fn jobs_of_one_class_share_its_limit() {
    let mut disk = TestDisk::new(&[IoClass::Compaction; 3]);
    disk.measure_rates(u64::MAX);
    let [_, _, _, compaction, ..] = disk.measure_rates(u64::MAX);
    assert!((58..=64).contains(&compaction), "{compaction}");
}

#[test]
fn spare_rate_follows_the_disk_and_goes_to_the_highest_priority() {
    let mut disk = TestDisk::new(&[IoClass::Scrub, IoClass::Compaction, IoClass::Transfer]);
    // The deferral of compaction ends within these 30 s.
    for _ in 0..3 {
        disk.measure_rates(200);
    }
    let [_, _, transfer, compaction, _, scrub] = disk.measure_rates(200);
    assert!((180..=240).contains(&transfer) && compaction <= 33 && scrub <= 3, "{transfer}, {compaction}, {scrub}");
    disk.measure_rates(16);
    let [_, _, transfer, compaction, _, scrub] = disk.measure_rates(16);
    assert!((32..=60).contains(&transfer) && compaction >= 31 && scrub >= 1, "{transfer}, {compaction}, {scrub}");
}

#[test]
fn checkpoints_keep_up_with_the_appends_on_an_overloaded_disk() {
    let mut disk = TestDisk::new(&[IoClass::Checkpoint, IoClass::Transfer]);
    disk.demand_bytes_per_second = 300 << 20;
    assert!(disk.measure_rates(16)[0] >= 299);
}

#[test]
fn archive_keeps_up_with_the_appends_and_takes_more_only_from_the_spare_rate() {
    // A second transfer waits while the first takes a step. Otherwise the spare rate is rightly free meanwhile.
    for (classes, expected_rates) in
        [(&[IoClass::Archive][..], 128..=256), (&[IoClass::Archive, IoClass::Transfer, IoClass::Transfer], 59..=65)]
    {
        let mut disk = TestDisk::new(classes);
        disk.demand_bytes_per_second = 60 << 20;
        disk.measure_rates(200);
        let rate = disk.measure_rates(200)[IoClass::Archive as usize];
        assert!(expected_rates.contains(&rate), "{rate} with {classes:?}");
    }
}

#[test]
fn compaction_waits_for_transfers_for_a_bounded_time() {
    let mut disk = TestDisk::new(&[IoClass::Compaction, IoClass::Transfer]);
    let rates = [(); 4].map(|()| disk.measure_rates(16)[IoClass::Compaction as usize]);
    assert!(rates[..3].iter().all(|rate| (1..=4).contains(rate)) && rates[3] >= 31, "{rates:?}");
}

#[test]
fn steps_are_small_only_while_transfers_run_at_a_low_rate() {
    let measure_step_kib = |class, capacity_mib| {
        let mut disk = TestDisk::new(&[class]);
        disk.measure_rates(capacity_mib);
        disk.scheduler.poll_step(disk.now + Duration::from_millis(20)).unwrap().1.max_bytes >> 10
    };
    assert!(measure_step_kib(IoClass::Transfer, 16) < 128);
    assert!(measure_step_kib(IoClass::Transfer, u64::MAX) >= 256);
    assert!(measure_step_kib(IoClass::Checkpoint, 16) >= 256);
}
