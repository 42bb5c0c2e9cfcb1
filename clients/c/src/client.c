/* The events of the state machine, and its permission. Each reply changes the lease before anything else. */
#include "client_internal.h"

void fg_client_init(fg_client *client, const fg_client_config *config, const fg_client_state *state) {
    memset(client, 0, sizeof *client);
    client->config = *config;
    client->state = *state;
    fg_init_keys(client);
    client->sections_resume_time = client->poll_pass_time = INT64_MIN;
    client->next_fetch_time = config->fetch_interval_seconds ? INT64_MIN : INT64_MAX;
    fg_init_lease(&client->lease, state->is_revoked);
    /* No reply reports a rollback up to highest_version_seen again, so every lower version may be invalid. */
    client->lease.min_valid_version = client->highest_version_received = state->highest_version_seen;
    client->installed_version = state->is_policy_from_old_key ? 0 : state->policy_version;
    client->has_installed_version = client->is_policy_verified = client->installed_version > 0;
    fg_compute_policy_digest(config->model, config->coefficients, client->policy_digest);
    fg_reset_download(client);
}

void fg_client_set_replica_count(fg_client *client, size_t replica_count) {
    client->config.replica_count = replica_count;
}

void fg_client_set_report(fg_client *client, uint8_t fault, fg_activity activity) {
    client->fault = fault;
    client->activity = activity;
}

fg_permission fg_client_get_permission(const fg_client *client, int64_t now) {
    fg_permission permission = {0, client->installed_version, client->lease.min_valid_version};
    if (client->has_installed_version && permission.version >= permission.min_valid_version)
        permission.lease_seconds = fg_get_lease_seconds(&client->lease, now);
    return permission;
}

/* Returns true if the flagged `reply` invalidates a further version. */
static bool record_rollback(fg_lease *lease, const fg_sent_request *sent, const fg_reply *reply) {
    uint64_t version = sent->highest_version_seen + 1;
    if (reply->has_part && reply->part.header.target_version > version)
        version = reply->part.header.target_version;
    if (version <= lease->min_valid_version)
        return false;
    lease->min_valid_version = version;
    return true;
}

/* Returns FG_EVENT_STOP and FG_EVENT_ROLLBACK. */
static unsigned update_permission(fg_client *client, const fg_sent_request *sent, const fg_reply *reply,
                                  int64_t now) {
    fg_lease *lease = &client->lease;
    bool is_new_rollback = reply->is_rolled_back && record_rollback(lease, sent, reply);
    /* After a reply that names the head, min_valid_version covers every rolled-back version. */
    fg_reply lease_reply = *reply;
    bool names_head = fg_names_head(sent, reply);
    lease_reply.is_rolled_back &= !names_head;
    fg_lease previous_lease = *lease;
    bool is_stop = fg_update_lease(lease, sent->fetch.part_count, &lease_reply, sent->send_time, now);
    if (!is_stop && !sent->may_renew_lease)
        *lease = previous_lease;

    bool is_of_running_fetch = sent->operation == FG_OPERATION_FETCH && fg_find_exchange(client, sent);
    if (is_of_running_fetch && names_head && (is_stop || sent->send_time > lease->stop_time))
        client->has_head_reply = true;
    if (lease_reply.is_rolled_back)
        client->has_head_reply = false;
    if ((is_new_rollback || lease_reply.is_rolled_back) && client->config.fetch_interval_seconds &&
        !lease->is_revoked && client->exchanges[FG_OPERATION_FETCH].progress.phase != FG_PHASE_RUNNING)
        client->next_fetch_time = now;
    return is_new_rollback ? FG_EVENT_STOP | FG_EVENT_ROLLBACK : is_stop ? FG_EVENT_STOP : 0;
}

void fg_client_confirm_stop(fg_client *client, int64_t now) {
    client->has_unconfirmed_stop = client->has_unconfirmed_key = false;
    client->state.highest_version_seen = client->highest_version_received;
    fg_stop_token *token = &client->received_token;
    if (!token->size)
        return;
    if (memcmp(token, &client->confirmed_token, sizeof *token) != 0 ||
        client->exchanges[FG_OPERATION_ACKNOWLEDGEMENT].progress.phase != FG_PHASE_RUNNING)
        fg_client_start_operation(client, FG_OPERATION_ACKNOWLEDGEMENT, now);
    client->confirmed_token = *token;
    token->size = 0;
}

