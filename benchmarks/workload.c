// Parallel file system workload driver. Build: cc -O2 -pthread -o workload workload.c -lm
// Forks one process per rank and prints one JSON object. Rank r writes through mount
// r % mount_count and reads through mount (r + 1) % mount_count. Reads verify every byte.
#define _GNU_SOURCE
#include <err.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <math.h>
#include <pthread.h>
#include <signal.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { MIB = 1 << 20, MIN_FIELD_BYTES = 40 << 10, MAX_RECORD_BYTES = 4 * MIB, MAX_RANK_COUNT = 256 };
// A file repeats a pseudorandom pool. The period is 64 times a prime, so a misplaced block differs from the right one.
enum { POOL_PERIOD_BYTES = 64 * 524287 };
// Bucket i of the latency histogram ends at 2^((i + 1) / BUCKETS_PER_DOUBLING) microseconds.
enum { BUCKETS_PER_DOUBLING = 16, BUCKET_COUNT = 32 * BUCKETS_PER_DOUBLING };
static const double ZIPF_EXPONENT = 0.99;

enum pattern { FILE_PER_PROCESS, SEGMENTS, INTERLEAVED, CREATE, ZIPF, SCATTERED, PATTERN_COUNT };
static const char *pattern_names[] = {"file-per-process", "segments", "interleaved", "create", "zipf", "scattered"};

struct rank_result {
    double start_time, end_time, longest_call_seconds;
    long operation_count, byte_count, latency_histogram[BUCKET_COUNT];
};
struct field { int file_index; long offset, length; double cumulative_weight; };

static struct { pthread_barrier_t barrier; struct rank_result results[MAX_RANK_COUNT]; } *shared;
static enum pattern pattern;
static int rank_count = 16, mount_count;
static long mib_per_rank = 256, record_bytes = MIB, first_offset, fsync_interval_mib, prefault_gib, field_count;
static long record_counts[MAX_RANK_COUNT];
static double time_limit_seconds = INFINITY;
static bool is_read;
static int create_flag = O_EXCL;
static const char *name = "checkpoint", *count_path;
static char **mounts, *pool;
static struct field *fields;

static double get_time(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec / 1e9;
}

// Returns user + nice + system + irq + softirq time of the whole machine.
static double get_busy_cpu_seconds(void) {
    long ticks[5];
    FILE *file = fopen("/proc/stat", "r");
    if (!file || fscanf(file, "cpu %ld %ld %ld %*d %*d %ld %ld", ticks, ticks + 1, ticks + 2, ticks + 3, ticks + 4) != 5)
        errx(1, "cannot parse /proc/stat");
    fclose(file);
    return (double)(ticks[0] + ticks[1] + ticks[2] + ticks[3] + ticks[4]) / sysconf(_SC_CLK_TCK);
}

// SplitMix64 output function.
static uint64_t hash_integer(uint64_t value) {
    value = (value + 1) * 0x9e3779b97f4a7c15;
    value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
    value = (value ^ value >> 27) * 0x94d049bb133111eb;
    return value ^ value >> 31;
}

static double hash_to_fraction(uint64_t value) { return (hash_integer(value) >> 11) / 0x1p53; }

static const char *get_expected_data(int file_index, long offset) {
    return pool + (hash_integer(file_index) % POOL_PERIOD_BYTES / 64 * 64 + offset) % POOL_PERIOD_BYTES;
}

// Returns the duration of the call that has just ended.
static double record_call_end(struct rank_result *result) {
    double now = get_time(), seconds = now - result->end_time;
    result->longest_call_seconds = fmax(result->longest_call_seconds, seconds);
    result->end_time = now;
    return seconds;
}

static void record_operation_end(struct rank_result *result, long byte_count) {
    result->latency_histogram[(int)fmin(log2(fmax(record_call_end(result) * 1e6, 1)) * BUCKETS_PER_DOUBLING, BUCKET_COUNT - 1)]++;
    result->operation_count++;
    result->byte_count += byte_count;
}

static bool is_within_time_limit(const struct rank_result *result) {
    return result->end_time - result->start_time < time_limit_seconds;
}

