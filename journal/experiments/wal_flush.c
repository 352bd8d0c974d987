// Open-loop group commit of 350-byte records on 8 preallocated files, with different system calls.
// Usage: wal_flush MODE DIRECTORY RECORDS_PER_SECOND_AND_FILE SECONDS
// MODE: direct, buffered, dsync, uring (write linked to fdatasync), overlap (two flushes in flight).
#define _GNU_SOURCE
#include <assert.h>
#include <fcntl.h>
#include <linux/io_uring.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { FILE_COUNT = 8, FILE_BYTES = 16 << 20, MAX_BATCH = 2000 };
static const char *mode;
static long rate, total;
static double start_time;
static struct log { int file; long next, position, flush_count; float *latency; pthread_mutex_t turn; } logs[FILE_COUNT];

static double get_time(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec + t.tv_nsec / 1e9; }
static int is_mode(const char *name) { return !strcmp(mode, name); }
static int compare_floats(const void *a, const void *b) { return (*(float *)a > *(float *)b) - (*(float *)a < *(float *)b); }

static void *run_writer(void *argument) {
    struct log *log = argument;
    char *buffer = memset(aligned_alloc(4096, 1 << 20), 7, 1 << 20), *ring = 0;
    struct io_uring_params p = {0};
    struct io_uring_sqe *entries = 0;
    int ring_file = -1;
    prctl(PR_SET_TIMERSLACK, 1000);
    if (is_mode("uring")) {
        if ((ring_file = syscall(SYS_io_uring_setup, 2, &p)) < 0) { perror("io_uring_setup"); exit(1); }
        ring = mmap(0, 4096, 3, MAP_SHARED, ring_file, IORING_OFF_SQ_RING);
        entries = mmap(0, 2 * sizeof *entries, 3, MAP_SHARED, ring_file, IORING_OFF_SQES);
    }
    for (;;) {
        pthread_mutex_lock(&log->turn);
        long first = log->next, end;
        if (first >= total) return pthread_mutex_unlock(&log->turn), NULL;
        while ((end = (get_time() - start_time) * rate + 1) <= first) usleep(20);
        if (end > total) end = total;
        if (end > first + MAX_BATCH) end = first + MAX_BATCH;
        long length = ((end - first) * 350 + 4095) / 4096 * 4096, position = log->position;
        if (position + length > FILE_BYTES) position = 0;
        log->next = end, log->position = position + length, log->flush_count++;
        pthread_mutex_unlock(&log->turn);
        if (ring) {
            entries[0] = (struct io_uring_sqe){.opcode = IORING_OP_WRITE, .flags = IOSQE_IO_LINK, .fd = log->file, .off = position, .addr = (long)buffer, .len = length};
            entries[1] = (struct io_uring_sqe){.opcode = IORING_OP_FSYNC, .fd = log->file, .fsync_flags = IORING_FSYNC_DATASYNC};
            ((unsigned *)(ring + p.sq_off.array))[1] = 1;
            __atomic_add_fetch((unsigned *)(ring + p.sq_off.tail), 2, __ATOMIC_RELEASE);
            assert(syscall(SYS_io_uring_enter, ring_file, 2, 2, IORING_ENTER_GETEVENTS, 0, 0) == 2);
            unsigned head = __atomic_fetch_add((unsigned *)(ring + p.cq_off.head), 2, __ATOMIC_ACQ_REL);
            struct io_uring_cqe *results = (void *)(ring + p.cq_off.cqes) + head % p.cq_entries * sizeof *results;
            assert(results[0].res == length && results[1].res == 0);
        } else {
            assert(pwrite(log->file, buffer, length, position) == length);
            assert(is_mode("dsync") || fdatasync(log->file) == 0);
        }
        // Overlapping flushes may end out of order. Ignoring that favours them.
        double now = get_time() - start_time;
        for (long record = first; record < end; record++) log->latency[record] = 1e3 * (now - (double)record / rate);
    }
}

int main(int count, char **arguments) {
    assert(count == 5);
    mode = arguments[1], rate = atol(arguments[3]), total = rate * atol(arguments[4]);
    float *latency = memset(malloc(FILE_COUNT * total * sizeof(float)), 1, FILE_COUNT * total * sizeof(float));
    char *zeros = memset(aligned_alloc(4096, 1 << 20), 0, 1 << 20), path[4096];
    for (int i = 0; i < FILE_COUNT; i++) {
        snprintf(path, sizeof path, "%s/wal-%d", arguments[2], i);
        int file = open(path, O_CREAT | O_RDWR | O_DIRECT, 0600);
        for (long position = 0; position < FILE_BYTES; position += 1 << 20) assert(pwrite(file, zeros, 1 << 20, position) > 0);
        assert(fsync(file) == 0);
        logs[i] = (struct log){.file = open(path, O_RDWR | (is_mode("buffered") ? 0 : O_DIRECT) | (is_mode("dsync") ? O_DSYNC : 0)), .latency = latency + i * total};
    }
    pthread_t threads[2 * FILE_COUNT];
    int thread_count = is_mode("overlap") ? 2 * FILE_COUNT : FILE_COUNT;
    start_time = get_time();
    clock_t start_cpu = clock();
    for (int i = 0; i < thread_count; i++) pthread_create(&threads[i], 0, run_writer, &logs[i % FILE_COUNT]);
    for (int i = 0; i < thread_count; i++) pthread_join(threads[i], 0);
    double cpu_us = 1e6 * (clock() - start_cpu) / CLOCKS_PER_SEC;
    long n = FILE_COUNT * total, flush_count = 0;
    for (int i = 0; i < FILE_COUNT; i++) flush_count += logs[i].flush_count;
    qsort(latency, n, sizeof(float), compare_floats);
    printf("%s@%ld %.2f %.2f %ld/s %.0fus; ", mode, rate, latency[n / 2], latency[n * 99 / 100], flush_count / atol(arguments[4]), cpu_us / flush_count);
}
