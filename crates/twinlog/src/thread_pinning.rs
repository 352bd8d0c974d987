//! Keeps the shard's thread and the WAL thread of a lightly loaded node on one CPU.
//!
//! The two take turns on the same state, and sleep in between. On a large machine with other processes, the scheduler moves
//! them about once per call, and each move starts with cold caches. A pinned thread cannot move to an idle CPU, so the pinning ends when the threads are busy or have to wait
//! (`journal/node/thread-pinning.md`).

use std::{
    fs, io,
    os::unix::fs::{FileExt, MetadataExt},
    thread,
    time::{Duration, Instant},
};

use rustix::{
    process::{Pid, getpid},
    thread::{CpuSet, sched_getaffinity, sched_setaffinity},
};

const TASK_DIRECTORY: &str = "/proc/self/task";
const WAL_THREAD_NAME: &str = "wal";
/// With fewer CPUs the threads migrate little, and the pinning gains nothing.
const MIN_CPU_COUNT: u32 = 8;
const PINNED_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// The time until the first attempt, and until the next one after a long pinning. It doubles after a short one.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(200);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(10);
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Below this share of a CPU there is little to save. A thread that gets no CPU time at all also falls below it.
const MIN_UTILIZATION: f64 = 0.01;
/// Above this share of a CPU, the two threads would often wait for each other.
const MAX_UTILIZATION: f64 = 0.5;
/// The most time that pinned threads may wait for their CPU, as a multiple of the time that they run. Their waits
/// for each other count too.
const MAX_WAIT_RATIO: f64 = 2.0;

/// What the kernel's scheduler has recorded for both threads.
#[derive(Clone, Copy, Default)]
struct SchedulerTimes {
    run_time: Duration,
    wait_time: Duration,
}

/// Decides whether the threads are pinned, and when that is checked next.
struct PinningPolicy {
    /// For how long the threads have been pinned, if they are.
    pinned_duration: Option<Duration>,
    retry_delay: Duration,
}

impl PinningPolicy {
    fn new() -> Self {
        Self { pinned_duration: None, retry_delay: MIN_RETRY_DELAY }
    }

    /// Applies the `times` of the last `elapsed`, and returns the time until the next sample.
    fn add_sample(&mut self, elapsed: Duration, times: SchedulerTimes) -> Duration {
        let is_light = (MIN_UTILIZATION..=MAX_UTILIZATION).contains(&times.run_time.div_duration_f64(elapsed));
        let Some(pinned_duration) = self.pinned_duration else {
            self.pinned_duration = is_light.then_some(Duration::ZERO);
            return if is_light { PINNED_CHECK_INTERVAL } else { IDLE_CHECK_INTERVAL };
        };
        if is_light && times.wait_time <= times.run_time.mul_f64(MAX_WAIT_RATIO) {
            self.pinned_duration = Some(pinned_duration + elapsed);
            return PINNED_CHECK_INTERVAL;
        }
        let is_short = pinned_duration < MAX_RETRY_DELAY.min(10 * self.retry_delay);
        self.retry_delay = if is_short { MAX_RETRY_DELAY.min(2 * self.retry_delay) } else { MIN_RETRY_DELAY };
        self.pinned_duration = None;
        self.retry_delay
    }
}

/// Starts a thread that pins and unpins the calling thread, which must be the main one, and the WAL thread.
pub fn start_pinning() -> io::Result<()> {
    if sched_getaffinity(None).is_ok_and(|cpus| cpus.count() >= MIN_CPU_COUNT) {
        let run = || {
            // A sandbox may refuse any of the calls, which only costs CPU time.
            if let Err(error) = run_pinning() {
                tracing::info!(%error, "cannot keep the shard and its WAL on one CPU");
            }
        };
        thread::Builder::new().name("pinning".into()).spawn(run)?;
    }
    Ok(())
}

