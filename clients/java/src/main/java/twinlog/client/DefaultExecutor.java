package twinlog.client;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinPool.ForkJoinWorkerThreadFactory;

/**
 * A ForkJoinPool, which adds threads while actions wait for other futures, and which survives a failed start of a
 * thread. Such a failure can drop a task, and can keep the pool from starting a thread for any later one.
 */
final class DefaultExecutor implements Executor {
  private final ForkJoinWorkerThreadFactory threadFactory;
  private final Set<Runnable> queuedTasks = ConcurrentHashMap.newKeySet();
  private volatile ForkJoinPool pool;

  DefaultExecutor(ForkJoinWorkerThreadFactory threadFactory) {
    this.threadFactory = threadFactory;
    pool = createPool();
  }

  /** Each call needs its own instance of {@code task}. */
  @Override
  public void execute(Runnable task) {
    queuedTasks.add(task);
    try {
      pool.execute(() -> runQueuedTask(task));
    } catch (OutOfMemoryError error) {
      replacePool();
    }
  }

  private ForkJoinPool createPool() {
    int threadCount = Math.max(2, Runtime.getRuntime().availableProcessors());
    // A worker ends with the error of a thread that it has tried to start.
    return new ForkJoinPool(threadCount, threadFactory, (thread, error) -> replacePool(), /* asyncMode= */ true);
  }

  /** Runs the queued tasks on the current thread. The idle threads of the former pool end by themselves. */
  private void replacePool() {
    while (true) {
      try {
        pool = createPool();
        queuedTasks.forEach(this::runQueuedTask);
        return;
      } catch (OutOfMemoryError error) {
        HeapExhaustion.waitForMemory();
      }
    }
  }

  private void runQueuedTask(Runnable task) {
    if (queuedTasks.remove(task)) {
      task.run();
    }
  }
}
