/* The forward pass, actions, scores and backpropagation. */
#include "internal.h"

#include <math.h>

static const float MEAN_LIMIT = 1.25f;

const float *fg_run_network(const fg_model *model, const float *parameters, const float *observation,
                            float *activations) {
    memcpy(activations, observation, model->spec.observation_size * sizeof *activations);
    for (size_t layer_index = 0; layer_index < model->layer_count; layer_index++) {
        const fg_layer *layer = &model->layers[layer_index];
        const float *weights = parameters + layer->parameter_offset;
        float *inputs = activations + layer->activation_offset, *outputs = inputs + layer->input_count;
        memcpy(outputs, weights + layer->input_count * layer->neuron_count,
               layer->neuron_count * sizeof *outputs);
        for (size_t row = 0; row < layer->input_count; row++, weights += layer->neuron_count) {
            float input = inputs[row];
            for (size_t neuron = 0; neuron < layer->neuron_count; neuron++)
                outputs[neuron] += input * weights[neuron];
        }
        if (layer_index + 1 < model->layer_count)
            for (size_t neuron = 0; neuron < layer->neuron_count; neuron++)
                outputs[neuron] = tanhf(outputs[neuron]);
    }
    return activations + model->activation_count - model->spec.action_size;
}

static float compute_mean(float output) {
    return MEAN_LIMIT * (output / hypotf(1, output));
}

static size_t find_largest_output(const fg_model *model, const float *outputs) {
    size_t largest_index = 0;
    for (size_t index = 1; index < model->spec.action_size; index++)
        if (outputs[index] > outputs[largest_index])
            largest_index = index;
    return largest_index;
}

bool fg_select_action(const fg_model *model, const float *outputs, float *action) {
    for (size_t index = 0; index < model->spec.action_size; index++)
        if (!isfinite(outputs[index]))
            return false;
    if (model->spec.is_discrete)
        action[0] = (float)find_largest_output(model, outputs);
    else
        for (size_t index = 0; index < model->spec.action_size; index++)
            action[index] = fmaxf(-1, fminf(1, compute_mean(outputs[index])));
    return true;
}

static void compute_discrete_score(const fg_model *model, const float *outputs, float sample, float *score) {
    float largest_output = outputs[find_largest_output(model, outputs)], sum = 0;
    for (size_t index = 0; index < model->spec.action_size; index++) {
        score[index] = expf(outputs[index] - largest_output);
        sum += score[index];
    }
    for (size_t index = 0; index < model->spec.action_size; index++)
        score[index] = ((float)index == sample ? 1.0f : 0.0f) - score[index] / sum;
}

void fg_compute_score(const fg_model *model, const float *outputs, const float *sample, float *score) {
    if (model->spec.is_discrete) {
        compute_discrete_score(model, outputs, sample[0], score);
        return;
    }
    float variance = (float)(model->spec.action_std * model->spec.action_std);
    for (size_t index = 0; index < model->spec.action_size; index++) {
        float norm = hypotf(1, outputs[index]);
        score[index] =
            (sample[index] - compute_mean(outputs[index])) / variance * MEAN_LIMIT / (norm * norm * norm);
    }
}

void fg_accumulate_gradient(const fg_model *model, const float *parameters, const float *score, float weight,
                            float *activations, float *gradient) {
    /* From the last layer to the first, each activation is replaced by the derivative of its linear input. */
    float *output_derivatives = activations + model->activation_count - model->spec.action_size;
    for (size_t index = 0; index < model->spec.action_size; index++)
        output_derivatives[index] = weight * score[index];
    for (size_t layer_index = model->layer_count; layer_index-- > 0;) {
        const fg_layer *layer = &model->layers[layer_index];
        float *inputs = activations + layer->activation_offset;
        const float *derivatives = inputs + layer->input_count;
        size_t index = layer->parameter_offset;
        for (size_t row = 0; row < layer->input_count; row++) {
            float input = inputs[row], sum = 0;
            for (size_t neuron = 0; neuron < layer->neuron_count; neuron++, index++) {
                gradient[index] += input * derivatives[neuron];
                sum += parameters[index] * derivatives[neuron];
            }
            inputs[row] = sum * (1 - input * input);
        }
        for (size_t neuron = 0; neuron < layer->neuron_count; neuron++, index++)
            gradient[index] += derivatives[neuron];
    }
}
