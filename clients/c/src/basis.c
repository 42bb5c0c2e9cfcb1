/* The map from coefficients to parameters, and its transpose. The basis is regenerated, never stored. */
#include "internal.h"

#include <math.h>

/* SplitMix64. */
static uint64_t compute_word(const fg_model *model, size_t parameter_index) {
    uint64_t word = model->spec.seed + ((uint64_t)parameter_index + 1) * UINT64_C(0x9E3779B97F4A7C15);
    word = (word ^ word >> 30) * UINT64_C(0xBF58476D1CE4E5B9);
    word = (word ^ word >> 27) * UINT64_C(0x94D049BB133111EB);
    return word ^ word >> 31;
}

/* Returns -1 if bit 0 is set, else +1. A table, because a branch on a random bit is unpredictable. */
static float get_sign(uint64_t bits) {
    static const float signs[] = {1, -1};
    return signs[bits & 1];
}

static unsigned compute_parity(size_t bits) {
    unsigned parity = 0;
    for (; bits; bits &= bits - 1)
        parity ^= 1;
    return parity;
}

static bool is_output_layer(const fg_model *model, const fg_layer *layer) {
    return layer == &model->layers[model->layer_count - 1];
}

static size_t get_parameter_index(const fg_layer *layer, size_t row, size_t neuron) {
    return layer->parameter_offset + row * layer->neuron_count + neuron;
}

static size_t get_coefficient_index(const fg_model *model, const fg_layer *layer, size_t row, size_t neuron) {
    return layer->coefficient_offset + row / model->spec.block_count * layer->neuron_count + neuron;
}

static float compute_scale(const fg_model *model, const fg_layer *layer) {
    size_t row_count = layer->input_count + 1;
    double scale = 1 / sqrt((double)select_minimum(row_count, model->spec.block_count));
    return (float)(is_output_layer(model, layer) ? scale * (4 / sqrt((double)row_count)) : scale);
}

static double compute_draw(const fg_model *model, const fg_layer *layer, size_t row, size_t neuron) {
    double draw = (double)(compute_word(model, get_parameter_index(layer, row, neuron)) >> 40) * 0x1p-23 - 1;
    return row == layer->input_count ? draw : draw * sqrt(3 / (double)(layer->input_count + 1));
}

static float compute_initial_parameter(const fg_model *model, const fg_layer *layer, size_t row,
                                       size_t neuron) {
    size_t partner = layer != model->layers && (row | 1) < layer->input_count ? row ^ 1 : row;
    if (is_output_layer(model, layer))
        return (
            float)((compute_draw(model, layer, row, neuron) - compute_draw(model, layer, partner, neuron)) /
                   sqrt(2));
    return (float)compute_draw(model, layer, neuron & 1 ? partner : row, neuron & ~(size_t)1);
}

/* Writes sums[r] = the sum over blocks b of walsh(b, r) * coefficient[b][coefficient_index], with a fast
 * Walsh-Hadamard transform. */
static void compute_walsh_sums(const fg_model *model, const int32_t *coefficients, size_t coefficient_index,
                               int64_t *sums) {
    size_t block_count = model->spec.block_count;
    for (size_t block_index = 0; block_index < block_count; block_index++)
        sums[block_index] = coefficients[block_index * model->block_size + coefficient_index];
    for (size_t stride = 1; stride < block_count; stride *= 2)
        for (size_t start = 0; start < block_count; start += 2 * stride)
            for (size_t index = start; index < start + stride; index++) {
                int64_t difference = sums[index] - sums[index + stride];
                sums[index] += sums[index + stride];
                sums[index + stride] = difference;
            }
}

static void reconstruct_layer(const fg_model *model, const fg_layer *layer, const int32_t *coefficients,
                              const float *initial_parameters, int64_t *sums, float *parameters) {
    float scale = compute_scale(model, layer), lattice_step = (float)model->spec.lattice_step;
    for (size_t neuron = 0; neuron < layer->neuron_count; neuron++)
        for (size_t row = 0; row <= layer->input_count; row++) {
            size_t group_row = row & (model->spec.block_count - 1),
                   index = get_parameter_index(layer, row, neuron);
            if (group_row == 0)
                compute_walsh_sums(model, coefficients, get_coefficient_index(model, layer, row, neuron),
                                   sums);
            float initial = initial_parameters ? initial_parameters[index]
                                               : compute_initial_parameter(model, layer, row, neuron);
            float direction = get_sign(compute_word(model, index)) * scale;
            parameters[index] = initial + (float)sums[group_row] * lattice_step * direction;
        }
}

fg_status fg_reconstruct_parameters(const fg_model *model, const int32_t *coefficients,
                                    const float *initial_parameters, int64_t *workspace, float *parameters) {
    if (model->spec.has_initial_weights != (initial_parameters != NULL))
        return FG_INVALID_ARGUMENT;
    if (initial_parameters) {
        uint8_t digest[FG_HASH_SIZE];
        fg_hash_words(digest, initial_parameters, model->parameter_count);
        if (memcmp(digest, model->spec.initial_weights_digest, FG_HASH_SIZE) != 0)
            return FG_DIGEST_MISMATCH;
    }
    for (size_t index = 0; index < model->layer_count; index++)
        reconstruct_layer(model, &model->layers[index], coefficients, initial_parameters, workspace,
                          parameters);
    return FG_OK;
}

fg_status fg_project_gradient(const fg_model *model, const float *gradient, uint32_t block_index,
                              float *block_gradient) {
    if (block_index >= model->spec.block_count)
        return FG_INVALID_ARGUMENT;
    memset(block_gradient, 0, model->block_size * sizeof *block_gradient);
    for (const fg_layer *layer = model->layers; layer < model->layers + model->layer_count; layer++) {
        float scale = compute_scale(model, layer);
        for (size_t row = 0; row <= layer->input_count; row++) {
            float row_scale = get_sign(compute_parity(block_index & row)) * scale;
            float *sums = block_gradient + get_coefficient_index(model, layer, row, 0);
            size_t index = get_parameter_index(layer, row, 0);
            for (size_t neuron = 0; neuron < layer->neuron_count; neuron++, index++)
                sums[neuron] += gradient[index] * get_sign(compute_word(model, index)) * row_scale;
        }
    }
    return FG_OK;
}
