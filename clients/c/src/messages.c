/* The plaintext of requests and replies. */
#include "internal.h"

enum {
    MESSAGE_VERSION = 1
};
enum {
    HAS_FETCH = 1,
    HAS_SUBMISSION = 2,
    WAITS_FOR_OUTCOME = 4,
    RECOVERS_SEQUENCE = 8,
    HAS_STATUS = 16,
    HAS_REPORT = 32
};
enum {
    HAS_PART = 1,
    ADDRESS_VALIDATED = 2,
    ROLLED_BACK = 4,
    ACCEPTS_STATUS = 8,
    NEEDS_SETTINGS = 16,
    HAS_SETTINGS = 32,
    CONTROL_GROUP = 64
};

fg_status fg_create_submission(const fg_model *model, uint32_t sequence, uint64_t base_version,
                               const fg_block_gradient *gradients, size_t gradient_count,
                               fg_submission *submission) {
    if (sequence == 0 || gradient_count < 1 || gradient_count > 2 ||
        (gradient_count == 2 && gradients[0].block_index >= gradients[1].block_index) ||
        gradients[gradient_count - 1].block_index >= model->spec.block_count)
        return FG_INVALID_ARGUMENT;
    fg_writer writer = {.data = submission->payload, .capacity = sizeof submission->payload};
    fg_write_integer(&writer, base_version, 8);
    fg_write_integer(&writer, gradient_count, 1);
    for (size_t index = 0; index < gradient_count; index++) {
        fg_write_integer(&writer, gradients[index].block_index, 2);
        fg_write_integer(&writer, model->encoded_gradient_size, 2);
        fg_write_bytes(&writer, gradients[index].encoded, model->encoded_gradient_size);
    }
    submission->sequence = sequence;
    submission->payload_size = writer.size;
    return writer.has_overrun ? FG_TOO_LARGE : FG_OK;
}

fg_query fg_create_query(const fg_submission *submission) {
    fg_query query = {.sequence = submission->sequence};
    uint8_t hash[FG_HASH_SIZE];
    fg_compute_hash(hash, submission->payload, submission->payload_size);
    memcpy(query.digest, hash, sizeof query.digest);
    return query;
}

fg_status fg_encode_request(const fg_model *model, const fg_request *request,
                            uint8_t plaintext[FG_MAX_REQUEST_SIZE], size_t *plaintext_size) {
    const fg_fetch *fetch = &request->fetch;
    const fg_submission *submission = request->submission;
    if (request->query_count > FG_MAX_QUERY_COUNT || fetch->part_count > FG_MAX_FETCH_PART_COUNT ||
        (request->waits_for_outcome && (!submission || fetch->part_count)) ||
        (submission && submission->payload_size > FG_MAX_PAYLOAD_SIZE))
        return FG_INVALID_ARGUMENT;
    int flags = (fetch->part_count ? HAS_FETCH : 0) | (submission ? HAS_SUBMISSION : 0) |
                (request->waits_for_outcome ? WAITS_FOR_OUTCOME : 0) |
                (request->recovers_sequence ? RECOVERS_SEQUENCE : 0) | (request->settings ? HAS_STATUS : 0) |
                (request->has_report ? HAS_REPORT : 0);
    memset(plaintext, 0, FG_MAX_REQUEST_SIZE);
    fg_writer writer = {.data = plaintext, .capacity = FG_MAX_REQUEST_SIZE};
    fg_write_integer(&writer, MESSAGE_VERSION, 1);
    fg_write_integer(&writer, request->counter, 4);
    fg_write_bytes(&writer, model->fingerprint, FG_FINGERPRINT_SIZE);
    fg_write_bytes(&writer, request->cookie, FG_COOKIE_SIZE);
    fg_write_integer(&writer, request->highest_version_seen, 8);
    fg_write_integer(&writer, (uint64_t)flags, 1);
    fg_write_integer(&writer, request->query_count, 1);
    if (request->settings) {
        fg_write_bytes(&writer, request->settings->digest, FG_SETTINGS_DIGEST_SIZE);
        fg_write_integer(&writer, request->fault, 1);
    }
    if (request->has_report) {
        const uint8_t release[] = FG_RELEASE;
        fg_write_integer(&writer, request->activity, 1);
        fg_write_bytes(&writer, release, sizeof release);
    }
    for (size_t index = 0; index < request->query_count; index++) {
        fg_write_integer(&writer, request->queries[index].sequence, 4);
        fg_write_bytes(&writer, request->queries[index].digest, FG_SUBMISSION_DIGEST_SIZE);
    }
    if (fetch->part_count) {
        fg_write_integer(&writer, fetch->base_version, 8);
        fg_write_integer(&writer, fetch->target_version, 8);
        fg_write_integer(&writer, fetch->first_part, 2);
        fg_write_integer(&writer, fetch->part_count, 1);
    }
    if (submission) {
        fg_write_integer(&writer, submission->sequence, 4);
        fg_write_bytes(&writer, submission->payload, submission->payload_size);
    }
    *plaintext_size = request->is_padded ? FG_MAX_REQUEST_SIZE : writer.size;
    return writer.has_overrun ? FG_TOO_LARGE : FG_OK;
}

static bool read_schedule(fg_reader *reader, fg_schedule *schedule) {
    schedule->round_index = (uint32_t)fg_read_integer(reader, 4);
    schedule->round_milliseconds = (uint32_t)fg_read_integer(reader, 4);
    schedule->remaining_milliseconds = (uint32_t)fg_read_integer(reader, 4);
    schedule->window_rounds = (uint8_t)fg_read_integer(reader, 1);
    schedule->max_version_lag = (uint16_t)fg_read_integer(reader, 2);
    schedule->rotation_versions = (uint16_t)fg_read_integer(reader, 2);
    schedule->slot_count = (uint8_t)fg_read_integer(reader, 1);
    return schedule->round_milliseconds && schedule->window_rounds && schedule->rotation_versions &&
           schedule->slot_count;
}

