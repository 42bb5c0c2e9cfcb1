/* Validation, sizes and fingerprint of a specification. */
#include "internal.h"

#include <math.h>

/* Keeps every size in bits within a 32-bit size_t. */
enum {
    MAX_ELEMENT_COUNT = 1 << 26,
    MAX_BLOCK_COUNT = 32768
};

static const char *find_invalid_field(const fg_spec *spec) {
    unsigned bits = spec->gradient_bits;
    if (spec->observation_size == 0 || spec->observation_size >= MAX_ELEMENT_COUNT)
        return "observation_size";
    if (spec->action_size == 0 || spec->action_size >= MAX_ELEMENT_COUNT)
        return "action_size";
    if (spec->hidden_layer_count > FG_MAX_HIDDEN_LAYER_COUNT)
        return "hidden_sizes";
    if (spec->seed > INT64_MAX)
        return "seed";
    if (spec->block_count == 0 || spec->block_count > MAX_BLOCK_COUNT ||
        spec->block_count & (spec->block_count - 1))
        return "block_count";
    if (!isfinite(spec->lattice_step) || spec->lattice_step <= 0)
        return "lattice_step";
    if (bits != 2 && bits != 4 && bits != 8 && bits != 16)
        return "gradient_bits";
    if (!isfinite(spec->action_std) || (spec->action_std <= 0 && !spec->is_discrete))
        return "action_std";
    return NULL;
}

static void write_double(fg_writer *writer, double value) {
    uint64_t bits;
    _Static_assert(sizeof value == sizeof bits, "double must be IEEE 754 binary64");
    memcpy(&bits, &value, sizeof bits);
    fg_write_integer(writer, bits, 8);
}

static void compute_fingerprint(const fg_spec *spec, uint8_t fingerprint[FG_FINGERPRINT_SIZE]) {
    uint8_t bytes[38 + 4 * FG_MAX_HIDDEN_LAYER_COUNT + FG_HASH_SIZE], hash[FG_HASH_SIZE];
    fg_writer writer = {.data = bytes, .capacity = sizeof bytes};
    fg_write_integer(&writer, spec->observation_size, 4);
    fg_write_integer(&writer, spec->action_size, 4);
    fg_write_integer(&writer, spec->is_discrete, 1);
    fg_write_integer(&writer, spec->seed, 8);
    fg_write_integer(&writer, spec->block_count, 4);
    write_double(&writer, spec->lattice_step);
    fg_write_integer(&writer, spec->gradient_bits, 1);
    write_double(&writer, spec->action_std);
    for (size_t index = 0; index < spec->hidden_layer_count; index++)
        fg_write_integer(&writer, spec->hidden_sizes[index], 4);
    if (spec->has_initial_weights)
        fg_write_bytes(&writer, spec->initial_weights_digest, FG_HASH_SIZE);
    fg_compute_hash(hash, bytes, writer.size);
    memcpy(fingerprint, hash, FG_FINGERPRINT_SIZE);
}

const char *fg_init_model(fg_model *model, const fg_spec *spec) {
    const char *invalid_field = find_invalid_field(spec);
    if (invalid_field)
        return invalid_field;
    *model = (fg_model){.spec = *spec, .layer_count = spec->hidden_layer_count + 1};
    size_t input_count = spec->observation_size;
    for (size_t index = 0; index < model->layer_count; index++) {
        size_t neuron_count =
            index < spec->hidden_layer_count ? spec->hidden_sizes[index] : spec->action_size;
        if (neuron_count == 0 ||
            neuron_count > (MAX_ELEMENT_COUNT - model->parameter_count) / (input_count + 1))
            return "hidden_sizes";
        model->layers[index] = (fg_layer){input_count, neuron_count, model->parameter_count,
                                          model->block_size, model->activation_count};
        model->parameter_count += (input_count + 1) * neuron_count;
        model->block_size += (input_count / spec->block_count + 1) * neuron_count;
        model->activation_count += input_count;
        input_count = neuron_count;
    }
    if (model->block_size > MAX_ELEMENT_COUNT / spec->block_count)
        return "block_count";
    model->activation_count += spec->action_size;
    model->coefficient_count = spec->block_count * model->block_size;
    model->encoded_gradient_size = 1 + divide_up(model->block_size, GRADIENT_GROUP_SIZE) +
                                   divide_up(model->block_size * spec->gradient_bits, 8);
    compute_fingerprint(spec, model->fingerprint);
    return NULL;
}