fn run_pinning() -> io::Result<()> {
    let mut threads = loop {
        thread::sleep(IDLE_CHECK_INTERVAL);
        if let Some(wal_thread_id) = find_thread(WAL_THREAD_NAME)? {
            break ThreadPair::open([getpid(), wal_thread_id])?;
        }
    };
    let (mut policy, mut delay) = (PinningPolicy::new(), MIN_RETRY_DELAY);
    let (mut sample_time, mut totals) = (Instant::now(), threads.read_times()?);
    loop {
        thread::sleep(delay);
        let (previous_time, previous) = (sample_time, totals);
        (sample_time, totals) = (Instant::now(), threads.read_times()?);
        let times = SchedulerTimes {
            run_time: totals.run_time.saturating_sub(previous.run_time),
            wait_time: totals.wait_time.saturating_sub(previous.wait_time),
        };
        delay = policy.add_sample(sample_time - previous_time, times);
        threads.set_pinned(policy.pinned_duration.is_some())?;
    }
}

/// The two threads. Dropping it unpins them.
struct ThreadPair {
    thread_ids: [Pid; 2],
    statistics_files: [fs::File; 2],
    /// The only CPU of both threads, while they are pinned.
    pinned_cpus: Option<CpuSet>,
    /// The link count of [`TASK_DIRECTORY`], which grows with the number of threads.
    task_link_count: u64,
}

impl ThreadPair {
    fn open(thread_ids: [Pid; 2]) -> io::Result<Self> {
        let [first, second] = thread_ids.map(|id| fs::File::open(format!("{TASK_DIRECTORY}/{id}/schedstat")));
        Ok(Self { thread_ids, statistics_files: [first?, second?], pinned_cpus: None, task_link_count: 0 })
    }

    fn read_times(&self) -> io::Result<SchedulerTimes> {
        let mut totals = SchedulerTimes::default();
        for file in &self.statistics_files {
            let mut buffer = [0; 80];
            let length = file.read_at(&mut buffer, 0)?;
            let text = String::from_utf8_lossy(&buffer[..length]);
            totals.run_time += Duration::from_nanos(parse_field(&text, 0)?);
            totals.wait_time += Duration::from_nanos(parse_field(&text, 1)?);
        }
        Ok(totals)
    }

    fn set_pinned(&mut self, is_pinned: bool) -> io::Result<()> {
        match (self.pinned_cpus, is_pinned) {
            (None, false) => Ok(()),
            (None, true) => self.pin_threads(),
            (Some(_), false) => {
                self.unpin_threads(&[])?;
                self.pinned_cpus = None;
                Ok(())
            }
            // A thread inherits the affinity of the thread that starts it.
            (Some(_), true) => {
                let link_count = fs::metadata(TASK_DIRECTORY)?.nlink();
                let has_new_thread = std::mem::replace(&mut self.task_link_count, link_count) != link_count;
                if has_new_thread { self.unpin_threads(&self.thread_ids) } else { Ok(()) }
            }
        }
    }

    /// Pins both threads to the CPU on which the scheduler has last run the first.
    fn pin_threads(&mut self) -> io::Result<()> {
        /// The index of `processor` in proc_pid_stat(5), counted from the field after the name.
        const CPU_FIELD_INDEX: usize = 36;
        let status = fs::read_to_string(format!("{TASK_DIRECTORY}/{}/stat", self.thread_ids[0]))?;
        let cpu = parse_field(status.rsplit(") ").next().unwrap_or_default(), CPU_FIELD_INDEX)? as usize;
        if cpu < CpuSet::MAX_CPU && sched_getaffinity(None)?.is_set(cpu) {
            let cpus = self.pinned_cpus.insert(CpuSet::new());
            cpus.set(cpu);
            self.thread_ids.iter().try_for_each(|id| sched_setaffinity(Some(*id), cpus))?;
        }
        Ok(())
    }

    /// Gives each pinned thread, except those of `kept_ids`, the CPUs of the calling thread.
    fn unpin_threads(&self, kept_ids: &[Pid]) -> io::Result<()> {
        let process_cpus = sched_getaffinity(None)?;
        for id in list_thread_ids()?.into_iter().filter(|id| !kept_ids.contains(id)) {
            if sched_getaffinity(Some(id)).ok() == self.pinned_cpus {
                let _thread_has_ended = sched_setaffinity(Some(id), &process_cpus);
            }
        }
        Ok(())
    }
}

impl Drop for ThreadPair {
    fn drop(&mut self) {
        let _refused = self.set_pinned(false);
    }
}

