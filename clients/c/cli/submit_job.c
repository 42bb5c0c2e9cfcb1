/* The steps of a `submit`. Each follows from the saved state, so a repeat applies a gradient at most once. */
#include "history.h"
#include "service.h"
#include "system.h"

#include <inttypes.h>
#include <stdlib.h>
#include <string.h>

static void queue_outcome(client_service *service, fg_outcome outcome, uint64_t base_version, bool is_own) {
    outcome_message message = {outcome, base_version, is_own};
    queue_message(&service->submit.connection->channel, MESSAGE_OUTCOME, &message, sizeof message);
    if (is_own)
        release_command(service, service->submit.connection);
}

/* Returns true if the client's probe is complete, and otherwise starts it. */
static bool request_probe(fg_client *client) {
    bool is_complete = fg_client_get_progress(client, FG_OPERATION_PROBE).phase == FG_PHASE_COMPLETE;
    if (!is_complete)
        fg_client_start_operation(client, FG_OPERATION_PROBE, get_monotonic_milliseconds());
    return is_complete;
}

/* Returns true if the last fetch replaces the probe, whose round trip could miss the slot. */
static bool skip_probe(client_service *service) {
    return fg_client_get_progress(&service->client, FG_OPERATION_PROBE).phase == FG_PHASE_IDLE &&
           fg_client_skip_probe(&service->client, &service->store.head->head, service->submit.base_version,
                                get_monotonic_milliseconds());
}

/* Starts the next operation of the saved, undecided submission. Returns false if it discards that instead:
 * releases up to 0.6.0 saved a base_version above the head, which makes a gateway refuse every request. */
static bool resume_submission(fg_client *client, uint64_t base_version) {
    if (client->state.outcome.code == FG_OUTCOME_UNKNOWN &&
        base_version > client->state.highest_version_seen) {
        if (!request_probe(client))
            return true;
        if (base_version > client->probe.head_version) {
            fg_client_discard_submission(client);
            return false;
        }
    }
    fg_client_cancel_operation(client, FG_OPERATION_PROBE); /* It will be outdated after the outcome. */
    fg_client_start_operation(client, FG_OPERATION_SUBMISSION, get_monotonic_milliseconds());
    return true;
}

static void create_submission(client_service *service) {
    const submit_job *job = &service->submit;
    fg_client *client = &service->client;
    if (may_apply_twice(service->store.history, job->base_version, client->probe.max_version_lag)) {
        fail_command(service, job->connection,
                     "base_version=%" PRIu64 " precedes the last %d submissions, so this gradient may have "
                     "been applied; fetch, and compute a new one",
                     job->base_version, MAX_HISTORY_COUNT);
        return;
    }
    const fg_model *model = &service->device->model;
    float *workspace = allocate_zeroed(model->block_size, sizeof(float));
    fg_status status = fg_client_submit_gradient(client, job->gradient, job->base_version, workspace,
                                                 get_monotonic_milliseconds());
    free(workspace);
    if (status == FG_INVALID_ARGUMENT) {
        fail_command(service, job->connection,
                     "base_version=%" PRIu64 " is above the cluster's latest version", job->base_version);
    } else if (status != FG_OK) {
        fail_command(service, job->connection,
                     "no sequence number follows highest_sequence=%" PRIu32
                     ", or encoded_gradient_size=%zu exceeds a datagram",
                     client->probe.highest_sequence, model->encoded_gradient_size);
    } else {
        service->store.session->base_version = job->base_version;
        memcpy(service->store.session->gradient_hash, job->gradient_hash, FG_HASH_SIZE);
    }
}

void advance_submit_job(client_service *service) {
    const submit_job *job = &service->submit;
    fg_client *client = &service->client;
    const fg_client_state *state = &client->state;
    state_store *store = &service->store;
    const history_entry *entry = find_history_entry(store->history, job->base_version, job->gradient_hash);
    if (entry) {
        queue_outcome(service, entry->outcome, job->base_version, true);
        return;
    }
    if (!save_service_state(service) && !retry_session_save(store)) {
        fail_command(service, job->connection, UNSAVED_SUBMISSION_ERROR, store->directory);
        return;
    }
    uint64_t saved_base_version = store->session->base_version;
    if (state->submission.sequence && !fg_is_terminal(state->outcome.code) &&
        resume_submission(client, saved_base_version))
        return;
    bool is_own = saved_base_version == job->base_version &&
                  memcmp(store->session->gradient_hash, job->gradient_hash, FG_HASH_SIZE) == 0;
    if (!is_own && fg_client_get_progress(client, FG_OPERATION_SUBMISSION).phase == FG_PHASE_COMPLETE)
        queue_outcome(service, state->outcome, saved_base_version, false);
    fg_client_cancel_operation(client, FG_OPERATION_SUBMISSION);
    /* After CONFLICT the gradient can never be applied under its sequence number, so a new one is safe. */
    bool has_final_outcome = state->submission.sequence && state->outcome.code != FG_OUTCOME_CONFLICT;
    if (has_final_outcome && is_own)
        queue_outcome(service, state->outcome, saved_base_version, true);
    else if (!skip_probe(service) && !request_probe(client))
        return;
    else if (has_final_outcome && !archive_submission(store))
        fail_command(service, job->connection, UNSAVED_SUBMISSION_ERROR, store->directory);
    else
        create_submission(service);
}
