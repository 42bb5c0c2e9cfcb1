/* Bounds-checked little-endian cursors. An overrun sets a sticky flag, so callers check once, at the end. */
#ifndef FLEETGRAD_INTERNAL_H
#define FLEETGRAD_INTERNAL_H

#include "fleetgrad.h"

#include <string.h>

enum {
    GRADIENT_GROUP_SIZE = 32
};

typedef struct {
    const uint8_t *data;
    size_t remaining_size;
    bool has_overrun;
} fg_reader;

typedef struct {
    uint8_t *data;
    size_t capacity, size;
    bool has_overrun;
} fg_writer;

/* Returns the next `size` bytes, or NULL. */
const uint8_t *fg_read_span(fg_reader *reader, size_t size);
void fg_read_bytes(fg_reader *reader, uint8_t *bytes, size_t size);
uint64_t fg_read_integer(fg_reader *reader, size_t size);
void fg_write_bytes(fg_writer *writer, const uint8_t *bytes, size_t size);
void fg_write_integer(fg_writer *writer, uint64_t value, size_t size);

/* Computes H of `word_count` i32 or f32 values in little-endian byte order. */
void fg_hash_words(uint8_t hash[FG_HASH_SIZE], const void *words, size_t word_count);

static inline size_t divide_up(size_t dividend, size_t divisor) {
    return (dividend + divisor - 1) / divisor;
}

static inline size_t select_minimum(size_t first, size_t second) {
    return first < second ? first : second;
}

#endif
