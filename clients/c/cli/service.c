#include "service.h"

#include "system.h"

#include <inttypes.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static bool is_listed(const fg_address_list *list, const replica_address *replica, bool is_active) {
    fg_address address;
    for (size_t offset = 0; fg_read_address(list->data, list->size, &offset, &address);)
        if (address.is_active == is_active && address.udp_port == replica->udp_port &&
            strcmp(address.host, replica->host) == 0)
            return true;
    return false;
}

/* A provisioned address that the list does not name stays: it may be a proxy's, or translated. */
static void apply_address_list(client_service *service) {
    const fg_address_list *list = &service->store.addresses->list;
    size_t count = 0;
    fg_address address;
    for (size_t offset = 0; fg_read_address(list->data, list->size, &offset, &address);) {
        if (address.is_active && count < MAX_REPLICA_COUNT) {
            strcpy(service->replicas[count].host, address.host);
            service->replicas[count++].udp_port = address.udp_port;
        }
    }
    const replica_address *provisioned = service->device->replicas;
    for (size_t index = 0; index < service->device->replica_count; index++)
        if (!is_listed(list, &provisioned[index], true) && !is_listed(list, &provisioned[index], false))
            service->replicas[count++] = provisioned[index];
    fg_client_set_replica_count(&service->client, service->current_replica_count = count);
    for (size_t index = 0; index < service->device->replica_count; index++)
        if (!is_listed(list, &provisioned[index], true) && is_listed(list, &provisioned[index], false))
            service->replicas[count++] = provisioned[index];
    service->replica_count = count;
}

/* The cluster may have been restored at the addresses that it had retired. */
void record_request(client_service *service) {
    if (++service->unanswered_count >= service->current_replica_count)
        fg_client_set_replica_count(&service->client, service->replica_count);
}

/* The state machine polls only after its first request, but the firmware may hold an earlier daemon's lease. */
static void start_polling(client_service *service) {
    fg_client *client = &service->client;
    if (service->is_persistent && !service->fetch_interval_seconds && !client->state.is_revoked)
        fg_client_start_operation(client, FG_OPERATION_POLL, get_monotonic_milliseconds());
}

void init_service(client_service *service, uint32_t fetch_interval_seconds) {
    const provisioning *device = service->device;
    state_store *store = &service->store;
    open_permission_file(&service->permission, store->directory, device);
    size_t max_part_count = fg_get_max_part_count(&device->model);
    fg_client_config config = {.model = &device->model,
                               .keys = &device->keys,
                               .replica_count = device->replica_count,
                               .coefficients = store->policy->coefficients,
                               .download_data = allocate_zeroed(max_part_count, FG_PART_SIZE),
                               .is_part_received = allocate_zeroed(max_part_count, sizeof(bool)),
                               .max_part_count = max_part_count,
                               .address_list = &store->addresses->list,
                               .fetch_interval_seconds = fetch_interval_seconds,
                               .root = device->has_root ? &device->root : NULL,
                               .private_key = device->private_key,
                               .key_generation = device->key_generation,
                               .provisioned_replica_count = device->replica_count};
    randombytes_buf(config.random_seed, sizeof config.random_seed);
    fg_client_state state = get_saved_state(store);
    state.is_revoked |= has_boot_revocation(&service->permission);
    fg_client_init(&service->client, &config, &state);
    memcpy(service->saved_policy_digest, service->client.policy_digest, FG_HASH_SIZE);
    apply_address_list(service);
    service->fetch_interval_seconds = fetch_interval_seconds;
    start_polling(service);
    /* Until a fetch command gives a report, the cluster keeps that of an earlier daemon. */
    fg_client_set_report(&service->client, 0, FG_ACTIVITY_UNCHANGED);
    /* The marker is obsolete if its deletion was interrupted, or the server's key has changed. */
    service->has_unprinted_rollback =
        has_marker(store, ROLLBACK_MARKER) &&
        (state.policy_version > state.highest_version_seen || state.is_policy_from_old_key);
    set_marker(store, ROLLBACK_MARKER, service->has_unprinted_rollback);
    service->has_printed_policy = state.highest_version_seen > 0 || store->is_memory_only;
    service->has_printed_lease = true;
}

