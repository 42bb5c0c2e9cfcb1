/* The command line. Results are JSON lines on standard output. */
#include "daemon.h"
#include "daemon_connection.h"
#include "json.h"
#include "system.h"

#include <errno.h>
#include <inttypes.h>
#include <math.h>
#include <sodium.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

_Static_assert(__BYTE_ORDER__ == __ORDER_LITTLE_ENDIAN__, "f32 files are read without byte swapping");

enum {
    DEFAULT_TIMEOUT_SECONDS = 7200,
    DEFAULT_FETCH_INTERVAL_SECONDS = 3600,
    EXIT_NOT_APPLIED = 2
};

static const char USAGE[] =
    "usage: fleetgrad-client fetch PROVISIONING_FILE STATE_DIRECTORY [--parameters OUTPUT_FILE]\n"
    "           [--observation FILE [--is-scaled true|false]] [--initial-parameters FILE]\n"
    "           [--fault N] [--activity N] [--timeout-seconds N]\n"
    "       fleetgrad-client submit PROVISIONING_FILE STATE_DIRECTORY --gradient FILE --base-version N\n"
    "           [--timeout-seconds N]\n"
    "       fleetgrad-client daemon PROVISIONING_FILE STATE_DIRECTORY [--fetch-interval-seconds N]\n"
    "       fleetgrad-client keygen PRIVATE_KEY_FILE\n"
    "Each FILE is a flat vector of little-endian f32. After keygen, add --private-key PRIVATE_KEY_FILE.";

typedef struct {
    bool is_fetch, is_submit, is_daemon;
    const char *parameters_path, *observation_path, *initial_parameters_path, *gradient_path;
    const char *private_key_path, *is_scaled;
    const char *base_version, *fault, *activity, *timeout_seconds, *fetch_interval_seconds;
} command_options;

