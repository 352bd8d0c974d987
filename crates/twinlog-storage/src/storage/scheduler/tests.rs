use super::*;

const STEP_BYTES: u64 = 256 << 10;

/// A scheduler on virtual time, with one endless job in each of its classes.
struct TestDisk {
    scheduler: IoScheduler<IoClass>,
    now: MonotonicTime,
    /// The time between two polls of the scheduler.
    iteration_us: u64,
}

impl TestDisk {
    fn new(classes: &[IoClass]) -> Self {
        let mut scheduler = IoScheduler::new(&StorageConfig::default());
        classes.iter().for_each(|&class| scheduler.push_job(class, class));
        Self { scheduler, now: MonotonicTime(0), iteration_us: 100 }
    }

    /// Returns the MiB/s of each class over 10 s. Flushes are slow while the spare rate exceeds `capacity_mib`.
    fn measure_rates(&mut self, capacity_mib: u64) -> [u64; 6] {
        let mut byte_counts = [0; 6];
        for time_us in (0..10_000_000).step_by(self.iteration_us as usize) {
            self.now = self.now + Duration::from_micros(self.iteration_us);
            if time_us % 10_000 == 0 {
                let is_overloaded = self.scheduler.get_spare_bytes_per_second() >> 20 > capacity_mib;
                self.scheduler.record_flush(Duration::from_millis(if is_overloaded { 10 } else { 1 }));
            }
            let steps: Vec<_> = std::iter::from_fn(|| self.scheduler.poll_step(self.now)).collect();
            for (class, permit) in steps {
                let byte_count = STEP_BYTES + permit.extra_bytes;
                byte_counts[class as usize] += byte_count;
                self.scheduler.finish_step(permit, byte_count, Some(class));
            }
        }
        byte_counts.map(|byte_count| (byte_count / 10) >> 20)
    }
}

#[test]
fn jobs_of_one_class_share_its_limit() {
    let mut disk = TestDisk::new(&[IoClass::Compaction; 3]);
    disk.measure_rates(u64::MAX);
    let [_, _, _, _, compaction, _] = disk.measure_rates(u64::MAX);
    assert!((58..=64).contains(&compaction), "{compaction}");
}

#[test]
fn spare_rate_follows_the_disk_and_goes_to_the_highest_priority() {
    let mut disk = TestDisk::new(&[IoClass::Scrub, IoClass::Compaction, IoClass::StateSync]);
    disk.measure_rates(200);
    let [_, _, _, state_sync, compaction, scrub] = disk.measure_rates(200);
    assert!((180..=240).contains(&state_sync) && compaction <= 33 && scrub <= 3, "{state_sync}, {compaction}, {scrub}");
    disk.measure_rates(16);
    let [_, _, _, state_sync, compaction, scrub] = disk.measure_rates(16);
    assert!((32..=60).contains(&state_sync) && compaction >= 31 && scrub >= 1, "{state_sync}, {compaction}, {scrub}");
}

#[test]
fn checkpoints_keep_up_with_the_appends_on_an_overloaded_disk() {
    let mut disk = TestDisk::new(&[IoClass::Checkpoint, IoClass::StateSync]);
    disk.scheduler.set_demand(disk.now, &StorageConfig::default(), 300 << 20);
    assert!(disk.measure_rates(16)[1] >= 299);
}

#[test]
fn checkpoints_and_wal_files_keep_up_with_the_appends_however_long_an_iteration_takes() {
    for iteration_us in [1000, 10_000, 50_000] {
        let mut disk = TestDisk { iteration_us, ..TestDisk::new(&[IoClass::WalFile, IoClass::Checkpoint]) };
        disk.scheduler.set_demand(disk.now, &StorageConfig::default(), 60 << 20);
        let [wal_file, checkpoint, ..] = disk.measure_rates(0);
        let is_expected = (100..=160).contains(&wal_file) && (50..=80).contains(&checkpoint);
        assert!(is_expected, "{wal_file} and {checkpoint} MiB/s with iteration_us {iteration_us}");
    }
}

#[test]
fn first_step_of_a_job_does_not_make_up_for_idle_time() {
    let mut disk = TestDisk::new(&[IoClass::Checkpoint]);
    disk.scheduler.set_demand(disk.now, &StorageConfig::default(), 60 << 20);
    assert_eq!(disk.scheduler.poll_step(disk.now + Duration::from_secs(1)).unwrap().1.extra_bytes, 0);
}