bool save_service_state(client_service *service) {
    state_store *store = &service->store;
    fg_client_state state = service->client.state;
    if (service->has_unprinted_rollback) /* The cluster then reports it to the next daemon too. */
        state.highest_version_seen = store->session->highest_version_seen;
    if (service->has_unsaved_addresses)
        service->has_unsaved_addresses = !save_addresses(store);
    if (state.is_revoked && !store->revocation->is_revoked && !save_revocation(store))
        save_boot_revocation(&service->permission);
    return save_state(store, &state);
}

static fg_permission get_permission(const client_service *service) {
    return fg_client_get_permission(&service->client, get_monotonic_milliseconds());
}

static fg_progress get_command_progress(const client_service *service, const command_connection *connection) {
    if (connection == service->fetch_connection)
        return fg_client_get_progress(&service->client, FG_OPERATION_FETCH);
    fg_progress progress = fg_client_get_progress(&service->client, FG_OPERATION_SUBMISSION);
    return progress.phase == FG_PHASE_IDLE ? fg_client_get_progress(&service->client, FG_OPERATION_PROBE)
                                           : progress;
}

static void queue_status(const client_service *service, command_connection *connection) {
    status_message *status = &connection->status;
    status->is_rolled_back = service->has_unprinted_rollback;
    status->permission = get_permission(service);
    status->progress = get_command_progress(service, connection);
    queue_message(&connection->channel, MESSAGE_STATUS, status, sizeof *status);
}

static void report_stop(const client_service *service, command_connection *connection, bool had_permission) {
    if (!connection)
        return;
    bool is_rollback = service->has_unprinted_rollback;
    if (had_permission || (service->has_printed_lease && !connection->has_stop_line) ||
        (is_rollback && service->has_printed_policy && !connection->has_rollback_line)) {
        connection->status.stop_line_count++;
        connection->has_stop_line = true;
        connection->has_rollback_line = is_rollback;
    }
    connection->status.has_stop = true;
    queue_status(service, connection);
}

/* Discards what the service keeps beside the client's state. The history stays: it prevents a second
 * application of a gradient, and a forged outcome affects only that gradient. */
static void discard_old_key_state(client_service *service) {
    state_store *store = &service->store;
    report_warning("following the server key of key_generation=%" PRIu64,
                   service->client.state.certificate.generation);
    store->session->highest_version_seen = store->history->min_complete_version = 0;
    store->revocation->is_revoked = false;
    delete_boot_revocation(&service->permission);
    start_polling(service);
    /* Such a fetch has received a policy, and could still print it with a lease of the new key. */
    if (service->fetch_connection &&
        fg_client_get_progress(&service->client, FG_OPERATION_FETCH).phase != FG_PHASE_RUNNING)
        fail_command(service, service->fetch_connection, "the server key was replaced; repeat the command");
}

void handle_events(client_service *service, unsigned events) {
    if (events & FG_EVENT_ADDRESSES) {
        apply_address_list(service);
        service->has_unsaved_addresses = true;
    }
    if (events & FG_EVENT_REPLY)
        service->unanswered_count = 0;
    if (events & FG_EVENT_ADDRESSES_CONFIRMED)
        fg_client_set_replica_count(&service->client, service->current_replica_count);
    const uint8_t *digest = service->client.policy_digest;
    if (events & FG_EVENT_POLICY && memcmp(service->saved_policy_digest, digest, FG_HASH_SIZE) != 0) {
        memcpy(service->saved_policy_digest, digest, FG_HASH_SIZE);
        service->store.is_policy_outdated = true;
    }
    if (!(events & FG_EVENT_STOP))
        return;
    bool had_permission = has_permission_file(&service->permission);
    /* If the file was absent from an unusable state directory, the firmware relies on printed lines. */
    if (delete_permission_file(&service->permission) && (had_permission || !service->store.is_memory_only))
        service->has_printed_lease = false;
    service->has_created_permission = false;
    if (events & FG_EVENT_ROLLBACK)
        set_marker(&service->store, ROLLBACK_MARKER, service->has_unprinted_rollback = true);
    report_stop(service, service->fetch_connection, had_permission);
    report_stop(service, service->submit.connection, had_permission);
    if (events & FG_EVENT_SERVER_KEY)
        discard_old_key_state(service);
    if (!service->has_printed_lease)
        fg_client_confirm_stop(&service->client, get_monotonic_milliseconds());
}

