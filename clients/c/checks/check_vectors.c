/* Reproduces docs/protocol-vectors.json, whose path is the argument. Prints each section that matches. */
#include "check.h"
#include "json.h"
#include "provisioning.h"

#include <math.h>
#include <sodium.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define FOR_EACH(element, array) for (size_t index = 0; (element = json_get_element(array, index)); index++)

enum {
    MAX_COUNT = 2048,
    MAX_PARAMETER_COUNT = 1 << 18,
    MAX_COEFFICIENT_COUNT = 1 << 19,
    MAX_FEATURE_COUNT = 16
};

typedef struct {
    size_t size;
    uint8_t data[MAX_COUNT];
} byte_string;

typedef struct {
    size_t count;
    float values[MAX_COUNT];
} float_vector;

static const char *root;
static provisioning device;
static int32_t coefficients[MAX_COEFFICIENT_COUNT];
static float parameters[MAX_PARAMETER_COUNT], activations[MAX_COUNT];
static int64_t workspace[MAX_COUNT];

static const char *get_member(const char *object, const char *name) {
    const char *value = json_find_member(object, name);
    if (!value)
        exit_with_error("the vectors have no member name=%s", name);
    return value;
}

static uint64_t get_unsigned(const char *object, const char *name) {
    uint64_t number;
    CHECK(json_read_unsigned(get_member(object, name), UINT64_MAX, &number));
    return number;
}

static byte_string get_bytes(const char *object, const char *name) {
    byte_string bytes;
    CHECK(json_read_hexadecimal(get_member(object, name), bytes.data, sizeof bytes.data, &bytes.size));
    return bytes;
}

static void append_floats(float_vector *vector, const char *value) {
    const char *element;
    double number;
    if (json_read_double(value, &number)) {
        CHECK(vector->count < MAX_COUNT);
        vector->values[vector->count++] = (float)number;
    }
    FOR_EACH(element, value) append_floats(vector, element);
}

/* Flattens a number or nested arrays. */
static float_vector get_floats(const char *object, const char *name) {
    float_vector vector = {0};
    append_floats(&vector, get_member(object, name));
    return vector;
}

static void check_bytes(const char *object, const char *name, const void *data, size_t size) {
    byte_string expected = get_bytes(object, name);
    if (size != expected.size || memcmp(data, expected.data, size) != 0)
        exit_with_error("%s differs, with size=%zu and expected size=%zu", name, size, expected.size);
}

static void check_floats(const char *object, const char *name, const float *values, size_t count,
                         float tolerance) {
    float_vector expected = get_floats(object, name);
    CHECK(count > 0 && count == expected.count);
    for (size_t index = 0; index < count; index++)
        if (!(fabsf(values[index] - expected.values[index]) <=
              tolerance * fmaxf(1, fabsf(expected.values[index]))))
            exit_with_error("%s[%zu]=%.9g, expected %.9g", name, index, values[index],
                            expected.values[index]);
}

static void check_model(const char *vector, const fg_model *model) {
    check_bytes(vector, "fingerprint", model->fingerprint, FG_FINGERPRINT_SIZE);
    CHECK(model->parameter_count == get_unsigned(vector, "parameter_count"));
    CHECK(model->block_size == get_unsigned(vector, "block_size"));
    CHECK(model->encoded_gradient_size == get_unsigned(vector, "encoded_gradient_size"));
}

static void check_provisioning(const char *vector) {
    CHECK(!parse_provisioning(vector, NULL, &device) && device.replica_count == 1);
    CHECK(strcmp(device.replicas[0].host, "192.0.2.1") == 0 && device.replicas[0].udp_port == 7400);
}

static void check_certificate(const char *vector) {
    fg_root trusted_root;
    memcpy(trusted_root.public_key, get_bytes(vector, "root_public_key").data, FG_KEY_SIZE);
    memcpy(trusted_root.fleet_id, get_bytes(vector, "fleet_id").data, FG_FLEET_ID_SIZE);
    uint64_t known_generation = get_unsigned(vector, "known_generation");
    uint8_t request[FG_CERTIFICATE_MESSAGE_SIZE];
    byte_string nonce = get_bytes(vector, "nonce"), reply = get_bytes(vector, "reply");
    fg_encode_certificate_request(known_generation, nonce.data, request);
    check_bytes(vector, "request", request, sizeof request);
    fg_certificate certificate;
    CHECK(fg_decode_certificate_reply(reply.data, reply.size - 1, &certificate) == FG_MALFORMED);
    CHECK(fg_decode_certificate_reply(reply.data, reply.size, &certificate) == FG_OK);
    check_bytes(vector, "server_public_key", certificate.server_public_key, FG_KEY_SIZE);
    CHECK(fg_verify_certificate(&trusted_root, &certificate, known_generation));
    CHECK(!fg_verify_certificate(&trusted_root, &certificate, get_unsigned(vector, "generation")));
}

