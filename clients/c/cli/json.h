/* A JSON reader without allocation. A value is a pointer to its first character in a validated document.
 * Every function accepts NULL, and returns NULL or false for a value that is absent or of another type. */
#ifndef FLEETGRAD_JSON_H
#define FLEETGRAD_JSON_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

/* Validates text[size], which a zero byte follows, and returns its root value. */
const char *json_parse_document(const char *text, size_t size);
const char *json_find_member(const char *object, const char *name);
const char *json_get_element(const char *array, size_t index);
/* Returns the number of characters of `value`, or 0. */
int json_get_length(const char *value);

bool json_read_string(const char *value, char *text, size_t capacity);
bool json_read_hexadecimal(const char *value, uint8_t *bytes, size_t capacity, size_t *size);
bool json_read_unsigned(const char *value, uint64_t max_value, uint64_t *number);
bool json_read_double(const char *value, double *number);

#endif
