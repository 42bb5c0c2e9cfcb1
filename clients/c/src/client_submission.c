/* One submission at a time: its sequence number, its blocks, and when to ask for its outcome. */
#include "client_internal.h"

/* Sequence numbers that other gateways or the network may hold after the state was lost. */
enum {
    SKIPPED_SEQUENCE_COUNT = 16
};

/* Returns a number above all that the cluster knows. It may exceed 32 bits. */
static uint64_t choose_sequence(const fg_client *client) {
    uint64_t sequence = (uint64_t)client->state.last_sequence + 1;
    uint64_t highest_sequence = client->probe.highest_sequence;
    if (highest_sequence >= sequence || sequence > UINT32_MAX)
        return highest_sequence + SKIPPED_SEQUENCE_COUNT + 1;
    return sequence;
}

void fg_recover_sequence(fg_client *client, uint32_t highest_sequence) {
    uint64_t last_sequence = (uint64_t)highest_sequence + SKIPPED_SEQUENCE_COUNT;
    if (highest_sequence && !client->state.last_sequence)
        client->state.last_sequence = last_sequence < UINT32_MAX ? (uint32_t)last_sequence : UINT32_MAX;
}

bool fg_client_skip_probe(fg_client *client, const fg_fetched_head *head, uint64_t base_version,
                          int64_t now) {
    const fg_client_state *state = &client->state;
    bool has_free_sequence = state->last_sequence < UINT32_MAX && state->outcome.code != FG_OUTCOME_CONFLICT;
    bool is_latest =
        base_version == head->probe.head_version && base_version == client->highest_version_received;
    if (!has_free_sequence || !is_latest || now < head->reply_time || now > head->expiry_time ||
        !head->probe.rotation_versions)
        return false;
    client->probe = head->probe;
    client->exchanges[FG_OPERATION_PROBE].progress = (fg_progress){.phase = FG_PHASE_COMPLETE};
    return true;
}

fg_status fg_client_submit_gradient(fg_client *client, const float *gradient, uint64_t base_version,
                                    float *workspace, int64_t now) {
    const fg_model *model = client->config.model;
    const fg_probe *probe = &client->probe;
    if (client->exchanges[FG_OPERATION_PROBE].progress.phase != FG_PHASE_COMPLETE ||
        base_version > probe->head_version)
        return FG_INVALID_ARGUMENT;
    fg_schedule schedule = {.max_version_lag = probe->max_version_lag,
                            .rotation_versions = probe->rotation_versions};
    uint16_t block_indexes[2];
    size_t gradient_count = fg_select_blocks(model, &schedule, probe->head_version, block_indexes);
    uint64_t sequence = choose_sequence(client);
    uint8_t buffer[FG_MAX_PAYLOAD_SIZE], dither;
    if (sequence > UINT32_MAX || gradient_count * model->encoded_gradient_size > sizeof buffer)
        return FG_TOO_LARGE;
    fg_block_gradient gradients[2];
    for (size_t index = 0; index < gradient_count; index++) {
        uint8_t *encoded = buffer + index * model->encoded_gradient_size;
        fg_draw_random_bytes(client, &dither, sizeof dither);
        fg_project_gradient(model, gradient, block_indexes[index], workspace);
        fg_encode_gradient(model, workspace, dither, encoded);
        gradients[index] = (fg_block_gradient){block_indexes[index], encoded};
    }
    fg_submission submission = {0};
    fg_status status =
        fg_create_submission(model, (uint32_t)sequence, base_version, gradients, gradient_count, &submission);
    if (status != FG_OK)
        return status;
    client->state.submission = submission;
    client->state.last_sequence = submission.sequence;
    client->state.outcome = (fg_outcome){.code = FG_OUTCOME_UNKNOWN};
    fg_client_cancel_operation(client, FG_OPERATION_PROBE);
    fg_client_start_operation(client, FG_OPERATION_SUBMISSION, now);
    return FG_OK;
}

void fg_client_discard_submission(fg_client *client) {
    client->state.submission.sequence = 0;
    fg_client_cancel_operation(client, FG_OPERATION_SUBMISSION);
}

/* Returns the milliseconds until the next request about an outcome that is not terminal. */
static int64_t compute_query_delay(const fg_schedule *schedule, const fg_outcome *outcome) {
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

void fg_handle_outcome(fg_client *client, fg_exchange *exchange, const fg_reply *reply, int64_t now) {
    const fg_outcome *outcome = reply->outcomes;
    if (reply->outcome_count != 1 || outcome->sequence != client->state.submission.sequence)
        return;
    client->state.outcome = *outcome;
    client->is_submission_held = outcome->code == FG_OUTCOME_PENDING || outcome->code == FG_OUTCOME_PAUSED;
    if (fg_is_terminal(outcome->code))
        exchange->progress.phase = FG_PHASE_COMPLETE;
    else
        fg_continue_exchange(exchange, now + compute_query_delay(&reply->schedule, outcome));
}