static void check_keys(const char *vector) {
    check_bytes(vector, "agent_id", &device.keys.agent_id, 8);
    check_bytes(vector, "public_key", device.keys.public_key, FG_KEY_SIZE);
    check_bytes(vector, "request_key", device.keys.request_key, FG_KEY_SIZE);
    check_bytes(vector, "reply_key", device.keys.reply_key, FG_KEY_SIZE);
    check_model(vector, &device.model);
}

static void check_request(const char *vector) {
    const char *fields = get_member(vector, "fields"), *query;
    const char *fetch = get_member(fields, "fetch"), *submission_fields = get_member(fields, "submission");
    fg_request request = {.counter = (uint32_t)get_unsigned(fields, "counter"),
                          .highest_version_seen = get_unsigned(fields, "highest_version_seen"),
                          .waits_for_outcome = *get_member(fields, "waits_for_outcome") == 't',
                          .has_sections = *get_member(fields, "has_sections") == 't',
                          .accepts_expired = *get_member(fields, "accepts_expired") == 't',
                          .recovers_sequence = *get_member(fields, "recovers_sequence") == 't'};
    memcpy(request.cookie, get_bytes(fields, "cookie").data, FG_COOKIE_SIZE);
    fg_settings settings;
    if (*get_member(fields, "settings_digest") == '"') {
        memcpy(settings.digest, get_bytes(fields, "settings_digest").data, FG_SETTINGS_DIGEST_SIZE);
        request.settings = &settings;
        request.fault = (uint8_t)get_unsigned(fields, "fault");
    }
    request.has_report = *get_member(fields, "report") == '[';
    request.activity = FG_ACTIVITY_REFUSING;
    FOR_EACH(query, get_member(fields, "queries")) {
        CHECK(++request.query_count <= FG_MAX_QUERY_COUNT);
        request.queries[index].sequence = (uint32_t)get_unsigned(query, "sequence");
        memcpy(request.queries[index].digest, get_bytes(query, "digest").data, FG_SUBMISSION_DIGEST_SIZE);
    }
    if (*fetch == '{')
        request.fetch = (fg_fetch){get_unsigned(fetch, "base_version"), get_unsigned(fetch, "target_version"),
                                   (uint16_t)get_unsigned(fetch, "first_part"),
                                   (uint8_t)get_unsigned(fetch, "part_count")};
    fg_submission submission;
    if (*submission_fields == '{') {
        const char *gradients = get_member(submission_fields, "gradients");
        byte_string first = get_bytes(gradients, "0"), second = get_bytes(gradients, "1");
        CHECK(fg_create_submission(&device.model, (uint32_t)get_unsigned(submission_fields, "sequence"),
                                   get_unsigned(submission_fields, "base_version"),
                                   (fg_block_gradient[]){{0, first.data}, {1, second.data}}, 2,
                                   &submission) == FG_OK);
        check_bytes(vector, "submission_digest", fg_create_query(&submission).digest,
                    FG_SUBMISSION_DIGEST_SIZE);
        request.submission = &submission;
    }
    uint8_t plaintext[FG_MAX_REQUEST_SIZE], datagram[FG_MAX_DATAGRAM_SIZE];
    size_t size;
    CHECK(fg_encode_request(&device.model, &request, plaintext, &size) == FG_OK);
    check_bytes(vector, "plaintext", plaintext, size);
    CHECK(fg_seal_request(&device.keys, get_bytes(vector, "request_nonce").data, plaintext, size, datagram,
                          &size) == FG_OK);
    check_bytes(vector, "datagram", datagram, size);
}

