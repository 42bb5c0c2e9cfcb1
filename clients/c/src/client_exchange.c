/* Requests in flight: counters, cookies, refusals, retries and failover. */
#include "client_internal.h"

#include <sodium.h>

enum {
    MIN_BACKOFF_MILLISECONDS = 1000,
    MAX_BACKOFF_MILLISECONDS = 240000,
    MAX_ROUND_TRIP_MILLISECONDS = 1500000,
    /* For how long requests have no section list after a replica of release 0.7.0 has refused one. */
    SECTIONS_RETRY_MILLISECONDS = 3600000,
    /* After this many consecutive new cookies, the address is assumed to change with every request. */
    PADDING_COOKIE_COUNT = 2,
    /* With this padding, a poll needs no cookie. */
    MIN_POLL_SIZE = 37,
    MIN_POLL_SIZE_WITHOUT_SECTIONS = 81,
    MIN_ADDRESS_POLL_SIZE = 59, /* Plus the size of the list. */
    /* The lower bits of `reply_mask` stand for the parts of a fetch. */
    FIRST_STATUS_BIT = FG_MAX_FETCH_PART_COUNT,
};

void fg_draw_random_bytes(fg_client *client, void *bytes, size_t size) {
    uint8_t subkey[FG_HASH_SIZE];
    crypto_kdf_derive_from_key(subkey, sizeof subkey, client->random_count++, "fgclient",
                               client->config.random_seed);
    memcpy(bytes, subkey, size);
}

void fg_continue_exchange(fg_exchange *exchange, int64_t send_time) {
    exchange->send_time = send_time;
    exchange->backoff_milliseconds = MIN_BACKOFF_MILLISECONDS;
    exchange->needs_failover = false;
}

void fg_client_start_operation(fg_client *client, fg_operation operation, int64_t now) {
    client->exchanges[operation] =
        (fg_exchange){.progress.phase = FG_PHASE_RUNNING, .start_counter = client->state.last_counter};
    fg_continue_exchange(&client->exchanges[operation], now);
    if (operation == FG_OPERATION_SUBMISSION)
        client->is_submission_held = false;
    if (operation != FG_OPERATION_FETCH)
        return;
    client->has_head_reply = false;
    client->part_count = 0;
    if (client->config.fetch_interval_seconds)
        client->next_fetch_time = now + 1000 * (int64_t)client->config.fetch_interval_seconds;
}

void fg_client_cancel_operation(fg_client *client, fg_operation operation) {
    client->exchanges[operation].progress = (fg_progress){.phase = FG_PHASE_IDLE};
}

fg_progress fg_client_get_progress(const fg_client *client, fg_operation operation) {
    return client->exchanges[operation].progress;
}

static void schedule_retry(fg_client *client, fg_exchange *exchange, int64_t delay_milliseconds,
                           bool needs_failover, int64_t now) {
    uint32_t random_value;
    fg_draw_random_bytes(client, &random_value, sizeof random_value);
    exchange->send_time = now + delay_milliseconds + random_value % (delay_milliseconds / 4 + 1);
    exchange->needs_failover = needs_failover;
}

/* Operations that time out at the same replica cause one failover. */
static void fail_over(fg_client *client, fg_exchange *exchange) {
    client->failover_count += exchange->failover_count == client->failover_count;
    exchange->backoff_milliseconds *= 2;
    if (exchange->backoff_milliseconds > MAX_BACKOFF_MILLISECONDS)
        exchange->backoff_milliseconds = MAX_BACKOFF_MILLISECONDS;
}