static command_options parse_options(int argument_count, char **arguments) {
    const char *name = argument_count < 4 ? "" : arguments[1];
    command_options options = {.is_fetch = strcmp(name, "fetch") == 0,
                               .is_submit = strcmp(name, "submit") == 0,
                               .is_daemon = strcmp(name, "daemon") == 0};
    if (!options.is_fetch && !options.is_submit && !options.is_daemon)
        exit_with_error("expected a command, PROVISIONING_FILE and STATE_DIRECTORY\n%s", USAGE);
    const struct {
        const char *name, **value;
        bool is_allowed;
    } table[] = {
        {"--parameters", &options.parameters_path, options.is_fetch},
        {"--observation", &options.observation_path, options.is_fetch},
        {"--is-scaled", &options.is_scaled, options.is_fetch},
        {"--initial-parameters", &options.initial_parameters_path, options.is_fetch},
        {"--fault", &options.fault, options.is_fetch},
        {"--activity", &options.activity, options.is_fetch},
        {"--gradient", &options.gradient_path, options.is_submit},
        {"--base-version", &options.base_version, options.is_submit},
        {"--private-key", &options.private_key_path, true},
        {"--timeout-seconds", &options.timeout_seconds, !options.is_daemon},
        {"--fetch-interval-seconds", &options.fetch_interval_seconds, options.is_daemon},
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
    if (options.is_submit && (!options.gradient_path || !options.base_version))
        exit_with_error("submit needs --gradient and --base-version\n%s", USAGE);
    if (options.is_scaled && strcmp(options.is_scaled, "true") != 0 &&
        strcmp(options.is_scaled, "false") != 0)
        exit_with_error("--is-scaled=%s is neither true nor false", options.is_scaled);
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

/* Returns the network's input, which the caller frees. No value shows whether `observation` is scaled. */
static float *convert_observation(const provisioning *device, const char *is_scaled,
                                  const float *observation) {
    size_t count = device->model.spec.observation_size;
    const double *offsets = device->observation_offset, *scales = device->observation_scale;
    bool needs_scaling = is_scaled && strcmp(is_scaled, "false") == 0;
    if (needs_scaling && !scales)
        exit_with_error("--is-scaled false needs a provisioning file that has observation_scale");
    float *input = allocate_zeroed(count, sizeof(float));
    for (size_t index = 0; index < count; index++) {
        if (!is_scaled && scales && (offsets[index] != 0 || scales[index] != 1))
            exit_with_error("the provisioning file has an observation_scale, so --observation needs "
                            "--is-scaled true if the firmware applies it, and otherwise --is-scaled false");
        input[index] = needs_scaling ? (float)((observation[index] - offsets[index]) / scales[index])
                                     : observation[index];
    }
    return input;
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

static const int32_t *get_coefficients(const policy_message *policy) {
    return (const int32_t *)(policy + 1);
}

static void print_policy(const fg_model *model, const policy_message *policy, const status_message *status,
                         const float *action) {
    uint32_t lease_seconds = status->permission.lease_seconds;
    uint8_t digest[FG_HASH_SIZE];
    char hexadecimal[2 * FG_HASH_SIZE + 1];
    fg_compute_policy_digest(model, get_coefficients(policy), digest);
    printf("{\"version\": %" PRIu64 ", \"policy_digest\": \"%s\", \"part_count\": %d", policy->version,
           sodium_bin2hex(hexadecimal, sizeof hexadecimal, digest, sizeof digest), policy->part_count);
    printf(", \"is_rolled_back\": %s", status->is_rolled_back ? "true" : "false");
    printf(", \"may_act\": %s", lease_seconds ? "true" : "false");
    printf(", \"lease_seconds\": %" PRIu32, lease_seconds);
    int64_t slot_milliseconds = policy->slot_time - get_monotonic_milliseconds();
    printf(", \"slot_seconds\": %" PRId64, slot_milliseconds > 0 ? slot_milliseconds / 1000 : 0);
    print_settings(&policy->settings);
    size_t value_count = !action ? 0 : model->spec.is_discrete ? 1 : model->spec.action_size;
    for (size_t index = 0; index < value_count; index++)
        printf("%s%.9g", index ? ", " : ", \"action\": [", action[index]);
    puts(action ? "]}" : "}");
    if (fflush(stdout) != 0 || ferror(stdout))
        report_file_error("write", "standard output", true);
}

/* Writes the file of --parameters. Returns the action for `observation`, or NULL. The caller frees it. */
static float *apply_policy(const fg_model *model, const command_options *options,
                           const policy_message *policy, const float *initial_parameters,
                           const float *observation) {
    float *parameters = allocate_zeroed(model->parameter_count, sizeof(float));
    int64_t *workspace = allocate_zeroed(model->spec.block_count, sizeof(int64_t));
    if (fg_reconstruct_parameters(model, get_coefficients(policy), initial_parameters, workspace,
                                  parameters) != FG_OK)
        exit_with_error("%s does not match initial_weights_digest", options->initial_parameters_path);
    float *action = observation ? compute_action(model, parameters, observation) : NULL;
    if (options->parameters_path)
        replace_file(options->parameters_path, parameters, model->parameter_count * sizeof(float), true);
    free(workspace);
    free(parameters);
    return action;
}

/* Prints `policy` with the current permission. Returns false if a rollback requires another download. */
static bool publish_policy(const fg_model *model, const policy_message *policy, const float *action) {
    status_message status = call_daemon(MESSAGE_QUERY_STATUS, NULL, 0);
    fg_permission printed = status.permission;
    printed.version = policy->version;
    if (printed.version < printed.min_valid_version ||
        (status.is_rolled_back && policy->has_lease && !printed.lease_seconds))
        return false;
    print_policy(model, policy, &status, action);
    mark_result_printed();
    fg_permission current = call_daemon(MESSAGE_POLICY_PRINTED, &printed, sizeof printed).permission;
    if (printed.lease_seconds && (!current.lease_seconds || printed.version < current.min_valid_version))
        print_stop_line();
    return true;
}

static int run_fetch(command_request *request, const command_options *options) {
    const fg_model *model = &request->device->model;
    if (options->fault)
        request->start.fault = (uint8_t)parse_unsigned("fault", options->fault, UINT8_MAX);
    if (options->activity)
        request->start.activity = (uint8_t)parse_unsigned("activity", options->activity, FG_ACTIVITY_FAULTY);
    if (model->spec.has_initial_weights != (options->initial_parameters_path != NULL))
        exit_with_error(
            "--initial-parameters must be given if, and only if, initial_weights_digest is not empty");
    float *initial_parameters = read_vector(options->initial_parameters_path, model->parameter_count);
    float *observation = read_vector(options->observation_path, model->spec.observation_size);
    for (connect_to_daemon(request);;
         call_daemon(MESSAGE_START_FETCH, &request->start, sizeof request->start)) {
        policy_message *policy = wait_for_result();
        /* After the exchange, so that a fetch with this error still receives a stop. */
        float *input =
            observation ? convert_observation(request->device, options->is_scaled, observation) : NULL;
        float *action = apply_policy(model, options, policy, initial_parameters, input);
        bool is_published = publish_policy(model, policy, action);
        free(action);
        free(input);
        free(policy);
        if (is_published)
            break;
    }
    disconnect_from_daemon();
    free(observation);
    free(initial_parameters);
    return EXIT_SUCCESS;
}

static void print_outcome(const fg_outcome *outcome, uint64_t base_version) {
    static const char *const names[] = {"APPLIED",  "STALE",     "FILTERED", "SUPERSEDED",
                                        "CONFLICT", "MALFORMED", "REVOKED",  "EXPIRED"};
    printf("{\"sequence\": %" PRIu32 ", \"base_version\": %" PRIu64
           ", \"outcome\": \"%s\", \"version\": %" PRIu64 "}\n",
           outcome->sequence, base_version, names[outcome->code - FG_OUTCOME_APPLIED], outcome->value);
    fflush(stdout);
}

static int run_submit(command_request *request, const command_options *options) {
    request->start.base_version = parse_unsigned("base_version", options->base_version, INT64_MAX);
    float *gradient = read_vector(options->gradient_path, request->device->model.parameter_count);
    request->gradient = gradient;
    connect_to_daemon(request);
    outcome_message message = {0};
    while (!message.is_own) {
        outcome_message *result = wait_for_result();
        message = *result;
        free(result);
        print_outcome(&message.outcome, message.base_version);
    }
    disconnect_from_daemon();
    free(gradient);
    return message.outcome.code == FG_OUTCOME_APPLIED ? EXIT_SUCCESS : EXIT_NOT_APPLIED;
}

static uint32_t parse_seconds(const char *name, const char *text, uint32_t default_seconds) {
    return text ? (uint32_t)parse_unsigned(name, text, UINT32_MAX) : default_seconds;
}

/* Prints the public key of the key at `path`, which it generates unless the file exists. */
static int run_keygen(const char *path) {
    uint8_t private_key[FG_KEY_SIZE], public_key[FG_KEY_SIZE];
    char hexadecimal[2 * FG_KEY_SIZE + 1];
    if (access(path, F_OK) != 0 && errno == ENOENT) {
        randombytes_buf(private_key, sizeof private_key);
        sodium_bin2hex(hexadecimal, sizeof hexadecimal, private_key, sizeof private_key);
        hexadecimal[2 * FG_KEY_SIZE] = '\n';
        umask(0077);
        replace_file(path, hexadecimal, sizeof hexadecimal, true);
    }
    read_private_key(path, private_key);
    crypto_scalarmult_base(public_key, private_key);
    sodium_bin2hex(hexadecimal, sizeof hexadecimal, public_key, sizeof public_key);
    printf("{\"public_key\": \"%s\"}\n", hexadecimal);
    return EXIT_SUCCESS;
}

int main(int argument_count, char **arguments) {
    static provisioning device;
    if (argument_count == 2 && strcmp(arguments[1], "--help") == 0) {
        puts(USAGE);
        return EXIT_SUCCESS;
    }
    if (sodium_init() < 0)
        exit_with_error("cannot initialize libsodium");
    if (argument_count == 3 && strcmp(arguments[1], "keygen") == 0)
        return run_keygen(arguments[2]);
    command_options options = parse_options(argument_count, arguments);
    uint32_t timeout_seconds =
        parse_seconds("timeout_seconds", options.timeout_seconds, DEFAULT_TIMEOUT_SECONDS);
    read_provisioning(arguments[2], options.private_key_path, &device);
    if (options.is_daemon) {
        run_persistent_daemon(&device, arguments[3],
                              parse_seconds("fetch_interval_seconds", options.fetch_interval_seconds,
                                            DEFAULT_FETCH_INTERVAL_SECONDS));
        return EXIT_SUCCESS;
    }
    command_request request = {&device, arguments[3], timeout_seconds, create_start_message(&device), NULL};
    return options.is_fetch ? run_fetch(&request, &options) : run_submit(&request, &options);
}
