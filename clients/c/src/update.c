/* The update codec and the policy digest. */
#include "internal.h"

#include <sodium.h>

enum {
    MAX_REMAINDER_BITS = 32
};

static unsigned get_bit(const uint8_t *bytes, uint64_t bit_index) {
    return (unsigned)bytes[bit_index / 8] >> bit_index % 8 & 1;
}

/* Adds `multiplier` times each delta of a Rice-coded body to `block`, modulo 2^32. */
static bool add_block_deltas(const uint8_t *body, size_t byte_count, unsigned remainder_bits,
                             uint32_t multiplier, uint32_t *block, size_t block_size) {
    uint64_t bit_count = 8 * (uint64_t)byte_count, bit_index = (uint64_t)block_size * remainder_bits;
    for (size_t index = 0; index < block_size; index++, bit_index++) {
        uint64_t quotient = 0;
        for (; bit_index < bit_count && !get_bit(body, bit_index); bit_index++)
            quotient++;
        if (bit_index >= bit_count || quotient >> (32 - remainder_bits))
            return false;
        uint32_t zigzag = (uint32_t)(quotient << remainder_bits);
        for (unsigned bit = 0; bit < remainder_bits; bit++)
            zigzag |= (uint32_t)get_bit(body, (uint64_t)index * remainder_bits + bit) << bit;
        block[index] += multiplier * ((zigzag >> 1) ^ -(zigzag & 1));
    }
    for (; bit_index < bit_count; bit_index++)
        if (get_bit(body, bit_index))
            return false;
    return true;
}

static bool add_update(const fg_model *model, const uint8_t *update, size_t update_size, uint32_t multiplier,
                       int32_t *coefficients) {
    fg_reader reader = {.data = update, .remaining_size = update_size};
    size_t min_block_index = 0;
    while (reader.remaining_size) {
        size_t block_index = (size_t)fg_read_integer(&reader, 2);
        unsigned remainder_bits = (unsigned)fg_read_integer(&reader, 1);
        size_t byte_count = (size_t)fg_read_integer(&reader, 4);
        const uint8_t *body = fg_read_span(&reader, byte_count);
        if (!body || block_index < min_block_index || block_index >= model->spec.block_count ||
            remainder_bits > MAX_REMAINDER_BITS)
            return false;
        uint32_t *block = (uint32_t *)coefficients + block_index * model->block_size;
        if (!add_block_deltas(body, byte_count, remainder_bits, multiplier, block, model->block_size))
            return false;
        min_block_index = block_index + 1;
    }
    return true;
}

static bool is_block_zero(const int32_t *block, size_t block_size) {
    for (size_t index = 0; index < block_size; index++)
        if (block[index])
            return false;
    return true;
}

void fg_compute_policy_digest(const fg_model *model, const int32_t *coefficients,
                              uint8_t digest[FG_HASH_SIZE]) {
    crypto_generichash_state state;
    crypto_generichash_init(&state, NULL, 0, FG_HASH_SIZE);
    for (size_t block_index = 0; block_index < model->spec.block_count; block_index++) {
        const int32_t *block = coefficients + block_index * model->block_size;
        if (is_block_zero(block, model->block_size))
            continue;
        uint8_t record[2 + FG_HASH_SIZE] = {(uint8_t)block_index, (uint8_t)(block_index >> 8)};
        fg_hash_words(record + 2, block, model->block_size);
        crypto_generichash_update(&state, record, sizeof record);
    }
    crypto_generichash_final(&state, digest, FG_HASH_SIZE);
}

fg_status fg_apply_update(const fg_model *model, const uint8_t *update, size_t update_size,
                          const uint8_t policy_digest[FG_HASH_SIZE], int32_t *coefficients) {
    fg_status status = FG_MALFORMED;
    if (add_update(model, update, update_size, 1, coefficients)) {
        uint8_t digest[FG_HASH_SIZE];
        fg_compute_policy_digest(model, coefficients, digest);
        status = memcmp(digest, policy_digest, FG_HASH_SIZE) == 0 ? FG_OK : FG_DIGEST_MISMATCH;
    }
    /* A second pass stops at the same delta, so subtraction restores the base without a copy of it. */
    if (status != FG_OK)
        add_update(model, update, update_size, UINT32_MAX, coefficients);
    return status;
}