static void fill_header(fg_client *client, fg_operation operation, fg_request *request, int64_t now) {
    fg_client_state *state = &client->state;
    request->counter = ++state->last_counter;
    memcpy(request->cookie, state->cookie, FG_COOKIE_SIZE);
    request->highest_version_seen = state->highest_version_seen;
    request->is_padded |= client->exchanges[operation].new_cookie_count >= PADDING_COOKIE_COUNT;
    request->settings = state->accepts_status ? &state->settings : NULL;
    request->fault = client->fault;
    request->has_report = request->fetch.part_count || request->is_poll;
    request->activity = client->activity;
    if (request->is_poll && client->activity != FG_ACTIVITY_UNCHANGED &&
        !fg_client_get_permission(client, now).lease_seconds)
        request->activity = FG_ACTIVITY_OFF;
    request->has_sections = now >= client->sections_resume_time;
    request->is_poll &= request->has_sections;
    request->stop_token = client->confirmed_token;
    request->root = request->fetch.part_count ? client->config.root : NULL;
    request->accepts_expired = request->submission != NULL;
}

static fg_status seal_request(fg_client *client, fg_request *request, const fg_sent_request *sent,
                              fg_transmission *transmission) {
    uint8_t plaintext[FG_MAX_REQUEST_SIZE];
    size_t size;
    fg_status status = fg_encode_request(client->config.model, request, plaintext, &size);
    if (status == FG_TOO_LARGE) {
        request->stop_token.size = 0;
        status = fg_encode_request(client->config.model, request, plaintext, &size);
    }
    if (status == FG_TOO_LARGE) {
        request->accepts_expired = false;
        status = fg_encode_request(client->config.model, request, plaintext, &size);
    }
    if (status != FG_OK)
        return status;
    size_t min_size = request->is_poll ? MIN_POLL_SIZE : MIN_POLL_SIZE_WITHOUT_SECTIONS;
    if (request->is_poll && request->requests_addresses)
        min_size = MIN_ADDRESS_POLL_SIZE + client->announced_list_size;
    if (sent->operation >= FG_OPERATION_ACKNOWLEDGEMENT && size < min_size)
        size = min_size;
    return fg_seal_request(&client->keys, sent->nonce, plaintext, size, transmission->datagram,
                           &transmission->size);
}

bool fg_send_request(fg_client *client, fg_operation operation, fg_request *request, int64_t now,
                     fg_transmission *transmission) {
    fg_exchange *exchange = &client->exchanges[operation];
    if (client->state.last_counter == UINT32_MAX) {
        exchange->progress = (fg_progress){.phase = FG_PHASE_FAILED, .refusal_reason = FG_REFUSAL_REPLAYED};
        client->poll_pass_time = INT64_MIN;
        return false;
    }
    fill_header(client, operation, request, now);
    fg_sent_request *sent = &client->in_flight[client->sent_count++ % FG_MAX_IN_FLIGHT_COUNT];
    *sent = (fg_sent_request){.operation = operation,
                              .counter = request->counter,
                              .send_time = now,
                              .highest_version_seen = request->highest_version_seen,
                              .fetch = request->fetch,
                              .has_sections = request->has_sections,
                              .has_status = request->settings,
                              .may_renew_lease = request->activity != FG_ACTIVITY_UNCHANGED};
    fg_draw_random_bytes(client, sent->nonce, FG_NONCE_SIZE);
    if ((exchange->progress.error = seal_request(client, request, sent, transmission)) != FG_OK) {
        exchange->progress.phase = FG_PHASE_FAILED;
        return false;
    }
    if (client->poll_pass_time == INT64_MIN)
        client->poll_pass_time = now;
    if (operation != FG_OPERATION_POLL && exchange->needs_failover)
        fail_over(client, exchange);
    /* An acknowledgement starts at the replica that last answered, which need not be that of the fetches. */
    if ((operation == FG_OPERATION_ACKNOWLEDGEMENT || operation == FG_OPERATION_ADDRESSES) &&
        !exchange->last_counter)
        client->failover_count = client->poll_failover_count;
    sent->failover_count = operation == FG_OPERATION_POLL ? fg_record_poll(client, now) : client->failover_count;
    size_t replica_count = client->config.replica_count;
    fg_record_sealed_request(client, now);
    transmission->operation = operation;
    transmission->is_for_provisioned_replica = false;
    transmission->is_retry = exchange->needs_failover;
    /* Devices start at different replicas, and each cycle through them uses each host's next address. */
    transmission->replica_index =
        (size_t)((client->config.keys->agent_id + sent->failover_count) % replica_count);
    transmission->address_index = sent->failover_count / replica_count;
    exchange->failover_count = client->failover_count;
    exchange->last_counter = request->counter;
    memcpy(exchange->cookie, request->cookie, FG_COOKIE_SIZE);
    schedule_retry(client, exchange, exchange->backoff_milliseconds + 2 * client->round_trip_milliseconds,
                   true, now);
    return true;
}

