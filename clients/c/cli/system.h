/* Errors, signals, memory, files and time. A failure prints a message and exits with status 1. */
#ifndef FLEETGRAD_SYSTEM_H
#define FLEETGRAD_SYSTEM_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

enum {
    MAX_DIAGNOSTIC_SIZE = 2048
};

_Noreturn void exit_with_error(const char *format, ...) __attribute__((format(printf, 1, 2)));
void report_warning(const char *format, ...) __attribute__((format(printf, 1, 2)));

/* Reports that `operation` failed on `path` with errno: as an error if `is_required`, else as a warning. */
void report_file_error(const char *operation, const char *path, bool is_required);

/* Sets a function that receives each warning and error after it is printed. NULL removes it. */
void set_diagnostic_handler(void (*handle_diagnostic)(bool is_error, const char *text));

/* From then on, SIGINT and SIGTERM only set the pending signal, and make the signal descriptor readable. */
void defer_termination_signals(void);
int get_signal_descriptor(void);

/* Returns 0 if there is none. */
int get_pending_signal(void);

void *allocate_zeroed(size_t count, size_t element_size);

/* Returns the content of a file, followed by a zero byte. The caller frees it. */
void *read_file(const char *path, size_t max_size, size_t *size);

/* Replaces a file atomically and durably. Unless `is_required`, a failed write is only a warning, and
 * returns false. It leaves no temporary file. */
bool replace_file(const char *path, const void *data, size_t size, bool is_required);

/* Creates it durably. A failure is only a warning, and returns false. */
bool create_empty_file(const char *path);

/* Makes the directory entry of `path` durable. Returns false, with errno, on failure. */
bool sync_parent_directory(const char *path);

/* Returns the concatenation. The caller frees it. */
char *join_strings(const char *prefix, const char *suffix);

int64_t get_monotonic_milliseconds(void);

/* Returns the timeout of one poll towards `end_time`: 0 once that has passed. */
int compute_poll_timeout(int64_t end_time);

#endif
