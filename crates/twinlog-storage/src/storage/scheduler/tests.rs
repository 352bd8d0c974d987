use super::*;

const STEP_BYTES: u64 = 256 << 10;

/// A scheduler on virtual time, with one endless job in each of its classes.
struct TestDisk {
    scheduler: IoScheduler<IoClass>,
    now: MonotonicTime,
}

impl TestDisk {
    fn new(classes: &[IoClass]) -> Self {
        let mut scheduler = IoScheduler::new(&StorageConfig::default());
        classes.iter().for_each(|&class| scheduler.push_job(class, class));
        Self { scheduler, now: MonotonicTime(0) }
    }

    /// Returns the MiB/s of each class over 10 s. Flushes are slow while the spare rate exceeds `capacity_mib`.
    fn measure_rates(&mut self, capacity_mib: u64) -> [u64; 5] {
        let mut byte_counts = [0; 5];
        for tick in 0..100_000 {
            self.now = self.now + Duration::from_micros(100);
            if tick % 100 == 0 {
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
    let [_, _, _, compaction, _] = disk.measure_rates(u64::MAX);
    assert!((58..=64).contains(&compaction), "{compaction}");
}

#[test]
fn spare_rate_follows_the_disk_and_goes_to_the_highest_priority() {
    let mut disk = TestDisk::new(&[IoClass::Scrub, IoClass::Compaction, IoClass::Transfer]);
    disk.measure_rates(200);
    let [_, _, transfer, compaction, scrub] = disk.measure_rates(200);
    assert!((180..=240).contains(&transfer) && compaction <= 33 && scrub <= 3, "{transfer}, {compaction}, {scrub}");
    disk.measure_rates(16);
    let [_, _, transfer, compaction, scrub] = disk.measure_rates(16);
    assert!((32..=60).contains(&transfer) && compaction >= 31 && scrub >= 1, "{transfer}, {compaction}, {scrub}");
}

#[test]
fn checkpoints_keep_up_with_the_appends_on_an_overloaded_disk() {
    let mut disk = TestDisk::new(&[IoClass::Checkpoint, IoClass::Transfer]);
    disk.scheduler.set_demand(disk.now, &StorageConfig::default(), 300 << 20);
    assert!(disk.measure_rates(16)[0] >= 299);
}