static bool read_outcome(fg_reader *reader, fg_outcome *outcome) {
    outcome->sequence = (uint32_t)fg_read_integer(reader, 4);
    outcome->code = (fg_outcome_code)fg_read_integer(reader, 1);
    outcome->value = fg_read_integer(reader, 8);
    return (outcome->code >= FG_OUTCOME_APPLIED && outcome->code <= FG_OUTCOME_REVOKED) ||
           (outcome->code >= FG_OUTCOME_PENDING && outcome->code <= FG_OUTCOME_UNKNOWN);
}

static float read_float(fg_reader *reader) {
    uint32_t bits = (uint32_t)fg_read_integer(reader, 4);
    float value;
    memcpy(&value, &bits, sizeof value);
    return value;
}

static bool read_settings(fg_reader *reader, fg_settings *settings) {
    const uint8_t *section = reader->data;
    size_t value_count = (size_t)fg_read_integer(reader, 1);
    if (value_count < 1 || value_count > FG_MAX_REWARD_WEIGHT_COUNT + 1 ||
        reader->remaining_size < 4 * value_count)
        return false;
    settings->action_std = read_float(reader);
    settings->reward_weight_count = (uint8_t)(value_count - 1);
    for (size_t index = 0; index < settings->reward_weight_count; index++)
        settings->reward_weights[index] = read_float(reader);
    uint8_t hash[FG_HASH_SIZE];
    fg_compute_hash(hash, section, 1 + 4 * value_count);
    memcpy(settings->digest, hash, sizeof settings->digest);
    return true;
}

static bool read_part(fg_reader *reader, fg_part *part) {
    part->header.base_version = fg_read_integer(reader, 8);
    part->header.target_version = fg_read_integer(reader, 8);
    fg_read_bytes(reader, part->header.policy_digest, FG_HASH_SIZE);
    part->header.part_count = (uint16_t)fg_read_integer(reader, 2);
    part->part_index = (uint16_t)fg_read_integer(reader, 2);
    part->data_size = reader->remaining_size;
    part->data = fg_read_span(reader, part->data_size);
    return part->part_index < part->header.part_count;
}

static bool read_served_reply(fg_reader *reader, fg_reply *reply) {
    uint64_t flags = fg_read_integer(reader, 1);
    reply->has_part = flags & HAS_PART;
    reply->is_address_validated = flags & ADDRESS_VALIDATED;
    reply->is_rolled_back = flags & ROLLED_BACK;
    reply->accepts_status = flags & ACCEPTS_STATUS;
    reply->needs_settings = flags & NEEDS_SETTINGS;
    reply->has_settings = flags & HAS_SETTINGS;
    reply->may_act = !(flags & CONTROL_GROUP);
    reply->highest_sequence = (uint32_t)fg_read_integer(reader, 4);
    if (!read_schedule(reader, &reply->schedule))
        return false;
    reply->outcome_count = (uint8_t)fg_read_integer(reader, 1);
    reply->schedule.slot_gaps = fg_read_span(reader, reply->schedule.slot_count);
    if (reply->outcome_count > FG_MAX_QUERY_COUNT + 1)
        return false;
    for (size_t index = 0; index < reply->outcome_count; index++)
        if (!read_outcome(reader, &reply->outcomes[index]))
            return false;
    if (reply->has_settings && !read_settings(reader, &reply->settings))
        return false;
    return !reply->has_part || read_part(reader, &reply->part);
}

fg_status fg_decode_reply(const uint8_t *plaintext, size_t plaintext_size, fg_reply *reply) {
    fg_reader reader = {.data = plaintext, .remaining_size = plaintext_size};
    *reply = (fg_reply){.refusal_reason = (fg_refusal_reason)fg_read_integer(&reader, 1)};
    fg_read_bytes(&reader, reply->cookie, FG_COOKIE_SIZE);
    if (reply->refusal_reason > FG_REFUSAL_REVOKED)
        return FG_MALFORMED;
    if (reply->refusal_reason != FG_SERVED)
        reply->refusal_value = (uint32_t)fg_read_integer(&reader, 4);
    else if (!read_served_reply(&reader, reply))
        return FG_MALFORMED;
    return reader.has_overrun || reader.remaining_size ? FG_MALFORMED : FG_OK;
}

void fg_apply_settings(fg_model *model, const fg_settings *settings) {
    model->spec.action_std = settings->action_std;
}

uint64_t fg_get_slot_round(const fg_schedule *schedule, size_t slot_index) {
    uint64_t round_index = schedule->round_index;
    for (size_t index = 0; index <= slot_index; index++)
        round_index += schedule->slot_gaps[index];
    return round_index;
}

size_t fg_select_blocks(const fg_model *model, const fg_schedule *schedule, uint64_t base_version,
                        uint16_t block_indexes[2]) {
    uint16_t lag = schedule->max_version_lag, rotation = schedule->rotation_versions;
    uint64_t last_version = base_version + (lag < rotation ? lag : rotation);
    uint16_t first = (uint16_t)(base_version / schedule->rotation_versions % model->spec.block_count);
    uint16_t last = (uint16_t)(last_version / schedule->rotation_versions % model->spec.block_count);
    block_indexes[0] = first < last ? first : last;
    block_indexes[1] = first < last ? last : first;
    return first == last ? 1 : 2;
}