static int open_file(int rank, int file_index) {
    char path[PATH_MAX];
    snprintf(path, sizeof path, "%s/%s.%d", mounts[(rank + is_read) % mount_count], name, file_index);
    int descriptor = open(path, is_read ? O_RDONLY : O_WRONLY | O_CREAT, 0644);
    // MooseFS returns EEXIST without O_EXCL when two mounts create the same file concurrently.
    if (descriptor < 0 && errno == EEXIST) descriptor = open(path, O_WRONLY);
    if (descriptor < 0) err(1, "open %s", path);
    return descriptor;
}

static void transfer_record(int descriptor, int file_index, long offset, long length, struct rank_result *result) {
    static char buffer[MAX_RECORD_BYTES];
    const char *expected_data = get_expected_data(file_index, offset);
    ssize_t actual_length = is_read ? pread(descriptor, buffer, length, offset) : pwrite(descriptor, expected_data, length, offset);
    if (actual_length < 0) err(1, "%s.%d at offset %ld", name, file_index, offset);
    if (actual_length != length)
        errx(1, "%s.%d at offset %ld: transferred %zd bytes, expected %ld", name, file_index, offset, actual_length, length);
    if (is_read && memcmp(buffer, expected_data, length)) errx(1, "%s.%d: wrong data in the record at offset %ld", name, file_index, offset);
    record_operation_end(result, length);
}

static void sync_file(int descriptor, struct rank_result *result) {
    if (fsync(descriptor)) err(1, "fsync %s", name);
    record_call_end(result);
}

static void transfer_sequence(int rank, struct rank_result *result) {
    int file_index = pattern == FILE_PER_PROCESS ? rank : 0, descriptor = open_file(rank, file_index);
    record_call_end(result);
    long segment_record_count = mib_per_rank * MIB / record_bytes, unsynced_bytes = 0;
    for (long index = 0; index < record_counts[rank] && is_within_time_limit(result); index++) {
        long record_index = pattern == SEGMENTS ? rank * segment_record_count + index : pattern == INTERLEAVED ? index * rank_count + rank : index;
        transfer_record(descriptor, file_index, first_offset + record_index * record_bytes, record_bytes, result);
        if (!is_read && fsync_interval_mib && (unsynced_bytes += record_bytes) >= fsync_interval_mib * MIB) {
            sync_file(descriptor, result);
            unsynced_bytes = 0;
        }
    }
    if (!is_read) sync_file(descriptor, result);
    if (close(descriptor)) err(1, "close %s.%d", name, file_index);
    record_call_end(result);
}

static void create_files(int rank, struct rank_result *result) {
    char path[PATH_MAX];
    while (is_within_time_limit(result)) {
        snprintf(path, sizeof path, "%s/%s.%d.%ld", mounts[rank % mount_count], name, rank, result->operation_count);
        int descriptor = open(path, O_WRONLY | O_CREAT | create_flag, 0644);
        if (descriptor < 0 || close(descriptor)) err(1, "create %s", path);
        record_operation_end(result, 0);
    }
}

// Divides the files into fields of log-uniform lengths, and gives the fields Zipf weights in a random order.
static void create_fields(void) {
    long file_bytes = mib_per_rank * MIB;
    fields = calloc(rank_count * (file_bytes / MIN_FIELD_BYTES + 1), sizeof *fields);
    if (!fields) err(1, "allocate the fields");
    for (int file_index = 0; file_index < rank_count; file_index++) {
        for (long offset = 0, length; offset < file_bytes; offset += length) {
            length = fmin(file_bytes - offset, MIN_FIELD_BYTES * pow((double)MAX_RECORD_BYTES / MIN_FIELD_BYTES, hash_to_fraction(field_count)));
            long shuffled_index = hash_integer(~field_count) % (field_count + 1);
            fields[field_count++] = fields[shuffled_index];
            fields[shuffled_index] = (struct field){file_index, offset, length, 0};
        }
    }
    double weight_sum = 0;
    for (long index = 0; index < field_count; index++) fields[index].cumulative_weight = weight_sum += pow(index + 1, -ZIPF_EXPONENT);
}

