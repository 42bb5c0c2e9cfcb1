/* Prints the median CPU time of each step for the default network, with every block nonzero. */
#include "check.h"
#include "fleetgrad.h"

#include <math.h>
#include <sodium.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

enum {
    REPEAT_COUNT = 101,
    BLOCK_INDEX = 5
};

static int compare_times(const void *first, const void *second) {
    return (*(const clock_t *)first > *(const clock_t *)second) -
           (*(const clock_t *)first < *(const clock_t *)second);
}

#define MEASURE(name, statement)                                                                             \
    do {                                                                                                     \
        clock_t times[REPEAT_COUNT];                                                                         \
        for (size_t repeat = 0; repeat < REPEAT_COUNT; repeat++) {                                           \
            clock_t start_time = clock();                                                                    \
            statement;                                                                                       \
            times[repeat] = clock() - start_time;                                                            \
        }                                                                                                    \
        qsort(times, REPEAT_COUNT, sizeof *times, compare_times);                                            \
        printf("%s: %.3f ms\n", name, 1000.0 * (double)times[REPEAT_COUNT / 2] / CLOCKS_PER_SEC);            \
    } while (0)

int main(void) {
    enum {
        PARAMETER_COUNT = 214145,
        BLOCK_SIZE = 897,
        BLOCK_COUNT = 512
    };
    static int32_t coefficients[BLOCK_COUNT * BLOCK_SIZE];
    static float parameters[PARAMETER_COUNT], gradient[PARAMETER_COUNT], block_gradient[BLOCK_SIZE];
    static float observation[27] = {1, -1}, activations[924];
    static int64_t workspace[BLOCK_COUNT];
    static uint8_t digest[FG_HASH_SIZE], encoded[479];
    fg_spec spec = {.observation_size = 27,
                    .action_size = 1,
                    .hidden_layer_count = 2,
                    .hidden_sizes = {448, 448},
                    .block_count = BLOCK_COUNT,
                    .lattice_step = 0.015625,
                    .action_std = 0.15,
                    .gradient_bits = 4};
    fg_model model;
    CHECK(sodium_init() >= 0 && !fg_init_model(&model, &spec) && model.parameter_count == PARAMETER_COUNT);
    for (size_t index = 0; index < model.coefficient_count; index++)
        coefficients[index] = (int32_t)(index * index % 7) - 2;

    MEASURE("policy digest", fg_compute_policy_digest(&model, coefficients, digest));
    MEASURE("reconstruction", fg_reconstruct_parameters(&model, coefficients, NULL, workspace, parameters));
    MEASURE("forward pass", fg_run_network(&model, parameters, observation, activations));
    MEASURE("forward and backward pass", fg_run_network(&model, parameters, observation, activations);
            fg_accumulate_gradient(&model, parameters, (float[]){1}, 0.01f, activations, gradient));

    /* Hidden layers have unit basis vectors, so the displacement by unit coefficients projects to
     * lattice_step. */
    for (size_t index = 0; index < model.coefficient_count; index++)
        coefficients[index] = 0;
    fg_reconstruct_parameters(&model, coefficients, NULL, workspace, parameters);
    for (size_t index = 0; index < BLOCK_SIZE; index++)
        coefficients[BLOCK_INDEX * BLOCK_SIZE + index] = 1;
    fg_reconstruct_parameters(&model, coefficients, NULL, workspace, gradient);
    for (size_t index = 0; index < PARAMETER_COUNT; index++)
        gradient[index] -= parameters[index];
    MEASURE("projection", fg_project_gradient(&model, gradient, BLOCK_INDEX, block_gradient));
    for (size_t index = 0; index < model.layers[2].coefficient_offset; index++)
        CHECK(fabs(block_gradient[index] - spec.lattice_step) < 1e-5);
    MEASURE("gradient encoding", fg_encode_gradient(&model, block_gradient, 0, encoded));
    return EXIT_SUCCESS;
}
