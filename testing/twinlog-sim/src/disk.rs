//! Runs the jobs of storage, each at one random later time.

use std::time::Duration;

use twinlog_shard::Input;
use twinlog_storage::{Job, JobClass};

use crate::{
    Fault, Simulation,
    event::{Event, ProcessKey},
};

impl Simulation {
    pub(crate) fn start_job(&mut self, key: ProcessKey, job: Job) {
        let get_flush_delay = |fault: &Fault| match *fault {
            Fault::SlowDisk { node_id, delay }
                if node_id == key.node_id && matches!(job.get_class(), JobClass::Wal | JobClass::Background) =>
            {
                delay
            }
            _ => Duration::ZERO,
        };
        let flush_delay: Duration = self.faults.values().map(get_flush_delay).sum();
        let latency = self.draw_latency(self.config.disk_latency) + self.draw_job_delay(key, job.get_class());
        let cpu_wait = self.draw_iteration_duration().unwrap_or_default();
        self.schedule(cpu_wait + flush_delay + latency, Event::RunJob(key, job));
    }

    /// Performs the job's I/O. Its result reaches the shard later, unless the process ends first.
    pub(crate) fn run_job(&mut self, key: ProcessKey, job: Job) {
        if self.find_process(key).is_none() {
            return;
        }
        self.statistics.add_count("storage_jobs", 1);
        self.statistics.add_count(job.get_name(), 1);
        let latency = self.draw_latency(self.config.disk_latency / 4) + self.draw_job_delay(key, job.get_class());
        let result = job.run();
        if self.nodes[key.node_id as usize].file_system.is_operation_limit_reached() {
            return self.complete_crash(key.node_id);
        }
        self.schedule(latency, Event::DeliverInput(key, Input::StorageJobCompleted(result)));
    }

    fn draw_job_delay(&mut self, key: ProcessKey, class: JobClass) -> Duration {
        let limit = self.faults.values().find_map(|fault| match *fault {
            Fault::SlowJobs { node_id, delay } if node_id == key.node_id && class != JobClass::Wal => Some(delay),
            _ => None,
        });
        limit.map_or(Duration::ZERO, |limit| self.draw_duration(limit / 2))
    }
}