static void check_schedule(const char *fields, const fg_schedule *schedule) {
    CHECK(schedule->round_index == get_unsigned(fields, "round_index"));
    CHECK(schedule->round_milliseconds == get_unsigned(fields, "round_milliseconds"));
    CHECK(schedule->remaining_milliseconds == get_unsigned(fields, "remaining_milliseconds"));
    CHECK(schedule->window_rounds == get_unsigned(fields, "window_rounds"));
    CHECK(schedule->max_version_lag == get_unsigned(fields, "max_version_lag"));
    CHECK(schedule->rotation_versions == get_unsigned(fields, "rotation_versions"));
    float slot_rounds[UINT8_MAX];
    for (size_t index = 0; index < schedule->slot_count; index++)
        slot_rounds[index] = (float)fg_get_slot_round(schedule, index);
    check_floats(fields, "slot_rounds", slot_rounds, schedule->slot_count, 0);
}

static void check_settings(const char *vector, const fg_reply *reply) {
    const char *fields = get_member(vector, "fields"), *expected = get_member(fields, "settings");
    const fg_settings *settings = &reply->settings;
    CHECK(reply->accepts_status == (*get_member(fields, "accepts_status") == 't'));
    CHECK(reply->needs_settings == (*get_member(fields, "needs_settings") == 't'));
    CHECK(reply->may_act == (*get_member(fields, "may_act") == 't'));
    CHECK(reply->has_settings == (*expected == '{'));
    if (!reply->has_settings)
        return;
    check_bytes(vector, "settings_digest", settings->digest, FG_SETTINGS_DIGEST_SIZE);
    check_floats(expected, "reward_weights", settings->reward_weights, settings->reward_weight_count, 0);
    fg_model model = device.model;
    fg_apply_settings(&model, settings);
    check_floats(expected, "action_std", &(float){(float)model.spec.action_std}, 1, 0);
}

static void check_reply(const char *vector) {
    const char *fields = get_member(vector, "fields"), *outcome;
    byte_string datagram = get_bytes(vector, "datagram");
    uint8_t nonce[FG_NONCE_SIZE], plaintext[FG_MAX_REPLY_SIZE];
    size_t size;
    fg_reply reply;
    CHECK(fg_open_reply(&device.keys, datagram.data, datagram.size, nonce, plaintext, &size) == FG_OK);
    check_bytes(vector, "request_nonce", nonce, sizeof nonce);
    check_bytes(vector, "plaintext", plaintext, size);
    CHECK(fg_decode_reply(plaintext, size, &reply) == FG_OK);
    check_bytes(fields, "cookie", reply.cookie, FG_COOKIE_SIZE);
    if (reply.refusal_reason != FG_SERVED) {
        CHECK(reply.refusal_reason == get_unsigned(fields, "reason"));
        CHECK(reply.refusal_value == get_unsigned(fields, "value"));
        return;
    }
    check_schedule(get_member(fields, "schedule"), &reply.schedule);
    check_settings(vector, &reply);
    CHECK(reply.is_address_validated == (*get_member(fields, "is_address_validated") == 't'));
    CHECK(reply.is_rolled_back == (*get_member(fields, "is_rolled_back") == 't'));
    CHECK(reply.highest_sequence == get_unsigned(fields, "highest_sequence"));
    CHECK(!json_get_element(get_member(fields, "outcomes"), reply.outcome_count));
    for (size_t index = 0; index < reply.outcome_count; index++) {
        outcome = json_get_element(get_member(fields, "outcomes"), index);
        CHECK(reply.outcomes[index].sequence == get_unsigned(outcome, "sequence"));
        CHECK(reply.outcomes[index].code == get_unsigned(outcome, "code"));
        CHECK(reply.outcomes[index].value == get_unsigned(outcome, "value"));
    }
    const char *part = get_member(fields, "part");
    CHECK(reply.has_part == (*part == '{'));
    if (reply.has_part) {
        CHECK(reply.part.header.base_version == get_unsigned(part, "base_version"));
        CHECK(reply.part.header.target_version == get_unsigned(part, "target_version"));
        CHECK(reply.part.header.part_count == get_unsigned(part, "part_count"));
        CHECK(reply.part.part_index == get_unsigned(part, "part_index"));
        check_bytes(part, "policy_digest", reply.part.header.policy_digest, FG_HASH_SIZE);
        check_bytes(part, "data", reply.part.data, reply.part.data_size);
    }
}

