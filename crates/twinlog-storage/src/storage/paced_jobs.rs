//! Turns each step of a paced job into a [`crate::Job`] when the scheduler permits it.

use std::{pin::Pin, sync::Arc, task::Poll};

use super::{Storage, scheduler::IoClass};
use crate::JobClass;
use crate::disk::pacing::{PacedDisk, StepMeter};

type Completion = Box<dyn FnOnce(&mut Storage) + Send>;

/// A background job between two steps.
pub(super) struct PacedJob {
    class: IoClass,
    name: &'static str,
    meter: Arc<StepMeter>,
    future: Pin<Box<dyn Future<Output = Completion> + Send>>,
}

impl Storage {
    /// Queues a job that runs the future of `work` in steps. `complete_job` passes its output to `complete`.
    pub(super) fn start_paced_job<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &mut self,
        class: IoClass,
        name: &'static str,
        work: impl FnOnce(PacedDisk) -> F,
        complete: impl FnOnce(&mut Self, T) + Send + 'static,
    ) {
        let disk = PacedDisk::new(self.disk.clone());
        let meter = disk.get_meter().clone();
        let work = work(disk);
        let future = Box::pin(async move {
            let output = work.await;
            Box::new(move |storage: &mut Self| complete(storage, output)) as Completion
        });
        self.scheduler.push_job(class, PacedJob { class, name, meter, future });
    }

    pub(super) fn poll_paced_jobs(&mut self) {
        while let Some((mut job, permit)) = self.scheduler.poll_step(self.now) {
            let name = job.name;
            let run_step = move |_: &_| {
                let (result, byte_count) = job.meter.run_step(job.future.as_mut());
                (job, result, byte_count)
            };
            self.start_job(JobClass::Background, name, run_step, move |storage, (job, result, byte_count)| {
                storage.scheduler.finish_step(permit, byte_count);
                match result {
                    Poll::Ready(complete) => complete(storage),
                    Poll::Pending => storage.scheduler.push_job(job.class, job),
                }
            });
        }
    }
}
