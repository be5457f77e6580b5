// The traffic of a checkpoint on plain TCP streams, without a protocol, checksums or FUSE.
// A writer sends to every server, and a server forwards what it gets from writers to the next two servers.
// With write-coded, the traffic is that of 8+2 fragments: a writer sends 10/8 of its data, spread evenly over its
// streams, and no server forwards anything. No parity is computed.
// Build: cc -O2 -pthread -o plain_replication plain_replication.c
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <netdb.h>
#include <pthread.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

enum { MIB = 1 << 20, COPY_COUNT = 3, MAX_STREAM_COUNT = 1024, BUFFER_BYTES = 256 << 10 };
enum { DATA_FRAGMENT_COUNT = 8, FRAGMENT_COUNT = 10 };
// The first byte of a stream.
enum { FROM_WRITER = 'w', FROM_CODING_WRITER = 'c', FROM_SERVER = 's' };

static char **addresses;
static const char *directory;
static int server_count, own_index;
static long mib_per_stream;
static bool is_coded;

static void write_all(int descriptor, const char *data, size_t length) {
    for (ssize_t written_length; length > 0; data += written_length, length -= written_length)
        if ((written_length = write(descriptor, data, length)) < 0) err(1, "write of %zu bytes", length);
}

static char read_byte(int descriptor) {
    char byte;
    if (read(descriptor, &byte, 1) != 1) errx(1, "a stream has ended early");
    return byte;
}

// Returns a socket that is connected to the server with `server_index`, or listens at its address.
static int open_socket(int server_index, bool should_listen) {
    const char *address = addresses[server_index % server_count];
    char host[256], port[8];
    struct addrinfo hints = {.ai_family = AF_INET, .ai_socktype = SOCK_STREAM}, *info;
    if (sscanf(address, "%255[^:]:%7s", host, port) != 2 || getaddrinfo(host, port, &hints, &info))
        errx(1, "cannot resolve '%s'; expected HOST:PORT", address);
    int descriptor = socket(AF_INET, SOCK_STREAM, 0);
    setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int));
    if (should_listen ? bind(descriptor, info->ai_addr, info->ai_addrlen) || listen(descriptor, SOMAXCONN)
                      : connect(descriptor, info->ai_addr, info->ai_addrlen))
        err(1, "%s", address);
    freeaddrinfo(info);
    return descriptor;
}

static int open_stream(int server_index, char origin) {
    int descriptor = open_socket(server_index, false);
    write_all(descriptor, &origin, 1);
    return descriptor;
}

// Returns when the receiver, and the servers that it forwards to, have all of the stream.
static void finish_stream(int descriptor) {
    shutdown(descriptor, SHUT_WR);
    read_byte(descriptor);
    close(descriptor);
}

static int create_file(void) {
    char *path;
    int descriptor = asprintf(&path, "%s/stream.XXXXXX", directory) < 0 ? -1 : mkstemp(path);
    if (descriptor < 0) err(1, "create a file in %s", directory);
    free(path);
    return descriptor;
}

static void *receive_stream(void *argument) {
    int input = (long)argument, outputs[COPY_COUNT - 1], file = directory ? create_file() : -1;
    int output_count = read_byte(input) == FROM_WRITER ? COPY_COUNT - 1 : 0;
    for (int index = 0; index < output_count; index++) outputs[index] = open_stream(own_index + 1 + index, FROM_SERVER);
    char buffer[BUFFER_BYTES];
    for (ssize_t length; (length = recv(input, buffer, sizeof buffer, MSG_WAITALL));) {
        if (length < 0) err(1, "receive");
        for (int index = 0; index < output_count; index++) write_all(outputs[index], buffer, length);
        if (directory) write_all(file, buffer, length);
    }
    if (directory && (fsync(file) || close(file))) err(1, "sync a file in %s", directory);
    for (int index = 0; index < output_count; index++) finish_stream(outputs[index]);
    write_all(input, "", 1);
    close(input);
    return NULL;
}

static pthread_t start_thread(void *(*function)(void *), long argument) {
    pthread_t thread;
    if (pthread_create(&thread, NULL, function, (void *)argument)) errx(1, "cannot create a thread");
    return thread;
}

static void serve_streams(void) {
    for (int listener = open_socket(own_index, true);;) {
        int input = accept(listener, NULL, NULL);
        if (input < 0) err(1, "accept");
        pthread_detach(start_thread(receive_stream, input));
    }
}

static void *send_stream(void *stream_index) {
    char buffer[BUFFER_BYTES];
    unsigned seed = (long)stream_index;
    for (size_t index = 0; index < sizeof buffer; index++) buffer[index] = rand_r(&seed);
    int output = open_stream((long)stream_index, is_coded ? FROM_CODING_WRITER : FROM_WRITER);
    long buffer_count = mib_per_stream * (is_coded ? MIB / DATA_FRAGMENT_COUNT * FRAGMENT_COUNT : MIB) / BUFFER_BYTES;
    for (long index = 0; index < buffer_count; index++) write_all(output, buffer, sizeof buffer);
    finish_stream(output);
    return NULL;
}

static double get_time(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec / 1e9;
}

static void send_streams(int stream_count) {
    pthread_t threads[MAX_STREAM_COUNT];
    double start_time = get_time();
    for (int index = 0; index < stream_count; index++) threads[index] = start_thread(send_stream, index);
    for (int index = 0; index < stream_count; index++) pthread_join(threads[index], NULL);
    double seconds = get_time() - start_time;
    long mib = stream_count * mib_per_stream;
    printf("{\"seconds\":%.3f,\"mib\":%ld,\"mib_per_s\":%.2f}\n", seconds, mib, mib / seconds);
}

int main(int argc, char **argv) {
    addresses = argv + 4;
    server_count = argc - 4;
    int number = server_count >= COPY_COUNT ? atoi(argv[2]) : -1;
    is_coded = server_count >= FRAGMENT_COUNT && number >= FRAGMENT_COUNT && !strcmp(argv[1], "write-coded");
    if (number >= 0 && number < server_count && !strcmp(argv[1], "serve")) {
        own_index = number;
        directory = strcmp(argv[3], "-") ? argv[3] : NULL;
        serve_streams();
    } else if (number > 0 && number <= MAX_STREAM_COUNT && (is_coded || !strcmp(argv[1], "write")) &&
               (mib_per_stream = atol(argv[3])) > 0) {
        send_streams(number);
    } else {
        errx(2, "usage, with the HOST:PORT of all servers, at least three:\n"
                "  plain_replication serve SERVER_INDEX DIRECTORY|- HOST:PORT...   ('-' discards the data)\n"
                "  plain_replication write STREAM_COUNT MIB_PER_STREAM HOST:PORT...\n"
                "  plain_replication write-coded STREAM_COUNT MIB_PER_STREAM HOST:PORT...   (at least 10 streams and servers)");
    }
    return 0;
}