static fg_stop_token get_stop_token(const char *fields) {
    byte_string bytes = get_bytes(fields, "stop_token");
    fg_stop_token token = {.size = (uint8_t)bytes.size};
    CHECK(bytes.size <= sizeof token.data);
    memcpy(token.data, bytes.data, bytes.size);
    return token;
}

static void check_section_request(const char *vector) {
    const char *fields = get_member(vector, "fields"), *fetch = get_member(fields, "fetch");
    fg_request request = {.counter = (uint32_t)get_unsigned(fields, "counter"),
                          .highest_version_seen = get_unsigned(fields, "highest_version_seen"),
                          .has_report = true,
                          .activity = FG_ACTIVITY_OFF,
                          .has_sections = true,
                          .stop_token = get_stop_token(fields),
                          .is_poll = *get_member(fields, "is_poll") == 't'};
    memcpy(request.cookie, get_bytes(fields, "cookie").data, FG_COOKIE_SIZE);
    if (*fetch == '{')
        request.fetch = (fg_fetch){.base_version = get_unsigned(fetch, "base_version"), .part_count = 1};
    uint8_t plaintext[FG_MAX_REQUEST_SIZE];
    size_t size;
    CHECK(fg_encode_request(&device.model, &request, plaintext, &size) == FG_OK);
    check_bytes(vector, "plaintext", plaintext, size);
}

static void check_section_reply(const char *vector) {
    fg_stop_token expected = get_stop_token(get_member(vector, "fields"));
    const char *const names[] = {"plaintext", "extended_plaintext"};
    for (size_t index = 0; index < 2; index++) {
        byte_string plaintext = get_bytes(vector, names[index]);
        fg_reply reply;
        CHECK(fg_decode_reply(plaintext.data, plaintext.size, &reply) == FG_OK);
        CHECK(expected.size && memcmp(&reply.stop_token, &expected, sizeof expected) == 0);
    }
}

static void check_lease(const char *vector) {
    const char *step;
    fg_lease lease;
    fg_init_lease(&lease, false);
    FOR_EACH(step, get_member(vector, "steps")) {
        byte_string plaintext = get_bytes(step, "plaintext");
        int64_t now = 1000 * (int64_t)get_unsigned(step, "arrival_time");
        fg_reply reply;
        CHECK(fg_decode_reply(plaintext.data, plaintext.size, &reply) == FG_OK);
        fg_update_lease(&lease, !reply.is_poll, &reply, 1000 * (int64_t)get_unsigned(step, "send_time"), now);
        CHECK(fg_get_lease_seconds(&lease, now) == get_unsigned(step, "lease_seconds"));
        if (fg_get_lease_seconds(&lease, now))
            CHECK(lease.min_valid_version == get_unsigned(step, "min_valid_version"));
    }
}

static void check_http_body(const char *vector) {
    byte_string body;
    CHECK(json_read_hexadecimal(vector, body.data, sizeof body.data, &body.size));
    size_t offset = 0;
    for (size_t index = 0; index < 2; index++) {
        size_t size = body.data[offset] + 256u * body.data[offset + 1];
        check_bytes(json_get_element(get_member(root, "replies"), index), "datagram", body.data + offset + 2,
                    size);
        offset += 2 + size;
    }
    CHECK(offset == body.size);
}

static void apply_update(const char *vector, const fg_model *model) {
    byte_string update = get_bytes(vector, "update"), digest = get_bytes(vector, "policy_digest");
    CHECK(fg_apply_update(model, update.data, update.size, digest.data, coefficients) == FG_OK);
}

static void check_update(const char *vector) {
    int32_t base[MAX_COUNT];
    memcpy(base, coefficients, sizeof base);
    apply_update(vector, &device.model);
    size_t block_size = device.model.block_size;
    for (size_t block_index = 0; block_index < device.model.spec.block_count; block_index++) {
        char name[] = {(char)('0' + block_index), 0};
        float_vector deltas = {0};
        append_floats(&deltas, json_find_member(get_member(vector, "deltas"), name));
        for (size_t index = 0, offset = block_index * block_size; index < block_size; index++)
            CHECK(coefficients[offset + index] - base[offset + index] == (int32_t)deltas.values[index]);
    }
}

/* The tolerance is 0, since the specification gives the rounding. That covers `first_words`, which are
 * internal. */