void release_command(client_service *service, const command_connection *connection) {
    if (connection == service->fetch_connection) {
        service->fetch_connection = NULL;
        if (!service->is_persistent)
            fg_client_cancel_operation(&service->client, FG_OPERATION_FETCH);
    } else if (connection == service->submit.connection) {
        free(service->submit.gradient);
        service->submit = (submit_job){0};
        fg_client_cancel_operation(&service->client, FG_OPERATION_PROBE);
        fg_client_cancel_operation(&service->client, FG_OPERATION_SUBMISSION);
    }
}

void fail_command(client_service *service, command_connection *connection, const char *format, ...) {
    char text[MAX_DIAGNOSTIC_SIZE];
    va_list arguments;
    va_start(arguments, format);
    vsnprintf(text, sizeof text, format, arguments);
    va_end(arguments);
    queue_message(&connection->channel, MESSAGE_ERROR, text, strlen(text));
    release_command(service, connection);
}

static void start_submit(client_service *service, const start_message *start, size_t gradient_size) {
    submit_job *job = &service->submit;
    job->base_version = start->base_version;
    job->gradient = memcpy(allocate_zeroed(gradient_size, 1), start + 1, gradient_size);
    fg_compute_hash(job->gradient_hash, job->gradient, gradient_size);
}

static void start_command(client_service *service, command_connection *connection,
                          const channel_message *message) {
    const char *directory = service->store.directory;
    const start_message *start = message->body, expected = create_start_message(service->device);
    bool is_fetch = message->type == MESSAGE_START_FETCH;
    size_t gradient_size = is_fetch ? 0 : service->device->model.parameter_count * sizeof(float);
    command_connection **owner = is_fetch ? &service->fetch_connection : &service->submit.connection;
    if (message->size >= sizeof *start && memcmp(&start->owner, &expected.owner, sizeof start->owner) != 0) {
        fail_command(service, connection, "%s" FOREIGN_STATE_ERROR, directory);
    } else if (message->size != sizeof *start + gradient_size ||
               memcmp(start->configuration_digest, expected.configuration_digest, FG_HASH_SIZE) != 0) {
        service->is_outdated = true;
    } else if (*owner && !(is_fetch && *owner == connection)) {
        fail_command(service, connection, "state_directory=%s is in use by another process", directory);
    } else {
        *owner = connection;
        if (service->has_unprinted_rollback)
            report_stop(service, connection, false);
        if (!is_fetch) {
            service->has_unsaved_submit = service->is_persistent && service->store.is_memory_only;
            start_submit(service, start, gradient_size);
            return;
        }
        fg_client_set_report(&service->client, start->fault, (fg_activity)start->activity);
        fg_client_start_operation(&service->client, FG_OPERATION_FETCH, get_monotonic_milliseconds());
    }
}

static void confirm_printed_stop(client_service *service) {
    service->has_printed_lease = false;
    fg_client_confirm_stop(&service->client, get_monotonic_milliseconds());
}

/* The permission file appears only now, or it could apply to the firmware's rolled-back parameters. */
static void complete_fetch(client_service *service, const fg_permission *printed) {
    fg_permission current = get_permission(service);
    service->has_printed_policy = true;
    if (!printed->lease_seconds) {
        delete_permission_file(&service->permission);
        confirm_printed_stop(service);
    }
    if (printed->version < current.min_valid_version)
        return;
    if (printed->lease_seconds && current.lease_seconds) {
        fg_client_confirm_stop(&service->client, get_monotonic_milliseconds());
        create_permission_file(&service->permission);
        service->has_created_permission = service->has_printed_lease = true;
    }
    service->has_unprinted_rollback = false;
    save_service_state(service);
    set_marker(&service->store, ROLLBACK_MARKER, false);
    service->store.head->head = service->client.fetched_head;
    save_head(&service->store);
}