/* A submission is assumed to take as long to arrive as the request that was sent at `send_time`. */
static int64_t find_slot_time(const fg_schedule *schedule, int64_t send_time, int64_t now) {
    int64_t slot_time = INT64_MIN;
    for (size_t index = 0; index < schedule->slot_count && slot_time <= now; index++) {
        int64_t round_count = (int64_t)(fg_get_slot_round(schedule, index) - schedule->round_index);
        slot_time = send_time + schedule->remaining_milliseconds + round_count * schedule->round_milliseconds;
    }
    return slot_time;
}

static fg_probe read_probe(const fg_reply *reply) {
    return (fg_probe){reply->part.header.target_version, reply->highest_sequence,
                      reply->schedule.max_version_lag, reply->schedule.rotation_versions};
}

/* The head advances by at most one version in a round, and fg_select_blocks covers one rotation from it. */
static void record_fetched_head(fg_client *client, int64_t send_time, const fg_reply *reply, int64_t now) {
    const fg_schedule *schedule = &reply->schedule;
    client->fetched_head = (fg_fetched_head){read_probe(reply), now, INT64_MIN};
    for (size_t index = 0; index < schedule->slot_count; index++) {
        int64_t round_count = (int64_t)(fg_get_slot_round(schedule, index) - schedule->round_index);
        if (round_count < schedule->rotation_versions)
            client->fetched_head.expiry_time =
                send_time + schedule->remaining_milliseconds + round_count * schedule->round_milliseconds;
    }
}

/* Advances the operation that sent the request. Returns FG_EVENT_POLICY or 0. */
static unsigned handle_served_reply(fg_client *client, const fg_sent_request *sent, const fg_reply *reply,
                                    int64_t now) {
    fg_exchange *exchange = fg_find_exchange(client, sent);
    if (!reply->is_poll)
        client->slot_time = find_slot_time(&reply->schedule, sent->send_time, now);
    if (exchange)
        exchange->progress = (fg_progress){.phase = FG_PHASE_RUNNING, .has_reply = true};
    if (sent->operation == FG_OPERATION_FETCH)
        fg_recover_sequence(client, reply->highest_sequence);
    if (sent->operation == FG_OPERATION_FETCH && fg_names_head(sent, reply) &&
        reply->part.header.target_version >= client->highest_version_received)
        record_fetched_head(client, sent->send_time, reply, now);
    if (sent->operation == FG_OPERATION_FETCH && reply->has_part)
        return fg_handle_part(client, sent, reply, now) ? FG_EVENT_POLICY : 0;
    if (!exchange)
        return 0;
    if (sent->fetch.part_count && !reply->has_part) {
        exchange->progress.phase = FG_PHASE_FAILED;
        exchange->progress.refusal_reason = FG_REFUSAL_REVOKED;
    } else if (sent->operation == FG_OPERATION_SUBMISSION) {
        fg_handle_outcome(client, exchange, reply, now);
    } else {
        exchange->progress.phase = FG_PHASE_COMPLETE;
        if (sent->operation == FG_OPERATION_PROBE)
            client->probe = read_probe(reply);
    }
    return 0;
}

/* Call it after a served reply, which may have replaced the saved coefficients. Returns FG_EVENT_POLICY or 0. */
static unsigned announce_saved_version(fg_client *client) {
    if (client->has_served_reply)
        return 0;
    client->has_served_reply = true;
    client->has_installed_version &=
        client->is_policy_verified && client->installed_version == client->state.policy_version;
    return client->has_installed_version ? FG_EVENT_POLICY : 0;
}

/* Returns FG_EVENT_ADDRESSES, FG_EVENT_ADDRESSES_CONFIRMED or 0. */
static unsigned update_addresses(fg_client *client, const fg_sent_request *sent, const fg_reply *reply,
                                 int64_t now) {
    fg_address_list *list = client->config.address_list;
    if (list && reply->address_list_size) {
        memcpy(list->data, reply->address_list, list->size = reply->address_list_size);
        return FG_EVENT_ADDRESSES;
    }
    if (!list || !reply->announced_list_size || reply->announced_list_size > FG_MAX_ADDRESS_LIST_SIZE ||
        sent->operation == FG_OPERATION_ADDRESSES ||
        client->exchanges[FG_OPERATION_ADDRESSES].progress.phase == FG_PHASE_RUNNING)
        return 0;
    uint8_t hash[FG_HASH_SIZE];
    fg_compute_hash(hash, list->data, list->size);
    if (memcmp(hash, reply->address_digest, FG_ADDRESS_DIGEST_SIZE) == 0)
        return FG_EVENT_ADDRESSES_CONFIRMED;
    client->announced_list_size = reply->announced_list_size;
    fg_client_start_operation(client, FG_OPERATION_ADDRESSES, now);
    return 0;
}

