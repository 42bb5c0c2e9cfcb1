#include "operations.h"
#include "system.h"

#include <inttypes.h>
#include <stdlib.h>
#include <string.h>

enum {
    /* If a concurrent submit receives a stop during each of these downloads, the fetch grants no lease. */
    MAX_RENEWAL_ATTEMPT_COUNT = 4
};

typedef struct {
    udp_connection *connection;
    state_store *store;
    fg_download download;
    uint64_t highest_version_seen;
} fetch_context;

/* The settings are saved before the version that they belong to. */
static void record_settings(state_store *store, const fg_reply *reply) {
    job_record *job = store->job;
    bool is_new = reply->has_settings &&
                  memcmp(reply->settings.digest, job->settings.digest, FG_SETTINGS_DIGEST_SIZE) != 0;
    if (!is_new && reply->accepts_status == job->accepts_status)
        return;
    job->accepts_status = reply->accepts_status;
    job->settings = reply->settings;
    save_job(store);
}

/* Ends the exchange when the download is complete or restarted, or no more replies are expected. */
static bool handle_part(void *argument, const fg_reply *reply, fg_request *request) {
    fetch_context *context = argument;
    if (!reply->has_part)
        exit_with_error("the reply to a fetch has no part: the device is REVOKED");
    const fg_update_header *header = &reply->part.header;
    if (header->target_version < context->highest_version_seen)
        return false;
    record_settings(context->store, reply);
    if (reply->needs_settings)
        return !request->settings; /* Fetch again, unless the latest request has a status section. */
    fg_status status = fg_add_part(&context->download, &reply->part);
    if (status == FG_TOO_LARGE)
        exit_with_error("part_count=%" PRIu16 " exceeds max_part_count=%zu", header->part_count,
                        context->download.max_part_count);
    if (status != FG_OK)
        return false;
    context->highest_version_seen = header->target_version;
    if (!context->connection->rollback_reply_count)
        context->store->session->highest_version_seen = header->target_version;

    fg_fetch *requested = &request->fetch, missing = fg_plan_fetch(&context->download);
    int end_part = requested->first_part + requested->part_count;
    if (!reply->is_address_validated || missing.part_count == 0 || missing.first_part >= end_part ||
        missing.first_part < requested->first_part)
        return true;
    if (missing.first_part + missing.part_count > end_part)
        missing.part_count = (uint8_t)(end_part - missing.first_part);
    *requested = missing;
    return false;
}

static void download_update(udp_connection *connection, fetch_context *context) {
    cancel_requests(connection);
    fg_request request = {0};
    while ((request.fetch = fg_plan_fetch(&context->download)).part_count)
        exchange_request(connection, &request, handle_part, context);
}

/* Updates the saved policy to the version that is the latest at the start. Returns the part count. */
static size_t update_policy(udp_connection *connection) {
    const fg_model *model = &connection->device->model;
    policy_record *policy = connection->store->policy;
    fetch_context context = {.connection = connection, .store = connection->store};
    const fg_update_header *header = &context.download.header;
    size_t max_part_count = fg_get_max_part_count(model);
    uint8_t *data = allocate_zeroed(max_part_count, FG_PART_SIZE);
    bool *is_part_received = allocate_zeroed(max_part_count, sizeof(bool));
    context.highest_version_seen = connection->store->session->highest_version_seen;
    if (context.highest_version_seen < policy->version)
        context.highest_version_seen = policy->version;

    for (uint64_t base_version = policy->version;; base_version = 0) {
        fg_init_download(&context.download, base_version, data, is_part_received, max_part_count);
        download_update(connection, &context);
        if (header->base_version == 0)
            memset(policy->coefficients, 0, model->coefficient_count * sizeof(int32_t));
        if (fg_apply_update(model, data, context.download.data_size, header->policy_digest,
                            policy->coefficients) == FG_OK)
            break;
        if (header->base_version == 0)
            exit_with_error("the update from base_version=0 to target_version=%" PRIu64
                            " does not match its policy_digest",
                            header->target_version);
    }
    policy->version = connection->downloaded_version = header->target_version;
    if (header->base_version == 0 || header->base_version != header->target_version)
        save_policy(connection->store);
    if (connection->rollback_reply_count)
        set_marker(connection->store, ROLLBACK_MARKER, true);
    free(data);
    free(is_part_received);
    return header->part_count;
}

fetch_result fetch_policy(udp_connection *connection) {
    const state_store *store = connection->store;
    fetch_result result = {0};
    /* The marker is obsolete if complete_fetch was killed, release 0.6.0 has fetched, or the key changed. */
    if (store->policy->version <= store->session->highest_version_seen)
        set_marker(store, ROLLBACK_MARKER, false);
    else if (has_marker(store, ROLLBACK_MARKER))
        restore_rollback_reply(connection);
    for (unsigned attempt_count = 0; attempt_count < MAX_RENEWAL_ATTEMPT_COUNT;) {
        size_t rollback_reply_count = connection->rollback_reply_count;
        bool is_marked = set_marker(store, RENEWAL_MARKER, true);
        size_t part_count = update_policy(connection);
        if (part_count > result.part_count)
            result.part_count = part_count;
        if (fg_get_lease_seconds(&connection->lease, get_monotonic_milliseconds())) {
            /* SIGTERM ends only the wait, except after a rollback: the caller may discard the result, and the
             * permission marker would then apply to its rolled-back parameters. */
            set_termination_deferred(!connection->rollback_reply_count);
            wait_for_last_reply(connection);
            set_termination_deferred(is_termination_pending());
        }
        /* After a reply with ROLLED_BACK, the download is only a base: its target may be rolled back. */
        if (connection->rollback_reply_count == rollback_reply_count) {
            bool has_lease = fg_get_lease_seconds(&connection->lease, get_monotonic_milliseconds());
            result.may_act = has_lease && (!is_marked || has_marker(store, RENEWAL_MARKER));
            if (result.may_act || !has_lease)
                break;
            attempt_count++;
        }
        set_termination_deferred(false);
        sleep_milliseconds(connection, 1); /* Only a request that is sent after the stop renews the lease. */
    }
    result.is_rolled_back = connection->rollback_reply_count;
    return result;
}

void complete_fetch(state_store *store) {
    store->session->highest_version_seen = store->policy->version;
    save_session(store);
    set_marker(store, ROLLBACK_MARKER, false);
}