const fg_sent_request *fg_match_reply(fg_client *client, const uint8_t nonce[FG_NONCE_SIZE],
                                      const fg_reply *reply, int64_t now) {
    unsigned reply_bit = 1u << (reply->has_part ? reply->part.part_index % FG_MAX_FETCH_PART_COUNT
                                                : FIRST_STATUS_BIT + (int)reply->refusal_reason);
    for (fg_sent_request *sent = client->in_flight; sent < client->in_flight + FG_MAX_IN_FLIGHT_COUNT;
         sent++) {
        if (!sent->counter || memcmp(sent->nonce, nonce, FG_NONCE_SIZE) != 0 || sent->reply_mask & reply_bit)
            continue;
        if (!sent->reply_mask && now - sent->send_time <= MAX_ROUND_TRIP_MILLISECONDS)
            client->round_trip_milliseconds = now - sent->send_time;
        if (reply->is_address_validated)
            client->exchanges[sent->operation].new_cookie_count = 0;
        sent->reply_mask |= reply_bit;
        return sent;
    }
    return NULL;
}

fg_exchange *fg_find_exchange(fg_client *client, const fg_sent_request *sent) {
    fg_exchange *exchange = &client->exchanges[sent->operation];
    bool is_running = exchange->progress.phase == FG_PHASE_RUNNING;
    return is_running && sent->counter > exchange->start_counter ? exchange : NULL;
}

void fg_handle_refusal(fg_client *client, const fg_sent_request *sent, const fg_reply *refusal, int64_t now) {
    fg_refusal_reason reason = refusal->refusal_reason;
    int64_t value = refusal->refusal_value;
    bool are_sections_refused = reason == FG_REFUSAL_MALFORMED && sent->has_sections;
    bool is_request_corrected = are_sections_refused && now >= client->sections_resume_time;
    if (are_sections_refused)
        client->sections_resume_time = now + SECTIONS_RETRY_MILLISECONDS;
    if (reason == FG_REFUSAL_REPLAYED && value > client->state.last_counter) {
        client->state.last_counter = refusal->refusal_value;
        is_request_corrected = true;
    }
    fg_exchange *exchange = fg_find_exchange(client, sent);
    if (!exchange)
        return;
    exchange->progress.has_reply = true;
    if (are_sections_refused || reason == FG_REFUSAL_REPLAYED) {
        if (is_request_corrected || sent->counter == exchange->last_counter)
            schedule_retry(client, exchange, 0, false, now);
        return;
    }
    exchange->progress.refusal_reason = reason;
    switch (reason) {
    case FG_REFUSAL_NO_QUORUM:
    case FG_REFUSAL_CATCHING_UP:
        value = value > exchange->backoff_milliseconds ? value : exchange->backoff_milliseconds;
        schedule_retry(client, exchange, value, true, now);
        break;
    case FG_REFUSAL_OVERLOADED:
        schedule_retry(client, exchange, value, false, now);
        break;
    case FG_REFUSAL_ADDRESS_UNVALIDATED:
        /* With the cookie of the last request, it is the late refusal of an earlier one. */
        if (memcmp(refusal->cookie, exchange->cookie, FG_COOKIE_SIZE) == 0)
            break;
        exchange->new_cookie_count++;
        schedule_retry(client, exchange, 0, false, now);
        break;
    default:
        exchange->progress.phase = FG_PHASE_FAILED;
    }
}