/* Call it before a fetch receives a lease to print. A later stop then needs a line of its own. */
static void expect_printed_lease(client_service *service) {
    service->has_printed_lease = true;
    for (size_t index = 0; index < MAX_CONNECTION_COUNT; index++)
        service->connections[index].has_stop_line = service->connections[index].has_rollback_line = false;
}

void handle_message(client_service *service, command_connection *connection, const channel_message *message) {
    const uint32_t *stop_line_count = &connection->status.stop_line_count;
    bool is_fetch = connection == service->fetch_connection;
    if (message->type == MESSAGE_START_FETCH || message->type == MESSAGE_START_SUBMIT)
        start_command(service, connection, message);
    else if (message->type == MESSAGE_QUERY_STATUS && is_fetch && get_permission(service).lease_seconds)
        expect_printed_lease(service);
    else if (message->type == MESSAGE_POLICY_PRINTED && is_fetch && message->size == sizeof(fg_permission))
        complete_fetch(service, message->body);
    else if (message->type == MESSAGE_STOP_PRINTED && connection->has_stop_line &&
             message->size == sizeof *stop_line_count &&
             !memcmp(message->body, stop_line_count, message->size))
        confirm_printed_stop(service);
    if (service->is_outdated)
        return;
    connection->status.handled_count++;
    queue_status(service, connection);
}

static const char *describe_failure(fg_progress progress) {
    if (progress.error == FG_DIGEST_MISMATCH)
        return "the update from base_version=0 does not match its policy_digest";
    if (progress.error != FG_OK)
        return "the update exceeds max_part_count, or the request exceeds a datagram";
    switch (progress.refusal_reason) {
    case FG_REFUSAL_INCOMPATIBLE:
        return "refused as INCOMPATIBLE: message_version or spec is not the cluster's; "
               "update the firmware or the provisioning file";
    case FG_REFUSAL_REVOKED:
        return "refused as REVOKED: the operator has revoked this device";
    case FG_REFUSAL_REPLAYED:
        return "counter=4294967295 cannot increase; the device needs a new key";
    default:
        return "refused as MALFORMED: the cluster cannot decode this firmware's requests";
    }
}

/* Returns true if `connection` runs a command whose operation is neither running nor failed. */
static bool check_operation(client_service *service, command_connection *connection) {
    if (!connection)
        return false;
    fg_progress progress = get_command_progress(service, connection);
    if (progress.phase == FG_PHASE_FAILED)
        fail_command(service, connection, "%s", describe_failure(progress));
    return progress.phase == FG_PHASE_IDLE || progress.phase == FG_PHASE_COMPLETE;
}

static void queue_policy(client_service *service) {
    fg_client *client = &service->client;
    policy_message policy = {client->state.policy_version, client->slot_time, client->part_count,
                             get_permission(service).lease_seconds > 0, client->state.settings};
    queue_array_message(&service->fetch_connection->channel, MESSAGE_POLICY, &policy, sizeof policy,
                        service->store.policy->coefficients,
                        service->device->model.coefficient_count * sizeof(int32_t));
    fg_client_cancel_operation(client, FG_OPERATION_FETCH);
}

void advance_commands(client_service *service) {
    if (service->has_created_permission && !get_permission(service).lease_seconds) {
        delete_permission_file(&service->permission);
        service->has_created_permission = false;
    }
    if (check_operation(service, service->fetch_connection) &&
        fg_client_get_progress(&service->client, FG_OPERATION_FETCH).phase == FG_PHASE_COMPLETE)
        queue_policy(service);
    if (check_operation(service, service->submit.connection))
        advance_submit_job(service);
}
