/* Errors, memory, files and time. A failure prints a message and exits with status 1. */
#ifndef FLEETGRAD_SYSTEM_H
#define FLEETGRAD_SYSTEM_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

_Noreturn void exit_with_error(const char *format, ...) __attribute__((format(printf, 1, 2)));

/* Reports that `operation` failed on `path` with errno: as an error if `is_required`, else as a warning. */
void report_file_error(const char *operation, const char *path, bool is_required);

/* Sets a line that exit_with_error, SIGINT and SIGTERM print on standard output. NULL clears it. */
void set_error_result(const char *line);

/* While `is_deferred`, SIGTERM only becomes pending. A pending one ends the process once it is false. */
void set_termination_deferred(bool is_deferred);

bool is_termination_pending(void);

void *allocate_zeroed(size_t count, size_t element_size);

/* Returns the content of a file, followed by a zero byte. The caller frees it. */
void *read_file(const char *path, size_t max_size, size_t *size);

/* Replaces a file atomically and durably. Unless `is_required`, a failed write is only a warning, and
 * returns false. It leaves no temporary file. */
bool replace_file(const char *path, const void *data, size_t size, bool is_required);

/* Makes the directory entry of `path` durable. Returns false, with errno, on failure. */
bool sync_parent_directory(const char *path);

/* Returns the concatenation. The caller frees it. */
char *join_strings(const char *prefix, const char *suffix);

int64_t get_monotonic_milliseconds(void);

#endif
