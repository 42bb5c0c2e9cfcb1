/* The command line. Results are JSON lines on standard output. */
#include "json.h"
#include "operations.h"
#include "system.h"

#include <inttypes.h>
#include <math.h>
#include <sodium.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

_Static_assert(__BYTE_ORDER__ == __ORDER_LITTLE_ENDIAN__, "f32 files are read without byte swapping");

enum {
    DEFAULT_TIMEOUT_SECONDS = 7200,
    EXIT_NOT_APPLIED = 2
};

static const char USAGE[] =
    "usage: fleetgrad-client fetch PROVISIONING_FILE STATE_DIRECTORY [--parameters OUTPUT_FILE]\n"
    "           [--observation FILE] [--initial-parameters FILE] [--fault N] [--activity N]\n"
    "           [--timeout-seconds N]\n"
    "       fleetgrad-client submit PROVISIONING_FILE STATE_DIRECTORY --gradient FILE --base-version N\n"
    "           [--timeout-seconds N]\n"
    "Each FILE is a flat vector of little-endian f32.";

typedef struct {
    bool is_fetch;
    const char *parameters_path, *observation_path, *initial_parameters_path, *gradient_path;
    const char *base_version, *fault, *activity, *timeout_seconds;
} command_options;

static command_options parse_options(int argument_count, char **arguments) {
    if (argument_count < 4 || (strcmp(arguments[1], "fetch") != 0 && strcmp(arguments[1], "submit") != 0))
        exit_with_error("expected a command, PROVISIONING_FILE and STATE_DIRECTORY\n%s", USAGE);
    command_options options = {.is_fetch = strcmp(arguments[1], "fetch") == 0};
    const struct {
        const char *name, **value;
        bool is_allowed;
    } table[] = {
        {"--parameters", &options.parameters_path, options.is_fetch},
        {"--observation", &options.observation_path, options.is_fetch},
        {"--initial-parameters", &options.initial_parameters_path, options.is_fetch},
        {"--fault", &options.fault, options.is_fetch},
        {"--activity", &options.activity, options.is_fetch},
        {"--gradient", &options.gradient_path, !options.is_fetch},
        {"--base-version", &options.base_version, !options.is_fetch},
        {"--timeout-seconds", &options.timeout_seconds, true},
    };
    for (int index = 4; index < argument_count; index += 2) {
        const char **value = NULL;
        for (size_t row = 0; row < sizeof table / sizeof *table; row++)
            if (table[row].is_allowed && strcmp(table[row].name, arguments[index]) == 0)
                value = table[row].value;
        if (!value)
            exit_with_error("%s is not an option of %s\n%s", arguments[index], arguments[1], USAGE);
        if (!(*value = arguments[index + 1]))
            exit_with_error("%s needs a value", arguments[index]);
    }
    if (!options.is_fetch && (!options.gradient_path || !options.base_version))
        exit_with_error("submit needs --gradient and --base-version\n%s", USAGE);
    return options;
}

static uint64_t parse_unsigned(const char *name, const char *text, uint64_t max_value) {
    uint64_t number;
    if (!json_read_unsigned(json_parse_document(text, strlen(text)), max_value, &number))
        exit_with_error("%s=%s is not an integer from 0 to %" PRIu64, name, text, max_value);
    return number;
}

/* Returns NULL if `path` is NULL. */
static float *read_vector(const char *path, size_t expected_count) {
    if (!path)
        return NULL;
    size_t size, expected_size = expected_count * sizeof(float);
    float *values = read_file(path, expected_size, &size);
    if (size != expected_size)
        exit_with_error("%s has %zu bytes; expected %zu, for %zu f32 values", path, size, expected_size,
                        expected_count);
    for (size_t index = 0; index < expected_count; index++)
        if (!isfinite(values[index]))
            exit_with_error("%s has value=%g at index=%zu; expected a finite number", path, values[index],
                            index);
    return values;
}

static float *compute_action(const fg_model *model, const float *parameters, const float *observation) {
    float *activations = allocate_zeroed(model->activation_count, sizeof(float));
    float *action = allocate_zeroed(model->spec.action_size, sizeof(float));
    if (!fg_select_action(model, fg_run_network(model, parameters, observation, activations), action))
        exit_with_error("the network's output for --observation is not finite");
    free(activations);
    return action;
}

static void print_settings(const fg_settings *settings) {
    if (sodium_is_zero(settings->digest, sizeof settings->digest))
        return;
    printf(", \"action_std\": %.9g, \"reward_weights\": [", settings->action_std);
    for (size_t index = 0; index < settings->reward_weight_count; index++)
        printf("%s%.9g", index ? ", " : "", settings->reward_weights[index]);
    putchar(']');
}

