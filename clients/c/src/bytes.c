#include "internal.h"

#include <sodium.h>

const uint8_t *fg_read_span(fg_reader *reader, size_t size) {
    reader->has_overrun |= size > reader->remaining_size;
    if (reader->has_overrun)
        return NULL;
    reader->data += size;
    reader->remaining_size -= size;
    return reader->data - size;
}

void fg_read_bytes(fg_reader *reader, uint8_t *bytes, size_t size) {
    const uint8_t *span = fg_read_span(reader, size);
    if (span)
        memcpy(bytes, span, size);
}

uint64_t fg_read_integer(fg_reader *reader, size_t size) {
    const uint8_t *span = fg_read_span(reader, size);
    uint64_t value = 0;
    for (size_t index = 0; span && index < size; index++)
        value |= (uint64_t)span[index] << 8 * index;
    return value;
}

void fg_write_bytes(fg_writer *writer, const uint8_t *bytes, size_t size) {
    writer->has_overrun |= size > writer->capacity - writer->size;
    if (writer->has_overrun)
        return;
    memcpy(writer->data + writer->size, bytes, size);
    writer->size += size;
}

static void store_integer(uint8_t *bytes, uint64_t value, size_t size) {
    for (size_t index = 0; index < size; index++)
        bytes[index] = (uint8_t)(value >> 8 * index);
}

void fg_write_integer(fg_writer *writer, uint64_t value, size_t size) {
    uint8_t bytes[8];
    store_integer(bytes, value, sizeof bytes);
    fg_write_bytes(writer, bytes, size);
}

void fg_compute_hash(uint8_t hash[FG_HASH_SIZE], const void *data, size_t size) {
    crypto_generichash(hash, FG_HASH_SIZE, data, size, NULL, 0);
}

void fg_hash_words(uint8_t hash[FG_HASH_SIZE], const void *words, size_t word_count) {
    enum {
        CHUNK_WORD_COUNT = 32
    };
    crypto_generichash_state state;
    crypto_generichash_init(&state, NULL, 0, FG_HASH_SIZE);
    for (size_t start = 0; start < word_count; start += CHUNK_WORD_COUNT) {
        uint32_t chunk[CHUNK_WORD_COUNT];
        size_t count = select_minimum(CHUNK_WORD_COUNT, word_count - start);
        memcpy(chunk, (const uint8_t *)words + 4 * start, 4 * count);
        for (size_t index = 0; index < count; index++)
            store_integer((uint8_t *)&chunk[index], chunk[index], 4);
        crypto_generichash_update(&state, (const uint8_t *)chunk, 4 * count);
    }
    crypto_generichash_final(&state, hash, FG_HASH_SIZE);
}