fn list_thread_ids() -> io::Result<Vec<Pid>> {
    let parse_id = |entry: io::Result<fs::DirEntry>| Pid::from_raw(entry.ok()?.file_name().to_str()?.parse().ok()?);
    Ok(fs::read_dir(TASK_DIRECTORY)?.filter_map(parse_id).collect())
}

fn find_thread(name: &str) -> io::Result<Option<Pid>> {
    let has_name =
        |id: &Pid| fs::read_to_string(format!("{TASK_DIRECTORY}/{id}/comm")).is_ok_and(|text| text.trim_end() == name);
    Ok(list_thread_ids()?.into_iter().find(has_name))
}

fn parse_field(text: &str, index: usize) -> io::Result<u64> {
    let field = text.split_whitespace().nth(index).and_then(|field| field.parse().ok());
    field.ok_or_else(|| io::Error::other(format!("field {index} of {text:?} is not a number")))
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use rustix::thread::gettid;

    use super::*;

    /// Adds a sample of 100 ms, and returns whether the threads are pinned, and the delay in ms.
    fn add_sample(policy: &mut PinningPolicy, run_ms: u64, wait_ms: u64) -> (bool, u128) {
        let [run_time, wait_time] = [run_ms, wait_ms].map(Duration::from_millis);
        let delay = policy.add_sample(Duration::from_millis(100), SchedulerTimes { run_time, wait_time });
        (policy.pinned_duration.is_some(), delay.as_millis())
    }

    #[test]
    fn only_threads_with_a_light_load_and_short_waits_stay_pinned() {
        for (run_ms, wait_ms, expected) in [(15, 20, true), (15, 40, false), (60, 0, false), (0, 0, false)] {
            let mut policy = PinningPolicy::new();
            assert_eq!([0, 60, 15].map(|run_ms| add_sample(&mut policy, run_ms, 0).0), [false, false, true]);
            assert_eq!(add_sample(&mut policy, run_ms, wait_ms).0, expected, "run {run_ms} ms, wait {wait_ms} ms");
        }
    }

    #[test]
    fn attempts_on_a_contended_machine_become_rare_until_one_lasts() {
        let mut policy = PinningPolicy::new();
        let mut measure_retry_delay = |pinned_sample_count| {
            (0..pinned_sample_count).for_each(|_| assert_eq!(add_sample(&mut policy, 15, 0), (true, 100)));
            add_sample(&mut policy, 15, 80).1
        };
        let delays = [1, 1, 1, 1, 1, 1, 1, 101, 1].map(&mut measure_retry_delay);
        assert_eq!(delays, [400, 800, 1600, 3200, 6400, 10_000, 10_000, 200, 400]);
    }

    /// Returns the ID of a new thread. For each request, it starts a further thread and replies with its ID.
    fn start_thread() -> (Pid, mpsc::Sender<mpsc::Sender<Pid>>) {
        let ((id_sender, id_receiver), (sender, requests)) = (mpsc::channel(), mpsc::channel::<mpsc::Sender<Pid>>());
        thread::spawn(move || {
            id_sender.send(gettid()).unwrap();
            let mut children = Vec::new();
            for reply in requests {
                children.push(start_thread());
                reply.send(children.last().unwrap().0).unwrap();
            }
        });
        (id_receiver.recv().unwrap(), sender)
    }

    #[test]
    fn only_the_pair_stays_pinned_and_its_drop_restores_all_threads() {
        let process_cpus = sched_getaffinity(None).unwrap();
        let get_cpus = |id| sched_getaffinity(Some(id)).unwrap();
        let ((first_id, first_requests), (second_id, _second_requests)) = (start_thread(), start_thread());
        let mut pair = ThreadPair::open([first_id, second_id]).unwrap();
        pair.set_pinned(true).unwrap();
        assert_eq!((get_cpus(first_id).count(), get_cpus(first_id)), (1, get_cpus(second_id)));

        let (reply, child_ids) = mpsc::channel();
        first_requests.send(reply).unwrap();
        let child_id = child_ids.recv().unwrap();
        assert_eq!(get_cpus(child_id), get_cpus(first_id));
        pair.set_pinned(true).unwrap();
        assert_eq!((get_cpus(child_id), get_cpus(first_id).count()), (process_cpus, 1));

        pair.read_times().unwrap();
        drop(pair);
        assert_eq!([first_id, second_id].map(get_cpus), [process_cpus; 2]);
    }
}
