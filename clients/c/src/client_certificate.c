/* Following the root's certificates to the newest server key. The holder of a server key cannot prevent the
 * requests for them: one is sent at least hourly, and every other one to a provisioned address. */
#include "client_internal.h"

enum {
    CHECK_INTERVAL_MILLISECONDS = 3600000,
    /* On a slower link, a silence shows a replaced key too late for a stop. */
    SLOW_ROUND_TRIP_MILLISECONDS = 60000,
    /* The cluster ignores a replaced key. A shorter silence is more often one lost datagram or replica. */
    MIN_SILENCE_MILLISECONDS = 3000,
    MAX_SILENT_INTERVAL_MILLISECONDS = 240000,
    MAX_UNCONFIRMED_ADDRESS_COUNT = 5,
};

static uint64_t get_generation(const fg_client *client) {
    uint64_t generation = client->state.certificate.generation;
    return generation ? generation : client->config.key_generation;
}

static int64_t get_check_interval(const fg_client *client) {
    int64_t round_trip = client->round_trip_milliseconds;
    return round_trip > SLOW_ROUND_TRIP_MILLISECONDS ? (STOP_MILLISECONDS + round_trip / 2) / 2
                                                     : CHECK_INTERVAL_MILLISECONDS;
}

void fg_init_keys(fg_client *client) {
    const fg_client_config *config = &client->config;
    fg_certificate *certificate = &client->state.certificate;
    client->keys = *config->keys;
    client->key_check_time = client->silence_time = INT64_MAX;
    if (!config->root || !fg_verify_certificate(config->root, certificate, config->key_generation) ||
        fg_set_server_key(&client->keys, config->private_key, certificate->server_public_key) != FG_OK)
        *certificate = (fg_certificate){0};
}

void fg_record_sealed_request(fg_client *client, int64_t now) {
    if (!client->config.root)
        return;
    if (client->silence_time == INT64_MAX) {
        client->silence_backoff_milliseconds = MIN_SILENCE_MILLISECONDS + 3 * client->round_trip_milliseconds;
        client->silence_time = now + client->silence_backoff_milliseconds;
    }
    if (client->key_check_time != INT64_MAX) {
        if (now + get_check_interval(client) < client->key_check_time)
            client->key_check_time = now + get_check_interval(client);
        return;
    }
    /* Random values need no saved state. An address list may be forged, so even a short run checks then. */
    uint32_t values[2];
    fg_draw_random_bytes(client, values, sizeof values);
    bool has_list = client->config.address_list && client->config.address_list->size;
    client->key_check_time = now + (has_list ? 0 : values[0] % CHECK_INTERVAL_MILLISECONDS);
    client->certificate_request_count = 2 * (values[1] % 65536);
}

int64_t fg_get_certificate_time(const fg_client *client) {
    return client->key_check_time < client->silence_time ? client->key_check_time : client->silence_time;
}

void fg_send_certificate_request(fg_client *client, int64_t now, fg_transmission *transmission) {
    const fg_client_config *config = &client->config;
    uint32_t number = client->certificate_request_count++;
    bool is_provisioned = number % 2 == 0 && config->provisioned_replica_count;
    size_t count = is_provisioned ? config->provisioned_replica_count : config->replica_count;
    uint8_t nonce[FG_NONCE_SIZE];
    fg_draw_random_bytes(client, nonce, sizeof nonce);
    fg_encode_certificate_request(get_generation(client), nonce, transmission->datagram);
    transmission->size = FG_CERTIFICATE_MESSAGE_SIZE;
    transmission->operation = FG_OPERATION_CERTIFICATE;
    transmission->is_for_provisioned_replica = is_provisioned;
    transmission->replica_index = (number / 2 + number % 2 * (count / 2)) % count;
    transmission->address_index = number / 2 / count;
    transmission->is_retry = client->silence_time <= now;
    client->key_check_time = now + get_check_interval(client);
    if (client->silence_time <= now) {
        client->silence_time = now + client->silence_backoff_milliseconds;
        if (client->silence_backoff_milliseconds < MAX_SILENT_INTERVAL_MILLISECONDS / 2)
            client->silence_backoff_milliseconds *= 2;
    }
}

/* Keeps a few active entries, which retire no other. They may be forged, or the only ones that remain. */
static void shorten_address_list(fg_address_list *list) {
    size_t size = 0, count = 0;
    fg_address address;
    for (size_t start = 0, end = 0; fg_read_address(list->data, list->size, &end, &address); start = end) {
        if (address.is_active && count++ < MAX_UNCONFIRMED_ADDRESS_COUNT) {
            memmove(list->data + size, list->data + start, end - start);
            size += end - start;
        }
    }
    list->size = size;
}

/* The client starts again as on a new device, so that whatever is not copied below is discarded. */
unsigned fg_handle_certificate(fg_client *client, const fg_certificate *certificate, int64_t now) {
    fg_client_config config = client->config;
    fg_progress *progress = &client->exchanges[FG_OPERATION_CERTIFICATE].progress;
    if (progress->phase == FG_PHASE_RUNNING)
        *progress = (fg_progress){.phase = FG_PHASE_COMPLETE, .has_reply = true};
    if (!config.root || !fg_verify_certificate(config.root, certificate, get_generation(client)))
        return 0;
    fg_client_state state = {.policy_version = client->state.policy_version,
                             .submission = client->state.submission,
                             .outcome = client->state.outcome,
                             .certificate = *certificate,
                             .is_policy_from_old_key = true};
    if (state.submission.sequence && !fg_is_terminal(state.outcome.code))
        state.outcome = (fg_outcome){.code = FG_OUTCOME_UNKNOWN};
    bool is_fetching = client->exchanges[FG_OPERATION_FETCH].progress.phase == FG_PHASE_RUNNING;
    uint64_t random_count = client->random_count;
    uint8_t fault = client->fault;
    fg_activity activity = client->activity;
    fg_client_init(client, &config, &state);
    fg_client_set_report(client, fault, activity);
    client->random_count = random_count;
    client->has_unconfirmed_stop = client->has_unconfirmed_key = true;
    if (is_fetching)
        fg_client_start_operation(client, FG_OPERATION_FETCH, now);
    unsigned events = FG_EVENT_SERVER_KEY | FG_EVENT_STOP | FG_EVENT_ROLLBACK;
    if (!config.address_list || !config.address_list->size)
        return events;
    shorten_address_list(config.address_list);
    return events | FG_EVENT_ADDRESSES;
}