static struct field select_field(uint64_t seed) {
    if (pattern == SCATTERED)
        return (struct field){hash_integer(seed) % rank_count, hash_integer(~seed) % (mib_per_rank * MIB - record_bytes + 1), record_bytes, 0};
    double weight = hash_to_fraction(seed) * fields[field_count - 1].cumulative_weight;
    long low = 0, high = field_count - 1;
    while (low < high) {
        long middle = (low + high) / 2;
        if (fields[middle].cumulative_weight < weight) low = middle + 1;
        else high = middle;
    }
    return fields[low];
}

// Reads at random from the files that an earlier file-per-process run wrote.
static void read_fields(int rank, struct rank_result *result) {
    int descriptors[MAX_RANK_COUNT];
    for (int file_index = 0; file_index < rank_count; file_index++) descriptors[file_index] = open_file(rank, file_index);
    record_call_end(result);
    while (is_within_time_limit(result)) {
        struct field field = select_field((uint64_t)(rank + 1) << 40 | result->operation_count);
        transfer_record(descriptors[field.file_index], field.file_index, field.offset, field.length, result);
    }
}

static void wait_for_ranks(void) {
    for (int status; wait(&status) > 0;)
        if (status) errx(1, "a rank failed with wait status %d", status);
}

// Returns true in the new process.
static bool fork_rank(void) {
    pid_t pid = fork();
    if (pid < 0) err(1, "fork");
    if (pid == 0) prctl(PR_SET_PDEATHSIG, SIGKILL);
    return pid == 0;
}

// A hypervisor with free page reporting unmaps free guest memory, which makes the first access
// to a page several times slower. Touching and freeing memory leaves mapped pages on the free list.
static void prefault_memory(void) {
    for (int rank = 0; rank < rank_count; rank++) {
        if (!fork_rank()) continue;
        size_t size = prefault_gib * 1024 * MIB / rank_count;
        if (mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0) == MAP_FAILED)
            err(1, "mmap of %zu bytes", size);
        pthread_barrier_wait(&shared->barrier);
        _exit(0);
    }
    wait_for_ranks();
}

static void exit_with_usage(void) {
    errx(2, "usage: workload [OPTION...] file-per-process|segments|interleaved|create|zipf|scattered MOUNT...\n"
            "  -r                     read and verify\n"
            "  -T                     create with O_TRUNC, as fopen does, instead of O_EXCL\n"
            "  -n NAME                prefix of the file names, and seed of the data\n"
            "  -p RANK_COUNT          1 to 256, default 16\n"
            "  -s MIB_PER_RANK        default 256\n"
            "  -b RECORD_BYTES        at most 4 MiB, default 1 MiB\n"
            "  -o FIRST_OFFSET        default 0\n"
            "  -t TIME_LIMIT_SECONDS  required for create, zipf and scattered\n"
            "  -c COUNT_FILE          a write stores each rank's record count there, and a read loads it\n"
            "  -f FSYNC_INTERVAL_MIB  default: only before close\n"
            "  -m PREFAULT_GIB        touch and free this much memory first");
}

static void parse_arguments(int argc, char **argv) {
    for (int option; (option = getopt(argc, argv, "rTn:p:s:b:o:t:c:f:m:")) != -1;) {
        switch (option) {
        case 'r': is_read = true; break;
        case 'T': create_flag = O_TRUNC; break;
        case 'n': name = optarg; break;
        case 'p': rank_count = atoi(optarg); break;
        case 's': mib_per_rank = atol(optarg); break;
        case 'b': record_bytes = atol(optarg); break;
        case 'o': first_offset = atol(optarg); break;
        case 't': time_limit_seconds = atof(optarg); break;
        case 'c': count_path = optarg; break;
        case 'f': fsync_interval_mib = atol(optarg); break;
        case 'm': prefault_gib = atol(optarg); break;
        default: exit_with_usage();
        }
    }
    mounts = argv + optind + 1;
    mount_count = argc - optind - 1;
    if (mount_count < 1 || rank_count < 1 || rank_count > MAX_RANK_COUNT || time_limit_seconds <= 0) exit_with_usage();
    if (record_bytes < 1 || record_bytes > MAX_RECORD_BYTES || record_bytes > mib_per_rank * MIB || first_offset < 0) exit_with_usage();
    while (pattern < PATTERN_COUNT && strcmp(argv[optind], pattern_names[pattern])) pattern++;
    if (pattern == PATTERN_COUNT || (pattern >= CREATE && isinf(time_limit_seconds))) exit_with_usage();
    is_read |= pattern >= ZIPF;
    for (int rank = 0; rank < rank_count; rank++) record_counts[rank] = mib_per_rank * MIB / record_bytes;
}