static void check_basis(const char *vector) {
    static const int32_t zeros[MAX_COUNT];
    CHECK(fg_reconstruct_parameters(&device.model, zeros, NULL, workspace, parameters) == FG_OK);
    check_floats(vector, "initial_parameters", parameters, device.model.parameter_count, 0);
    CHECK(fg_reconstruct_parameters(&device.model, coefficients, NULL, workspace, parameters) == FG_OK);
    check_floats(vector, "parameters", parameters, device.model.parameter_count, 0);
}

static void check_network(const char *vector) {
    fg_model model = device.model;
    float_vector observations = get_floats(vector, "observations");
    size_t row_count = observations.count / model.spec.observation_size, action_size = model.spec.action_size;
    for (int is_discrete = 0; is_discrete < 2; is_discrete++) {
        model.spec.is_discrete = is_discrete;
        const char *head = get_member(vector, is_discrete ? "discrete" : "continuous");
        float_vector samples = get_floats(head, "samples");
        float outputs[MAX_COUNT], actions[MAX_COUNT], scores[MAX_COUNT];
        size_t sample_size = is_discrete ? 1 : action_size;
        for (size_t row = 0; row < row_count; row++) {
            const float *observation = observations.values + row * model.spec.observation_size;
            const float *output = fg_run_network(&model, parameters, observation, activations);
            memcpy(outputs + row * action_size, output, action_size * sizeof *output);
            CHECK(fg_select_action(&model, output, actions + row * sample_size));
            fg_compute_score(&model, output, samples.values + row * sample_size, scores + row * action_size);
        }
        check_floats(vector, "outputs", outputs, row_count * action_size, 1e-4f);
        check_floats(head, "deployed_actions", actions, row_count * sample_size, 1e-4f);
        check_floats(head, "scores", scores, row_count * action_size, 1e-4f);
    }
}

/* A row holds the features of a step, then its return. */
typedef double step_row[MAX_FEATURE_COUNT + 1];

/* Writes the advantage of each step of `episode`, with the ridge regression of the other folds. */
static void compute_advantages(step_row *rows, size_t episode_count, size_t step_count, size_t feature_count,
                               size_t episode, float *advantages) {
    static step_row centred[MAX_COUNT];
    step_row system[MAX_FEATURE_COUNT] = {0};
    for (size_t index = 0; index < episode_count * step_count; index++) {
        for (size_t column = 0; column <= feature_count; column++) {
            double sum = 0, count = 0;
            for (size_t other = 0; other < episode_count; other++)
                if (other % 4 != episode % 4)
                    sum += rows[other * step_count + index % step_count][column], count++;
            centred[index][column] = rows[index][column] - sum / fmax(count, 1);
        }
        for (size_t row = 0; row < feature_count && index / step_count % 4 != episode % 4; row++)
            for (size_t column = 0; column <= feature_count; column++)
                system[row][column] += centred[index][row] * centred[index][column];
    }
    for (size_t row = 0; row < feature_count; row++)
        system[row][row] += 10;
    for (size_t pivot = 0; pivot < feature_count; pivot++)
        for (size_t row = 0; row < feature_count; row++) {
            double factor = row == pivot ? 0 : system[row][pivot] / system[pivot][pivot];
            for (size_t column = 0; column <= feature_count; column++)
                system[row][column] -= factor * system[pivot][column];
        }
    for (size_t index = episode * step_count; index < (episode + 1) * step_count; index++) {
        double advantage = centred[index][feature_count];
        for (size_t row = 0; row < feature_count; row++)
            advantage -= system[row][feature_count] / system[row][row] * centred[index][row];
        advantages[index] = (float)advantage;
    }
}

/* Returns the total step count. */
static size_t compute_weights(const char *vector, float *weights) {
    static step_row rows[MAX_COUNT];
    float_vector observations = get_floats(vector, "observations"), rewards = get_floats(vector, "rewards");
    float_vector first_rewards = {0};
    append_floats(&first_rewards, json_get_element(get_member(vector, "rewards"), 0));
    size_t step_count = first_rewards.count, size = device.model.spec.observation_size;
    double discount = get_floats(vector, "discount").values[0];
    for (size_t index = rewards.count; index-- > 0;) {
        double remaining_fraction = 1 - (double)(index % step_count) / (double)step_count;
        for (size_t column = 0; column < size; column++) {
            rows[index][column] = observations.values[index * size + column] * remaining_fraction;
            rows[index][size + column] =
                observations.values[index * size + column] * pow(remaining_fraction, 0.3);
        }
        double later_return = (index + 1) % step_count ? rows[index + 1][2 * size] : 0;
        rows[index][2 * size] = rewards.values[index] + discount * later_return;
    }
    for (size_t episode = 0; episode < rewards.count / step_count; episode++)
        compute_advantages(rows, rewards.count / step_count, step_count, 2 * size, episode, weights);
    float norm = 0;
    for (size_t index = 0; index < rewards.count; index++)
        norm = hypotf(norm, weights[index]);
    for (size_t index = 0; index < rewards.count; index++)
        weights[index] /= norm;
    return rewards.count;
}

