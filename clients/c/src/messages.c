/* The plaintext of requests and replies. */
#include "internal.h"

enum {
    MESSAGE_VERSION = 1,
    STOP_TOKEN_SECTION = 1,
    LEASE_SECTION = 2,
    ADDRESS_SUMMARY_SECTION = 3,
    ADDRESS_LIST_SECTION = 4,
    ROOT_SECTION = 5,
    ACCEPTS_EXPIRED_SECTION = 6,
    POLL_REPLY_STATUS = 128
};
enum {
    HAS_FETCH = 1,
    HAS_SUBMISSION = 2,
    WAITS_FOR_OUTCOME = 4,
    RECOVERS_SEQUENCE = 8,
    HAS_STATUS = 16,
    HAS_REPORT = 32,
    REQUEST_HAS_SECTIONS = 64,
    IS_POLL = 128
};
enum {
    HAS_PART = 1,
    ADDRESS_VALIDATED = 2,
    ROLLED_BACK = 4,
    ACCEPTS_STATUS = 8,
    NEEDS_SETTINGS = 16,
    HAS_SETTINGS = 32,
    CONTROL_GROUP = 64,
    REPLY_HAS_SECTIONS = 128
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

static void write_sections(fg_writer *writer, const fg_request *request) {
    const fg_stop_token *token = &request->stop_token;
    unsigned empty_section_count = (unsigned)request->requests_addresses + request->accepts_expired;
    fg_write_integer(writer, (token->size ? 1u : 0u) + (request->root ? 1u : 0u) + empty_section_count, 1);
    if (token->size) {
        fg_write_integer(writer, STOP_TOKEN_SECTION, 1);
        fg_write_integer(writer, token->size, 2);
        fg_write_bytes(writer, token->data, token->size);
    }
    if (request->requests_addresses) {
        fg_write_integer(writer, ADDRESS_LIST_SECTION, 1);
        fg_write_integer(writer, 0, 2);
    }
    if (request->root) {
        _Static_assert(sizeof *request->root == FG_KEY_SIZE + FG_FLEET_ID_SIZE, "fg_root has no padding");
        uint8_t hash[FG_HASH_SIZE];
        fg_compute_hash(hash, request->root, sizeof *request->root);
        fg_write_integer(writer, ROOT_SECTION, 1);
        fg_write_integer(writer, FG_FINGERPRINT_SIZE, 2);
        fg_write_bytes(writer, hash, FG_FINGERPRINT_SIZE);
    }
    if (request->accepts_expired) {
        fg_write_integer(writer, ACCEPTS_EXPIRED_SECTION, 1);
        fg_write_integer(writer, 0, 2);
    }
}

fg_status fg_encode_request(const fg_model *model, const fg_request *request,
                            uint8_t plaintext[FG_MAX_REQUEST_SIZE], size_t *plaintext_size) {
    const fg_fetch *fetch = &request->fetch;
    const fg_submission *submission = request->submission;
    if (request->query_count > FG_MAX_QUERY_COUNT || fetch->part_count > FG_MAX_FETCH_PART_COUNT ||
        (request->waits_for_outcome && (!submission || fetch->part_count)) ||
        (submission && submission->payload_size > FG_MAX_PAYLOAD_SIZE) ||
        request->stop_token.size > FG_MAX_STOP_TOKEN_SIZE)
        return FG_INVALID_ARGUMENT;
    int flags = (fetch->part_count ? HAS_FETCH : 0) | (submission ? HAS_SUBMISSION : 0) |
                (request->waits_for_outcome ? WAITS_FOR_OUTCOME : 0) |
                (request->recovers_sequence ? RECOVERS_SEQUENCE : 0) | (request->settings ? HAS_STATUS : 0) |
                (request->has_report ? HAS_REPORT : 0) | (request->has_sections ? REQUEST_HAS_SECTIONS : 0);
    if (request->is_poll) {
        if (request->query_count || (flags & ~(HAS_STATUS | HAS_REPORT)) != REQUEST_HAS_SECTIONS)
            return FG_INVALID_ARGUMENT;
        flags |= IS_POLL;
    }
    memset(plaintext, 0, FG_MAX_REQUEST_SIZE);
    fg_writer writer = {.data = plaintext, .capacity = FG_MAX_REQUEST_SIZE};
    fg_write_integer(&writer, MESSAGE_VERSION, 1);
    fg_write_integer(&writer, request->counter, 4);
    fg_write_bytes(&writer, model->fingerprint, FG_FINGERPRINT_SIZE);
    fg_write_bytes(&writer, request->cookie, FG_COOKIE_SIZE);
    fg_write_integer(&writer, request->highest_version_seen, 8);
    fg_write_integer(&writer, (uint64_t)flags, 1);
    fg_write_integer(&writer, request->query_count, 1);
    if (request->has_sections)
        write_sections(&writer, request);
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

bool fg_read_address(const uint8_t *list, size_t list_size, size_t *offset, fg_address *address) {
    if (*offset >= list_size)
        return false;
    fg_reader reader = {.data = list + *offset, .remaining_size = list_size - *offset};
    address->is_active = fg_read_integer(&reader, 1);
    address->udp_port = (uint16_t)fg_read_integer(&reader, 2);
    address->http_port = (uint16_t)fg_read_integer(&reader, 2);
    size_t host_size = (size_t)fg_read_integer(&reader, 1);
    const uint8_t *host = fg_read_span(&reader, host_size);
    if (reader.has_overrun || !host_size || !address->udp_port || !address->http_port)
        return false;
    for (size_t index = 0; index < host_size; index++) {
        if (host[index] <= ' ' || host[index] > '~')
            return false;
        address->host[index] = (char)host[index];
    }
    address->host[host_size] = 0;
    *offset = list_size - reader.remaining_size;
    return true;
}

static bool read_addresses(fg_reader *summary, fg_reply *reply) {
    if (summary->remaining_size) {
        fg_read_bytes(summary, reply->address_digest, FG_ADDRESS_DIGEST_SIZE);
        reply->announced_list_size = (uint16_t)fg_read_integer(summary, 2);
    }
    fg_address address;
    size_t offset = 0;
    bool has_active_address = false;
    while (fg_read_address(reply->address_list, reply->address_list_size, &offset, &address))
        has_active_address |= address.is_active;
    return !summary->has_overrun && !summary->remaining_size && offset == reply->address_list_size &&
           offset <= FG_MAX_ADDRESS_LIST_SIZE && (has_active_address || !offset);
}

static bool read_sections(fg_reader *reader, fg_reply *reply) {
    fg_stop_token *token = &reply->stop_token;
    fg_reader lease = {0}, summary = {0};
    const uint8_t *token_body = NULL;
    size_t token_size = 0;
    for (uint64_t section_count = fg_read_integer(reader, 1); section_count > 0; section_count--) {
        uint64_t type = fg_read_integer(reader, 1);
        size_t size = (size_t)fg_read_integer(reader, 2);
        const uint8_t *body = fg_read_span(reader, size);
        if (type == STOP_TOKEN_SECTION) {
            token_body = body;
            token_size = size;
        } else if (type == LEASE_SECTION && reply->refusal_reason == FG_SERVED && !reply->is_poll) {
            lease = (fg_reader){.data = body, .remaining_size = size};
        } else if (type == ADDRESS_SUMMARY_SECTION && reply->refusal_reason == FG_SERVED) {
            summary = (fg_reader){.data = body, .remaining_size = size};
        } else if (type == ADDRESS_LIST_SECTION && reply->is_poll) {
            reply->address_list = body;
            reply->address_list_size = size;
        }
    }
    if (reader->has_overrun || token_size > FG_MAX_STOP_TOKEN_SIZE || (lease.data && lease.remaining_size != 4))
        return false;
    if (lease.data)
        reply->lease_seconds = (uint32_t)fg_read_integer(&lease, 4);
    token->size = (uint8_t)token_size;
    if (token_size)
        memcpy(token->data, token_body, token_size);
    return read_addresses(&summary, reply);
}

static bool read_refusal(fg_reader *reader, fg_reply *refusal) {
    refusal->refusal_value = (uint32_t)fg_read_integer(reader, 4);
    return !reader->remaining_size || read_sections(reader, refusal);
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
    return (outcome->code >= FG_OUTCOME_APPLIED && outcome->code <= FG_OUTCOME_EXPIRED) ||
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
    reply->is_address_validated = flags & ADDRESS_VALIDATED;
    reply->is_rolled_back = flags & ROLLED_BACK;
    reply->may_act = !(flags & CONTROL_GROUP);
    if (reply->is_poll) {
        reply->lease_seconds = (uint32_t)fg_read_integer(reader, 4);
        return !(flags & REPLY_HAS_SECTIONS) || read_sections(reader, reply);
    }
    reply->lease_seconds = FG_LEASE_SECONDS;
    reply->has_part = flags & HAS_PART;
    reply->accepts_status = flags & ACCEPTS_STATUS;
    reply->needs_settings = flags & NEEDS_SETTINGS;
    reply->has_settings = flags & HAS_SETTINGS;
    reply->highest_sequence = (uint32_t)fg_read_integer(reader, 4);
    if (!read_schedule(reader, &reply->schedule))
        return false;
    reply->outcome_count = (uint8_t)fg_read_integer(reader, 1);
    if (flags & REPLY_HAS_SECTIONS && !read_sections(reader, reply))
        return false;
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
    uint64_t status = fg_read_integer(&reader, 1);
    bool is_poll = status == POLL_REPLY_STATUS;
    *reply = (fg_reply){.refusal_reason = is_poll ? FG_SERVED : (fg_refusal_reason)status, .is_poll = is_poll};
    fg_read_bytes(&reader, reply->cookie, FG_COOKIE_SIZE);
    if (reply->refusal_reason > FG_REFUSAL_REVOKED)
        return FG_MALFORMED;
    if (!(reply->refusal_reason == FG_SERVED ? read_served_reply : read_refusal)(&reader, reply))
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