static void allocate_memory(void) {
    pool = malloc(POOL_PERIOD_BYTES + MAX_RECORD_BYTES);
    shared = mmap(NULL, sizeof *shared, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (!pool || shared == MAP_FAILED) err(1, "allocate memory");
    uint64_t seed = 0;
    for (const char *character = name; *character; character++) seed = hash_integer(seed + *character);
    for (size_t index = 0; index < POOL_PERIOD_BYTES / 8; index++) ((uint64_t *)pool)[index] = hash_integer(seed + index);
    memcpy(pool + POOL_PERIOD_BYTES, pool, MAX_RECORD_BYTES);
    pthread_barrierattr_t attributes;
    pthread_barrierattr_init(&attributes);
    pthread_barrierattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
    pthread_barrier_init(&shared->barrier, &attributes, rank_count);
}

static void load_record_counts(void) {
    FILE *file = fopen(count_path, "r");
    if (!file) err(1, "open %s", count_path);
    for (int rank = 0; rank < rank_count; rank++)
        if (fscanf(file, "%ld", record_counts + rank) != 1) errx(1, "%s has no record count for rank %d", count_path, rank);
    fclose(file);
}

static void store_record_counts(void) {
    FILE *file = fopen(count_path, "w");
    if (!file) err(1, "open %s", count_path);
    for (int rank = 0; rank < rank_count; rank++) fprintf(file, "%ld\n", shared->results[rank].operation_count);
    if (fclose(file)) err(1, "close %s", count_path);
}

static void print_results(double cpu_seconds) {
    struct rank_result total = {.start_time = INFINITY};
    for (int rank = 0; rank < rank_count; rank++) {
        struct rank_result *result = &shared->results[rank];
        total.start_time = fmin(total.start_time, result->start_time);
        total.end_time = fmax(total.end_time, result->end_time);
        total.longest_call_seconds = fmax(total.longest_call_seconds, result->longest_call_seconds);
        total.operation_count += result->operation_count;
        total.byte_count += result->byte_count;
        for (int index = 0; index < BUCKET_COUNT; index++) total.latency_histogram[index] += result->latency_histogram[index];
    }
    int bucket_count = 0;
    for (long count = 0; count < 0.99 * total.operation_count;) count += total.latency_histogram[bucket_count++];
    double seconds = total.end_time - total.start_time, mib = (double)total.byte_count / MIB;
    printf("{\"seconds\":%.3f,\"mib\":%.0f,\"mib_per_s\":%.2f,\"operations_per_s\":%.0f,\"cpu_s_per_gib\":%.2f,"
           "\"p99_ms\":%.3f,\"longest_call_s\":%.2f}\n",
           seconds, mib, mib / seconds, total.operation_count / seconds, mib ? cpu_seconds * 1024 / mib : 0,
           exp2((double)bucket_count / BUCKETS_PER_DOUBLING) / 1000, total.longest_call_seconds);
}

int main(int argc, char **argv) {
    parse_arguments(argc, argv);
    allocate_memory();
    if (pattern == ZIPF) create_fields();
    if (count_path && is_read) load_record_counts();
    if (prefault_gib > 0) prefault_memory();
    double start_cpu_seconds = get_busy_cpu_seconds();
    for (int rank = 0; rank < rank_count; rank++) {
        if (!fork_rank()) continue;
        struct rank_result *result = &shared->results[rank];
        pthread_barrier_wait(&shared->barrier);
        result->start_time = result->end_time = get_time();
        (pattern == CREATE ? create_files : pattern >= ZIPF ? read_fields : transfer_sequence)(rank, result);
        return 0;
    }
    wait_for_ranks();
    print_results(get_busy_cpu_seconds() - start_cpu_seconds);
    if (count_path && !is_read) store_record_counts();
    return 0;
}