static void check_gradient(const char *vector) {
    const fg_model *model = &device.model;
    float weights[MAX_COUNT], score[MAX_COUNT], gradient[MAX_COUNT] = {0}, block_gradient[MAX_COUNT];
    size_t step_count = compute_weights(vector, weights);
    check_floats(vector, "weights", weights, step_count, 1e-4f);
    float_vector observations = get_floats(vector, "observations"), samples = get_floats(vector, "samples");
    for (size_t step = 0; step < step_count; step++) {
        const float *observation = observations.values + step * model->spec.observation_size;
        const float *outputs = fg_run_network(model, parameters, observation, activations);
        fg_compute_score(model, outputs, samples.values + step * model->spec.action_size, score);
        fg_accumulate_gradient(model, parameters, score, weights[step], activations, gradient);
    }
    check_floats(vector, "gradient", gradient, model->parameter_count, 1e-4f);
    for (const char *const *name = (const char *[]){"0", "3", NULL}; *name; name++) {
        CHECK(fg_project_gradient(model, gradient, (uint32_t)atoi(*name), block_gradient) == FG_OK);
        check_floats(get_member(vector, "block_gradients"), *name, block_gradient, model->block_size, 1e-4f);
    }
}

/* `decoded` is the coordinator's step. */
static void check_gradient_encoding(const char *vector) {
    fg_spec spec = device.model.spec;
    spec.gradient_bits = (uint8_t)get_unsigned(vector, "gradient_bits");
    fg_model model;
    CHECK(!fg_init_model(&model, &spec));
    uint8_t encoded[MAX_COUNT];
    fg_encode_gradient(&model, get_floats(vector, "values").values, (uint8_t)get_unsigned(vector, "dither"),
                       encoded);
    check_bytes(vector, "encoded", encoded, model.encoded_gradient_size);
}

static void check_full_size(const char *vector) {
    fg_model model;
    CHECK(!parse_model(get_member(vector, "spec"), &model));
    check_model(vector, &model);
    memset(coefficients, 0, sizeof coefficients);
    apply_update(vector, &model);
    CHECK(fg_reconstruct_parameters(&model, coefficients, NULL, workspace, parameters) == FG_OK);
    float_vector samples = get_floats(vector, "parameter_indexes");
    for (size_t index = 0; index < samples.count; index++)
        samples.values[index] = parameters[(size_t)samples.values[index]];
    check_floats(vector, "parameters", samples.values, samples.count, 0);
}

int main(int argument_count, char **arguments) {
    static const struct {
        const char *name;
        void (*check_vector)(const char *);
    } sections[] = {
        {"provisioning", check_provisioning},
        {"keys", check_keys},
        {"requests", check_request},
        {"replies", check_reply},
        {"section_requests", check_section_request},
        {"section_replies", check_section_reply},
        {"lease", check_lease},
        {"http_response_body", check_http_body},
        {"certificate", check_certificate},
        {"updates", check_update},
        {"basis", check_basis},
        {"network", check_network},
        {"gradient", check_gradient},
        {"gradient_encodings", check_gradient_encoding},
        {"full_size", check_full_size},
    };
    CHECK(argument_count == 2 && sodium_init() >= 0);
    size_t size;
    char *text = read_file(arguments[1], 1 << 20, &size);
    root = json_parse_document(text, size);
    for (size_t row = 0; row < sizeof sections / sizeof *sections; row++) {
        const char *section = get_member(root, sections[row].name), *element;
        if (*section != '[')
            sections[row].check_vector(section);
        FOR_EACH(element, section) sections[row].check_vector(element);
        puts(sections[row].name);
    }
    free(text);
    return EXIT_SUCCESS;
}
