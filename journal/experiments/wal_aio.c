// Compares three ways to flush 8 KiB, in 40 processes with 400 flushes/s each (journal/node/commit-path.md).
// Usage: cc -O2 wal_aio.c -o wal_aio -lpthread && ./wal_aio DIRECTORY MODE
// Mode 0: a second thread writes and flushes. 1: the main thread submits a write with RWF_DSYNC, and waits for its eventfd.
// 2: the main thread submits the write, and a second thread waits for it and flushes.
#define _GNU_SOURCE
#include <assert.h>
#include <fcntl.h>
#include <glob.h>
#include <linux/aio_abi.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { PROCESS_COUNT = 40, FLUSH_COUNT = 1200, FLUSH_BYTES = 8192, FILE_BYTES = 1 << 20, INTERVAL_US = 2500 };
static struct { atomic_long flush_count, latency_ns, max_submit_ns; } *totals;
static int file, mode;
static char *buffer;
static aio_context_t context;
static sem_t job_available;
static atomic_long start_ns, position;

static long read_time_ns(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000000L + time.tv_nsec;
}

static void wait_for_write(void) {
    struct io_event event;
    assert(syscall(SYS_io_getevents, context, 1, 1, &event, NULL) == 1 && event.res == FLUSH_BYTES);
}

static void finish_flush(void) {
    totals->latency_ns += read_time_ns() - start_ns;
    totals->flush_count++;
    start_ns = 0;
}

static void *run_flush_thread(void *unused) {
    for (;;) {
        if (mode == 0) {
            sem_wait(&job_available);
            assert(pwrite(file, buffer, FLUSH_BYTES, position) == FLUSH_BYTES);
        } else {
            wait_for_write();
        }
        assert(fdatasync(file) == 0);
        finish_flush();
    }
}

static void run_process(void) {
    pthread_t thread;
    int event_file = eventfd(0, 0);
    assert(syscall(SYS_io_setup, 1, &context) == 0);
    sem_init(&job_available, 0, 0);
    if (mode != 1) pthread_create(&thread, NULL, run_flush_thread, NULL);
    for (long index = 0; index < FLUSH_COUNT; index++) {
        do usleep(rand() % (2 * INTERVAL_US)); while (start_ns);
        long time_ns = start_ns = read_time_ns();
        position = index / 8 * FLUSH_BYTES % FILE_BYTES;
        struct iocb request = {.aio_lio_opcode = IOCB_CMD_PWRITE, .aio_fildes = file, .aio_buf = (long)buffer,
                               .aio_nbytes = FLUSH_BYTES, .aio_offset = position}, *requests = &request;
        if (mode == 1) request.aio_rw_flags = RWF_DSYNC, request.aio_flags = IOCB_FLAG_RESFD, request.aio_resfd = event_file;
        if (mode == 0) sem_post(&job_available); else assert(syscall(SYS_io_submit, context, 1, &requests) == 1);
        long submit_ns = read_time_ns() - time_ns;
        if (submit_ns > totals->max_submit_ns) totals->max_submit_ns = submit_ns;
        if (mode == 1) {
            eventfd_t count;
            eventfd_read(event_file, &count);
            wait_for_write();
            finish_flush();
        }
    }
    exit(0);
}

// Returns the CPU time of the kernel's workers.
static long read_worker_time_ns(void) {
    glob_t paths;
    long sum_ns = 0, time_ns;
    glob("/proc/[0-9]*/comm", 0, NULL, &paths);
    for (size_t index = 0; index < paths.gl_pathc; index++) {
        char name[64] = "", path[64];
        FILE *input = fopen(paths.gl_pathv[index], "r");
        if (input) fgets(name, sizeof name, input), fclose(input);
        sprintf(path, "/proc/%d/schedstat", atoi(paths.gl_pathv[index] + strlen("/proc/")));
        if (strncmp(name, "kworker", 7) || !(input = fopen(path, "r"))) continue;
        if (fscanf(input, "%ld", &time_ns) == 1) sum_ns += time_ns;
        fclose(input);
    }
    return sum_ns;
}

int main(int argument_count, char **arguments) {
    int files[PROCESS_COUNT];
    mode = atoi(arguments[2]);
    totals = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    buffer = memset(aligned_alloc(4096, FILE_BYTES), 1, FILE_BYTES);
    for (int index = 0; index < PROCESS_COUNT; index++) {
        files[index] = open(arguments[1], O_TMPFILE | O_RDWR | O_DIRECT, 0600);
        assert(write(files[index], buffer, FILE_BYTES) == FILE_BYTES && fsync(files[index]) == 0);
    }
    long worker_ns = read_worker_time_ns();
    for (int index = 0; index < PROCESS_COUNT; index++) {
        if (fork() == 0) file = files[index], srand(index + 1), run_process();
    }
    while (wait(NULL) > 0) {}
    struct rusage usage;
    getrusage(RUSAGE_CHILDREN, &usage);
    double process_us = (usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) * 1e6 + usage.ru_utime.tv_usec + usage.ru_stime.tv_usec;
    double count = totals->flush_count;
    printf("mode %d: process %.0f us, workers %.0f us, flush %.0f us, longest submission %.1f ms\n", mode, process_us / count,
           (read_worker_time_ns() - worker_ns) / 1e3 / count, totals->latency_ns / 1e3 / count, totals->max_submit_ns / 1e6);
}
