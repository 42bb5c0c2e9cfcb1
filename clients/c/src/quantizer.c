/* The dithered encoding of a block gradient. */
#include "internal.h"

#include <math.h>

enum {
    MAX_EXPONENT = 255
};

/* Returns 2^((exponent - 160) / 4) in f32, independently of the platform's exp2. */
static float compute_bound(unsigned exponent) {
    static const float fourth_roots[] = {1, 1.189207115002721f, 1.414213562373095f, 1.681792830507429f};
    return ldexpf(fourth_roots[exponent % 4], (int)(exponent / 4) - 40);
}

static float clip_value(float value) {
    float max_bound = compute_bound(MAX_EXPONENT);
    return isnan(value) ? 0 : fmaxf(-max_bound, fminf(max_bound, value));
}

static unsigned find_exponent(const float *values, size_t value_count) {
    unsigned exponent = 0;
    for (size_t index = 0; index < value_count; index++)
        for (float magnitude = fabsf(clip_value(values[index])); compute_bound(exponent) < magnitude;)
            exponent++;
    return exponent;
}

void fg_encode_gradient(const fg_model *model, const float *block_gradient, uint8_t dither,
                        uint8_t *encoded) {
    unsigned code_bits = model->spec.gradient_bits;
    double offset = (dither + 0.5) / 256, half_range = ((1u << code_bits) - 1) / 2.0;
    uint8_t *exponents = encoded + 1, *codes = exponents + divide_up(model->block_size, GRADIENT_GROUP_SIZE);
    memset(encoded, 0, model->encoded_gradient_size);
    encoded[0] = dither;
    for (size_t start = 0; start < model->block_size; start += GRADIENT_GROUP_SIZE) {
        size_t end = select_minimum(start + GRADIENT_GROUP_SIZE, model->block_size);
        unsigned exponent = find_exponent(block_gradient + start, end - start);
        exponents[start / GRADIENT_GROUP_SIZE] = (uint8_t)exponent;
        double bound = compute_bound(exponent);
        for (size_t index = start; index < end; index++) {
            unsigned code = (unsigned)((clip_value(block_gradient[index]) / bound + 1) * half_range + offset);
            size_t bit_index = index * code_bits;
            codes[bit_index / 8] |= (uint8_t)(code << bit_index % 8);
            if (code_bits == 16)
                codes[bit_index / 8 + 1] = (uint8_t)(code >> 8);
        }
    }
}
