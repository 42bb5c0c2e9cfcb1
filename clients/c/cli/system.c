#include "system.h"

#include <errno.h>
#include <fcntl.h>
#include <libgen.h>
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

/* The timeout of poll does not count during suspension, so this bounds the delay of a timer after it. */
enum {
    MAX_POLL_MILLISECONDS = 10000
};

static void (*diagnostic_handler)(bool is_error, const char *text);
static volatile sig_atomic_t pending_signal;
static int signal_pipe[2] = {-1, -1};

static void record_signal(int signal_number) {
    int error_number = errno;
    if (!pending_signal && write(signal_pipe[1], "", 1) < 0)
        _Exit(128 + signal_number);
    pending_signal = signal_number;
    errno = error_number;
}

void defer_termination_signals(void) {
    if (pipe(signal_pipe) != 0)
        report_file_error("create", "a pipe", true);
    struct sigaction action = {.sa_handler = record_signal}, old_action;
    sigemptyset(&action.sa_mask);
    const int signal_numbers[] = {SIGINT, SIGTERM};
    for (size_t index = 0; index < 2; index++)
        if (sigaction(signal_numbers[index], NULL, &old_action) == 0 && old_action.sa_handler != SIG_IGN)
            sigaction(signal_numbers[index], &action, NULL);
}

int get_signal_descriptor(void) {
    return signal_pipe[0];
}

int get_pending_signal(void) {
    return pending_signal;
}

void set_diagnostic_handler(void (*handle_diagnostic)(bool is_error, const char *text)) {
    diagnostic_handler = handle_diagnostic;
}

static void report_diagnostic(bool is_error, const char *format, va_list arguments) {
    char text[MAX_DIAGNOSTIC_SIZE];
    vsnprintf(text, sizeof text, format, arguments);
    fprintf(stderr, "%s: %s\n", is_error ? "error" : "warning", text);
    if (diagnostic_handler)
        diagnostic_handler(is_error, text);
}

void report_warning(const char *format, ...) {
    va_list arguments;
    va_start(arguments, format);
    report_diagnostic(false, format, arguments);
    va_end(arguments);
}

void exit_with_error(const char *format, ...) {
    va_list arguments;
    va_start(arguments, format);
    report_diagnostic(true, format, arguments);
    va_end(arguments);
    /* Callers still hold their buffers, so exit handlers, such as a leak check, must not run. */
    fflush(NULL);
    _Exit(EXIT_FAILURE);
}

void *allocate_zeroed(size_t count, size_t element_size) {
    void *memory = calloc(count, element_size);
    if (!memory)
        exit_with_error("cannot allocate count=%zu elements of element_size=%zu", count, element_size);
    return memory;
}

void *read_file(const char *path, size_t max_size, size_t *size) {
    FILE *file = fopen(path, "rb");
    char *data = allocate_zeroed(max_size + 1, 1);
    *size = file ? fread(data, 1, max_size + 1, file) : 0;
    if (!file || ferror(file))
        exit_with_error("cannot read %s: %s", path, strerror(errno));
    if (*size > max_size)
        exit_with_error("%s exceeds max_size=%zu bytes", path, max_size);
    fclose(file);
    return data;
}

char *join_strings(const char *prefix, const char *suffix) {
    size_t size = strlen(prefix) + strlen(suffix) + 1;
    char *text = allocate_zeroed(size, 1);
    snprintf(text, size, "%s%s", prefix, suffix);
    return text;
}

void report_file_error(const char *operation, const char *path, bool is_required) {
    if (is_required)
        exit_with_error("cannot %s %s: %s", operation, path, strerror(errno));
    report_warning("cannot %s %s: %s", operation, path, strerror(errno));
}

bool sync_parent_directory(const char *path) {
    char *path_copy = join_strings(path, "");
    int directory = open(dirname(path_copy), O_RDONLY);
    bool is_synced = directory >= 0 && fsync(directory) == 0;
    if (directory >= 0)
        close(directory);
    free(path_copy);
    return is_synced;
}

bool create_empty_file(const char *path) {
    int descriptor = creat(path, 0600);
    bool is_created = descriptor >= 0 && close(descriptor) == 0 && sync_parent_directory(path);
    if (!is_created)
        report_file_error("create", path, false);
    return is_created;
}

bool replace_file(const char *path, const void *data, size_t size, bool is_required) {
    char *temporary_path = join_strings(path, ".new");
    FILE *file = fopen(temporary_path, "wb");
    bool is_written =
        file && fwrite(data, 1, size, file) == size && fflush(file) == 0 && fsync(fileno(file)) == 0;
    bool is_replaced = file && fclose(file) == 0 && is_written && rename(temporary_path, path) == 0 &&
                       sync_parent_directory(path);
    if (!is_replaced) {
        int write_error = errno;
        struct stat status;
        /* A partial file would keep the disk full. This function creates no other type of file. */
        if (lstat(temporary_path, &status) == 0 && S_ISREG(status.st_mode))
            unlink(temporary_path);
        errno = write_error;
        report_file_error("write", path, is_required);
    }
    free(temporary_path);
    return is_replaced;
}

int64_t get_monotonic_milliseconds(void) {
    struct timespec now;
#ifdef CLOCK_BOOTTIME
    clock_gettime(CLOCK_BOOTTIME, &now);
#else
    clock_gettime(CLOCK_MONOTONIC, &now);
#endif
    return (int64_t)now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

int compute_poll_timeout(int64_t end_time) {
    int64_t now = get_monotonic_milliseconds();
    if (end_time <= now)
        return 0;
    return end_time - now < MAX_POLL_MILLISECONDS ? (int)(end_time - now) : MAX_POLL_MILLISECONDS;
}
