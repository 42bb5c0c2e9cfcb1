#include "history.h"
#include "operations.h"
#include "system.h"

#include <inttypes.h>
#include <sodium.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

/* Sequence numbers that other gateways or the network may hold after the state was lost. */
enum {
    SKIPPED_SEQUENCE_COUNT = 16
};

static bool is_terminal(fg_outcome_code code) {
    return code >= FG_OUTCOME_APPLIED && code < FG_OUTCOME_PENDING;
}

static bool copy_reply(void *destination, const fg_reply *reply, fg_request *request) {
    if (request->submission || request->query_count) {
        uint32_t sequence =
            request->submission ? request->submission->sequence : request->queries[0].sequence;
        if (reply->outcome_count != 1 || reply->outcomes[0].sequence != sequence)
            return false;
    }
    *(fg_reply *)destination = *reply;
    return true;
}

/* Gets the head, the schedule and the highest sequence. The padding saves the round trip for a cookie. */
static fg_reply fetch_head(udp_connection *connection) {
    fg_request request = {.fetch = {.base_version = connection->store->policy->version, .part_count = 1},
                          .recovers_sequence = true,
                          .is_padded = true};
    fg_reply reply;
    cancel_requests(connection);
    exchange_request(connection, &request, copy_reply, &reply);
    if (!reply.has_part)
        exit_with_error("the reply to a fetch has no part: the device is REVOKED");
    return reply;
}

/* Returns false if `version` is above the head. A gateway refuses every request with such a submission. */
static bool is_version_committed(udp_connection *connection, uint64_t version) {
    return version <= connection->store->session->highest_version_seen ||
           version <= fetch_head(connection).part.header.target_version;
}

/* Allocates a sequence number above all that the cluster knows. */
static uint32_t allocate_sequence(session_record *session, uint32_t highest_sequence) {
    uint64_t sequence = (uint64_t)session->last_sequence + 1;
    if (highest_sequence >= sequence || sequence > UINT32_MAX)
        sequence = (uint64_t)highest_sequence + SKIPPED_SEQUENCE_COUNT + 1;
    if (sequence > UINT32_MAX)
        exit_with_error("sequence=%" PRIu64 " exceeds 32 bits", sequence);
    return session->last_sequence = (uint32_t)sequence;
}

static void create_submission(udp_connection *connection, const float *gradient, uint64_t base_version,
                              fg_submission *submission) {
    const fg_model *model = &connection->device->model;
    fg_reply reply = fetch_head(connection);
    uint64_t head_version = reply.part.header.target_version;
    if (base_version > head_version)
        exit_with_error("base_version=%" PRIu64 " is above the cluster's latest version", base_version);
    uint32_t sequence = allocate_sequence(connection->store->session, reply.highest_sequence);
    if (may_apply_twice(connection->store->history, base_version, reply.schedule.max_version_lag))
        exit_with_error("base_version=%" PRIu64 " precedes the last %d submissions, so this gradient may "
                        "have been applied; fetch, and compute a new one",
                        base_version, MAX_HISTORY_COUNT);
    uint16_t block_indexes[2];
    size_t gradient_count = fg_select_blocks(model, &reply.schedule, head_version, block_indexes);
    float *block_gradient = allocate_zeroed(model->block_size, sizeof(float));
    uint8_t *buffer = allocate_zeroed(gradient_count, model->encoded_gradient_size);
    fg_block_gradient gradients[2];
    for (size_t index = 0; index < gradient_count; index++) {
        uint8_t *encoded = buffer + index * model->encoded_gradient_size;
        fg_project_gradient(model, gradient, block_indexes[index], block_gradient);
        fg_encode_gradient(model, block_gradient, (uint8_t)randombytes_random(), encoded);
        gradients[index] = (fg_block_gradient){block_indexes[index], encoded};
    }
    if (fg_create_submission(model, sequence, base_version, gradients, gradient_count, submission) != FG_OK)
        exit_with_error("gradient_count=%zu gradients of encoded_gradient_size=%zu exceed a datagram",
                        gradient_count, model->encoded_gradient_size);
    free(buffer);
    free(block_gradient);
}

