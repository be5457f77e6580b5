// A preloaded library. A process sends itself the signal STOP_SIGNAL when it first logs a line that contains STOP_TEXT.
#define _GNU_SOURCE
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t write(int descriptor, const void *data, size_t length) {
    static int has_stopped;
    const char *text = getenv("STOP_TEXT");
    if (descriptor == STDERR_FILENO && !has_stopped && text && memmem(data, length, text, strlen(text))) {
        has_stopped = 1;
        raise(atoi(getenv("STOP_SIGNAL")));
    }
    return syscall(SYS_write, descriptor, data, length);
}