unsigned fg_client_handle_datagram(fg_client *client, const uint8_t *datagram, size_t size, int64_t now) {
    uint8_t nonce[FG_NONCE_SIZE], plaintext[FG_MAX_REPLY_SIZE];
    fg_reply reply;
    const fg_sent_request *sent;
    fg_certificate certificate;
    if (fg_decode_certificate_reply(datagram, size, &certificate) == FG_OK)
        return fg_handle_certificate(client, &certificate, now);
    if (fg_open_reply(&client->keys, datagram, size, nonce, plaintext, &size) != FG_OK ||
        fg_decode_reply(plaintext, size, &reply) != FG_OK ||
        !(sent = fg_match_reply(client, nonce, &reply, now)))
        return 0;
    client->silence_time = INT64_MAX;
    unsigned events = FG_EVENT_REPLY | update_permission(client, sent, &reply, now);
    client->state.is_revoked = client->lease.is_revoked;
    memcpy(client->state.cookie, reply.cookie, FG_COOKIE_SIZE);
    if (reply.has_part && reply.part.header.target_version > client->highest_version_received)
        client->highest_version_received = reply.part.header.target_version;
    if (reply.stop_token.size)
        client->received_token = reply.stop_token;
    if (events & FG_EVENT_STOP)
        client->has_unconfirmed_stop = true;
    if (!client->has_unconfirmed_stop)
        fg_client_confirm_stop(client, now);
    fg_postpone_poll(client, sent, &reply, now);
    events |= update_addresses(client, sent, &reply, now);
    if (reply.refusal_reason == FG_SERVED) {
        events |= handle_served_reply(client, sent, &reply, now);
        return events | announce_saved_version(client);
    }
    fg_handle_refusal(client, sent, &reply, now);
    return events;
}

/* Only a request that is sent strictly after a stop renews the lease. */
static int64_t get_send_time(const fg_client *client, fg_operation operation) {
    const fg_exchange *exchange = &client->exchanges[operation];
    bool is_running = exchange->progress.phase == FG_PHASE_RUNNING;
    if (operation == FG_OPERATION_CERTIFICATE)
        return fg_get_certificate_time(client);
    if (client->has_unconfirmed_key) /* Any request under a new key acknowledges the old lease's end. */
        return INT64_MAX;
    if (operation == FG_OPERATION_POLL)
        return is_running && !exchange->last_counter ? exchange->send_time : fg_get_poll_time(client);
    if (operation != FG_OPERATION_FETCH)
        return is_running ? exchange->send_time : INT64_MAX;
    int64_t send_time = is_running ? exchange->send_time : client->next_fetch_time;
    return send_time > client->lease.stop_time ? send_time : client->lease.stop_time + 1;
}

int64_t fg_client_get_timer(const fg_client *client) {
    int64_t min_time = INT64_MAX;
    for (fg_operation operation = 0; operation < FG_OPERATION_COUNT; operation++)
        if (get_send_time(client, operation) < min_time)
            min_time = get_send_time(client, operation);
    return min_time;
}

static fg_request create_request(fg_client *client, fg_operation operation) {
    const fg_client_state *state = &client->state;
    switch (operation) {
    case FG_OPERATION_FETCH: /* A recovery costs the gateway a lookup, so only a new state asks for one. */
        return (fg_request){.fetch = client->requested_parts = fg_plan_fetch(&client->download),
                            .recovers_sequence = !state->last_sequence && !state->policy_version};
    case FG_OPERATION_PROBE: /* The padding saves the round trip for a cookie. */
        return (fg_request){.fetch = {.base_version = state->policy_version, .part_count = 1},
                            .recovers_sequence = true,
                            .is_padded = true};
    case FG_OPERATION_SUBMISSION:
        if (client->is_submission_held)
            return (fg_request){.query_count = 1, .queries = {fg_create_query(&state->submission)}};
        return (fg_request){.submission = &state->submission};
    default:
        return (fg_request){.is_poll = true, .requests_addresses = operation == FG_OPERATION_ADDRESSES};
    }
}

bool fg_client_handle_timer(fg_client *client, int64_t now, fg_transmission *transmission) {
    for (fg_operation operation = 0; operation < FG_OPERATION_COUNT; operation++) {
        if (get_send_time(client, operation) > now)
            continue;
        if (client->exchanges[operation].progress.phase != FG_PHASE_RUNNING)
            fg_client_start_operation(client, operation, now);
        if (operation == FG_OPERATION_CERTIFICATE) {
            fg_send_certificate_request(client, now, transmission);
            return true;
        }
        fg_request request = create_request(client, operation);
        if (fg_send_request(client, operation, &request, now, transmission))
            return true;
    }
    return false;
}