static void print_policy(const fg_model *model, const state_store *store, fetch_result result,
                         uint32_t lease_seconds, const float *action) {
    const policy_record *policy = store->policy;
    uint8_t digest[FG_HASH_SIZE];
    char hexadecimal[2 * FG_HASH_SIZE + 1];
    fg_compute_policy_digest(model, policy->coefficients, digest);
    printf("{\"version\": %" PRIu64 ", \"policy_digest\": \"%s\", \"part_count\": %zu", policy->version,
           sodium_bin2hex(hexadecimal, sizeof hexadecimal, digest, sizeof digest), result.part_count);
    printf(", \"is_rolled_back\": %s", result.is_rolled_back ? "true" : "false");
    printf(", \"may_act\": %s", lease_seconds ? "true" : "false");
    printf(", \"lease_seconds\": %" PRIu32, lease_seconds);
    print_settings(&store->job->settings);
    size_t value_count = !action ? 0 : model->spec.is_discrete ? 1 : model->spec.action_size;
    for (size_t index = 0; index < value_count; index++)
        printf("%s%.9g", index ? ", " : ", \"action\": [", action[index]);
    puts(action ? "]}" : "}");
}

static int run_fetch(udp_connection *connection, const command_options *options) {
    const fg_model *model = &connection->device->model;
    const policy_record *policy = connection->store->policy;
    if (model->spec.has_initial_weights != (options->initial_parameters_path != NULL))
        exit_with_error(
            "--initial-parameters must be given if, and only if, initial_weights_digest is not empty");
    unlock_store(connection->store); /* A pipe can block. */
    float *initial_parameters = read_vector(options->initial_parameters_path, model->parameter_count);
    float *observation = read_vector(options->observation_path, model->spec.observation_size);
    relock_store(connection->store);
    float *parameters = allocate_zeroed(model->parameter_count, sizeof(float));
    int64_t *workspace = allocate_zeroed(model->spec.block_count, sizeof(int64_t));

    fetch_result result = fetch_policy(connection);
    if (fg_reconstruct_parameters(model, policy->coefficients, initial_parameters, workspace, parameters) !=
        FG_OK)
        exit_with_error("%s does not match initial_weights_digest", options->initial_parameters_path);
    float *action = observation ? compute_action(model, parameters, observation) : NULL;
    if (options->parameters_path)
        replace_file(options->parameters_path, parameters, model->parameter_count * sizeof(float), true);
    uint32_t lease_seconds =
        result.may_act ? fg_get_lease_seconds(&connection->lease, get_monotonic_milliseconds()) : 0;
    print_policy(model, connection->store, result, lease_seconds, action);
    if (fflush(stdout) != 0 || ferror(stdout))
        report_file_error("write", "standard output", true);
    set_error_result(NULL);
    /* Only now, or a kill could leave the marker to firmware that still has the rolled-back parameters. */
    set_marker(connection->store, PERMISSION_MARKER, lease_seconds);
    complete_fetch(connection->store);

    free(action);
    free(workspace);
    free(parameters);
    free(observation);
    free(initial_parameters);
    return EXIT_SUCCESS;
}

static int run_submit(udp_connection *connection, const command_options *options) {
    uint64_t base_version = parse_unsigned("base_version", options->base_version, INT64_MAX);
    unlock_store(connection->store); /* A pipe can block. */
    float *gradient = read_vector(options->gradient_path, connection->device->model.parameter_count);
    relock_store(connection->store);
    fg_outcome_code code = submit_gradient(connection, gradient, base_version);
    free(gradient);
    return code == FG_OUTCOME_APPLIED ? EXIT_SUCCESS : EXIT_NOT_APPLIED;
}

static void record_report(state_store *store, const command_options *options) {
    uint8_t fault = 0, activity = 0;
    if (options->fault)
        fault = (uint8_t)parse_unsigned("fault", options->fault, UINT8_MAX);
    if (options->activity)
        activity = (uint8_t)parse_unsigned("activity", options->activity, FG_ACTIVITY_FAULTY);
    store->report->fault = fault;
    store->report->activity = activity;
    store->report->is_recorded = true;
}

int main(int argument_count, char **arguments) {
    static provisioning device;
    static state_store store;
    static udp_connection connection;
    if (argument_count == 2 && strcmp(arguments[1], "--help") == 0) {
        puts(USAGE);
        return EXIT_SUCCESS;
    }
    command_options options = parse_options(argument_count, arguments);
    uint32_t timeout_seconds = DEFAULT_TIMEOUT_SECONDS;
    if (options.timeout_seconds)
        timeout_seconds = (uint32_t)parse_unsigned("timeout_seconds", options.timeout_seconds, UINT32_MAX);
    if (sodium_init() < 0)
        exit_with_error("cannot initialize libsodium");
    read_provisioning(arguments[2], &device);
    open_store(&store, arguments[3], &device, options.is_fetch);
    init_connection(&connection, &device, &store, timeout_seconds);
    if (options.is_fetch)
        record_report(&store, &options);
    return options.is_fetch ? run_fetch(&connection, &options) : run_submit(&connection, &options);
}
