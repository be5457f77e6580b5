// The upper limit of writes to one file through one mount: a FUSE server that only copies each request, and ranks that
// write interleaved records. It prints the microseconds per call for each way of waiting. It needs root.
// Build: cc -O2 -pthread -o measure_write_floor measure_write_floor.c
#define _GNU_SOURCE
#include <err.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/fuse.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mount.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { RECORD_BYTES = 47008, CALL_COUNT = 8192, ARENA_BYTES = 64 << 20, MAX_WRITE_BYTES = 1 << 20, FILE_NODE = 2 };
enum mode { SLEEP_8, SLEEP_1, POLL, IDLE_POLL, FOLLOW, FOLLOW_REPEATED, FOLLOW_SLEEP, MODE_COUNT };
static const char *const MODE_NAMES[] = {"sleep8", "sleep1", "poll", "idle", "follow", "follow2", "follow-sleep"};

static enum mode mode;
static int device;
static char *arena;
static long repeated_count;

static double get_time(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static void send_reply(const struct fuse_in_header *request, int error, void *body, size_t length) {
    struct fuse_out_header header = {sizeof header + length, -error, request->unique};
    if (writev(device, (struct iovec[]){{&header, sizeof header}, {body, length}}, 2) < 0 && errno != ENOENT) warn("reply");
}

static int read_last_core(int thread_id) {
    static int files[1 << 22];
    char text[1024], *field = text;
    if (!files[thread_id]) {
        snprintf(text, sizeof text, "/proc/%d/task/%d/stat", thread_id, thread_id);
        files[thread_id] = open(text, O_RDONLY);
    }
    if (pread(files[thread_id], text, sizeof text, 0) < 0) err(1, "read stat");
    for (int index = 1; index < 39; index++) field = strchr(field, ' ') + 1;
    return atoi(field);
}

static void set_policy(int policy) { sched_setscheduler(0, policy, &(struct sched_param){0}); }

static void handle_write(struct fuse_in_header *request) {
    static size_t arena_offset;
    static unsigned last_thread_id;
    struct fuse_write_in *arguments = (void *)(request + 1);
    int core = read_last_core(request->pid), is_repeated = last_thread_id == request->pid;
    repeated_count += is_repeated, last_thread_id = request->pid;
    arena_offset = (arena_offset + 49152) % (ARENA_BYTES - MAX_WRITE_BYTES);
    memcpy(arena + arena_offset, arguments + 1, arguments->size);
    if ((mode == FOLLOW || mode == FOLLOW_SLEEP || (mode == FOLLOW_REPEATED && is_repeated)) && core != sched_getcpu()) {
        cpu_set_t cores;
        CPU_ZERO(&cores);
        CPU_SET(core, &cores);
        sched_setaffinity(0, sizeof cores, &cores);
    }
    if (mode >= IDLE_POLL) set_policy(SCHED_IDLE);
    send_reply(request, 0, &(struct fuse_write_out){.size = arguments->size}, sizeof(struct fuse_write_out));
    if (mode >= POLL && mode != FOLLOW_SLEEP)
        while (!poll(&(struct pollfd){device, POLLIN}, 1, 0)) sched_yield();
    if (mode >= IDLE_POLL) set_policy(SCHED_OTHER);
}

static void *serve_requests(void *unused) {
    struct fuse_in_header *request = malloc(2 * MAX_WRITE_BYTES);
    while (request && (read(device, request, 2 * MAX_WRITE_BYTES) > 0 || errno == EINTR || errno == ENOENT)) {
        struct fuse_init_out settings = {7, 31, .flags = FUSE_BIG_WRITES | FUSE_MAX_PAGES, .max_write = MAX_WRITE_BYTES, .max_pages = 256};
        struct fuse_entry_out entry = {FILE_NODE, .attr = {FILE_NODE, .mode = 0100666, .nlink = 1}};
        switch (request->opcode) {
        case FUSE_INIT: send_reply(request, 0, &settings, sizeof settings); break;
        case FUSE_LOOKUP: send_reply(request, 0, &entry, sizeof entry); break;
        case FUSE_OPEN: send_reply(request, 0, &(struct fuse_open_out){.open_flags = FOPEN_DIRECT_IO}, sizeof(struct fuse_open_out)); break;
        case FUSE_WRITE: handle_write(request); break;
        case FUSE_FORGET: case FUSE_BATCH_FORGET: break;
        default: send_reply(request, ENOSYS, 0, 0);
        }
    }
    free(request);
    return unused;
}

static void run_rank(long rank, long rank_count) {
    static unsigned long record[RECORD_BYTES / 8];
    int file = open("/mnt/file", O_RDWR);
    for (long index = rank; index < CALL_COUNT; index += rank_count) {
        for (size_t word = 0; word < RECORD_BYTES / 8; word++) record[word] = (index + word) * 0x2d358dccaa6c78a5 ^ word >> 3;
        if (pwrite(file, record, RECORD_BYTES, index * RECORD_BYTES) != RECORD_BYTES) err(1, "pwrite");
    }
    _exit(0);
}

static void measure_mode(int rank_count) {
    char options[96];
    pthread_t threads[8];
    int thread_count = mode == SLEEP_8 ? 8 : 1;
    snprintf(options, sizeof options, "fd=%d,rootmode=40000,user_id=0,group_id=0", device = open("/dev/fuse", O_RDWR));
    if (mount("null", "/mnt", "fuse", 0, options)) err(1, "mount");
    repeated_count = 0;
    for (int index = 0; index < thread_count; index++) pthread_create(threads + index, 0, serve_requests, 0);
    double start_time = get_time();
    for (int rank = 0; rank < rank_count; rank++)
        if (!fork()) run_rank(rank, rank_count);
    while (wait(0) > 0) {}
    printf(" %s %.0f (%ld%%)", MODE_NAMES[mode], (get_time() - start_time) * 1e6 / CALL_COUNT, 100 * repeated_count / CALL_COUNT);
    fflush(stdout);
    umount2("/mnt", MNT_FORCE | MNT_DETACH);
    for (int index = 0; index < thread_count; index++) pthread_join(threads[index], 0);
    close(device);
}

int main(void) {
    if (unshare(CLONE_NEWNS) || mount(0, "/", 0, MS_REC | MS_PRIVATE, 0)) err(1, "create a mount namespace");
    if (!(arena = malloc(ARENA_BYTES))) err(1, "allocate");
    memset(arena, 1, ARENA_BYTES);
    for (int index = 0; index < 4; index++) {
        int rank_count = (int[]){1, 4, 16, 128}[index];
        printf("%d ranks:", rank_count);
        for (mode = 0; mode < MODE_COUNT; mode++) measure_mode(rank_count);
        printf("\n");
    }
}