/* Returns the milliseconds until the next request about an outcome that is not terminal. */
static int64_t compute_wait(const fg_schedule *schedule, const fg_outcome *outcome) {
    int64_t round_milliseconds = schedule->round_milliseconds, commit_milliseconds = round_milliseconds / 4;
    if (outcome->code == FG_OUTCOME_UNKNOWN)
        return 0;
    if (outcome->code != FG_OUTCOME_PENDING)
        return schedule->window_rounds * round_milliseconds;
    if (outcome->value < schedule->round_index)
        return commit_milliseconds;
    uint64_t round_count = outcome->value - schedule->round_index;
    return schedule->remaining_milliseconds + commit_milliseconds +
           (int64_t)(round_count < UINT16_MAX ? round_count : UINT16_MAX) * round_milliseconds;
}

/* Sends the saved submission until its outcome is terminal, and saves the outcome. */
static void wait_for_outcome(udp_connection *connection) {
    session_record *session = connection->store->session;
    fg_request request = {.queries = {fg_create_query(&session->submission)}};
    for (bool is_held = false; !is_terminal(session->outcome.code);) {
        request.submission = is_held ? NULL : &session->submission;
        request.query_count = is_held;
        fg_reply reply;
        cancel_requests(connection);
        exchange_request(connection, &request, copy_reply, &reply);
        session->outcome = reply.outcomes[0];
        is_held = session->outcome.code == FG_OUTCOME_PENDING || session->outcome.code == FG_OUTCOME_PAUSED;
        if (!is_terminal(session->outcome.code))
            sleep_milliseconds(connection, compute_wait(&reply.schedule, &session->outcome));
    }
    save_session(connection->store);
}

static void print_outcome(const fg_outcome *outcome, uint64_t base_version) {
    static const char *const names[] = {"APPLIED",  "STALE",     "FILTERED", "SUPERSEDED",
                                        "CONFLICT", "MALFORMED", "REVOKED"};
    printf("{\"sequence\": %" PRIu32 ", \"base_version\": %" PRIu64
           ", \"outcome\": \"%s\", \"version\": %" PRIu64 "}\n",
           outcome->sequence, base_version, names[outcome->code - FG_OUTCOME_APPLIED], outcome->value);
    fflush(stdout);
}

fg_outcome_code submit_gradient(udp_connection *connection, const float *gradient, uint64_t base_version) {
    session_record *session = connection->store->session;
    uint8_t gradient_hash[FG_HASH_SIZE];
    fg_compute_hash(gradient_hash, gradient, connection->device->model.parameter_count * sizeof *gradient);
    const history_entry *entry = find_history_entry(connection->store->history, base_version, gradient_hash);
    if (entry) {
        print_outcome(&entry->outcome, base_version);
        return entry->outcome.code;
    }
    /* Releases up to 0.6.0 saved a submission without checking its base_version. */
    if (session->submission.sequence && session->outcome.code == FG_OUTCOME_UNKNOWN &&
        !is_version_committed(connection, session->base_version))
        session->submission.sequence = 0;
    bool is_saved = session->submission.sequence && session->base_version == base_version &&
                    memcmp(session->gradient_hash, gradient_hash, FG_HASH_SIZE) == 0;
    if (session->submission.sequence && !is_terminal(session->outcome.code)) {
        wait_for_outcome(connection);
        if (!is_saved)
            print_outcome(&session->outcome, session->base_version);
    }
    if (!is_saved && session->submission.sequence && session->outcome.code != FG_OUTCOME_CONFLICT)
        archive_submission(connection->store);
    /* After CONFLICT the gradient can never be applied under its sequence number, so a new one is safe. */
    for (; !is_saved || session->outcome.code == FG_OUTCOME_CONFLICT; is_saved = true) {
        create_submission(connection, gradient, base_version, &session->submission);
        session->base_version = base_version;
        memcpy(session->gradient_hash, gradient_hash, FG_HASH_SIZE);
        session->outcome = (fg_outcome){.code = FG_OUTCOME_UNKNOWN};
        wait_for_outcome(connection);
    }
    wait_for_last_reply(connection);
    print_outcome(&session->outcome, base_version);
    return session->outcome.code;
}
