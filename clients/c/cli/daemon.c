#include "daemon.h"

#include "service.h"
#include "system.h"
#include "transport.h"
#include "watchdog.h"

#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

enum {
    /* Exceeds the capacity of a default socket buffer, and bounds apply_queued_replies during a flood. */
    MAX_QUEUED_DATAGRAM_COUNT = 4096,
    /* For how long after its last command an on-demand daemon repeats an acknowledgement. */
    MAX_IDLE_MILLISECONDS = 20000,
    /* It waits longer for an address list: by the round trip of one request, and the timeout of another. */
    ADDRESS_ROUND_TRIP_COUNT = 4,
    /* For how long it waits for a certificate. A provisioned address may have been retired. */
    CERTIFICATE_WAIT_MILLISECONDS = 2000,
    LOCK_RETRY_MILLISECONDS = 200,
    /* For how long a service that could not load its state runs before a submit makes it try again. */
    MIN_MEMORY_ONLY_MILLISECONDS = 300000,
};

static client_service service;
static udp_transport transport;
static int listener = -1, abstract_listener = -1;
static char *runtime_socket_directory; /* NULL unless the listener is there. */

static void forward_diagnostic(bool is_error, const char *text) {
    for (size_t index = 0; index < MAX_CONNECTION_COUNT; index++) {
        message_channel *channel = &service.connections[index].channel;
        /* Warnings must not accumulate for a command that does not read. */
        if (channel->descriptor >= 0 && (is_error || channel->output.size <= 2 * service.store.policy_size)) {
            queue_message(channel, is_error ? MESSAGE_ERROR : MESSAGE_WARNING, text, strlen(text));
            flush_channel(channel);
        }
    }
}

static void apply_queued_replies(void) {
    udp_datagram datagram;
    for (size_t count = 0; count < MAX_QUEUED_DATAGRAM_COUNT && receive_datagram(&transport, &datagram);
         count++) {
        unsigned events = fg_client_handle_datagram(&service.client, datagram.data, datagram.size,
                                                    get_monotonic_milliseconds());
        if (events & FG_EVENT_REPLY)
            transport.reply_family = datagram.family;
        handle_events(&service, events);
    }
}

static const replica_address *get_replicas(const fg_transmission *transmission) {
    return transmission->is_for_provisioned_replica ? service.device->replicas : service.replicas;
}

/* Only a submission must be durable before it is sent. A failing disk must not delay a stop. */
static void send_due_requests(void) {
    fg_transmission transmission;
    for (int64_t now = get_monotonic_milliseconds();
         fg_client_handle_timer(&service.client, now, &transmission);) {
        if (transmission.operation != FG_OPERATION_CERTIFICATE)
            record_request(&service);
        if (save_service_state(&service) || transmission.operation != FG_OPERATION_SUBMISSION) {
            disarm_watchdog(); /* It resolves the host. */
            send_transmission(&transport, get_replicas(&transmission), &transmission);
            arm_watchdog();
        } else {
            fail_command(&service, service.submit.connection, UNSAVED_SUBMISSION_ERROR,
                         service.store.directory);
        }
    }
}

/* Returns NULL if all are in use. */
static command_connection *find_unused_connection(void) {
    for (size_t index = 0; index < MAX_CONNECTION_COUNT; index++)
        if (service.connections[index].channel.descriptor < 0)
            return &service.connections[index];
    return NULL;
}

static void add_connection(int descriptor) {
    command_connection *connection = find_unused_connection();
    memset(connection, 0, sizeof *connection);
    open_channel(&connection->channel, descriptor);
}

/* Returns true if the command has not disconnected. */
static bool read_messages(command_connection *connection) {
    message_channel *channel = &connection->channel;
    if (channel->descriptor < 0)
        return false;
    for (channel_message message; receive_message(channel, &message); free(message.body)) {
        apply_queued_replies();
        handle_message(&service, connection, &message);
    }
    if (channel->has_input_ended)
        release_command(&service, connection);
    return !channel->has_input_ended;
}

/* The last command of an on-demand daemon stays connected, so that it can wait for the daemon's exit. */
static void flush_connections(bool should_close_ended) {
    for (size_t index = 0; index < MAX_CONNECTION_COUNT; index++) {
        message_channel *channel = &service.connections[index].channel;
        flush_channel(channel);
        if (channel->has_input_ended && should_close_ended)
            close_channel(channel);
    }
}

static void wait_for_event(int64_t deadline) {
    struct pollfd descriptors[3 + ADDRESS_FAMILY_COUNT + MAX_CONNECTION_COUNT] = {
        {.fd = get_signal_descriptor(), .events = POLLIN},
        {.fd = find_unused_connection() ? listener : -1, .events = POLLIN},
        {.fd = find_unused_connection() ? abstract_listener : -1, .events = POLLIN}};
    size_t count = 3;
    for (size_t index = 0; index < ADDRESS_FAMILY_COUNT; index++)
        descriptors[count++] = (struct pollfd){.fd = transport.sockets[index], .events = POLLIN};
    for (size_t index = 0; index < MAX_CONNECTION_COUNT; index++)
        descriptors[count++] = get_channel_events(&service.connections[index].channel);
    int64_t timer = fg_client_get_timer(&service.client);
    disarm_watchdog();
    poll(descriptors, count, compute_poll_timeout(timer < deadline ? timer : deadline));
    arm_watchdog();
}

/* Returns true if a command is connected. */
static bool run_iteration(void) {
    apply_queued_replies();
    bool has_command = false;
    /* Accepted commands are read first, so that a killed one is released before its successor starts. */
    for (int pass_index = 0; pass_index < 2; pass_index++)
        for (size_t index = 0; index < MAX_CONNECTION_COUNT; index++)
            if ((service.connections[index].status.handled_count == 0) == pass_index)
                has_command |= read_messages(&service.connections[index]);
    advance_commands(&service);
    send_due_requests();
    advance_commands(&service);
    save_service_state(&service);
    flush_connections(has_command || service.is_persistent || !find_unused_connection());
    int descriptor = listener >= 0 && find_unused_connection() ? accept(listener, NULL, NULL) : -1;
    if (descriptor < 0 && abstract_listener >= 0 && find_unused_connection())
        descriptor = accept_on_abstract_socket(abstract_listener, service.store.directory);
    if (descriptor >= 0)
        add_connection(descriptor);
    return has_command || descriptor >= 0;
}

static bool is_running(fg_operation operation) {
    return fg_client_get_progress(&service.client, operation).phase == FG_PHASE_RUNNING;
}

static int64_t get_max_idle_milliseconds(void) {
    if (is_running(FG_OPERATION_ADDRESSES))
        return MAX_IDLE_MILLISECONDS + ADDRESS_ROUND_TRIP_COUNT * service.client.round_trip_milliseconds;
    if (is_running(FG_OPERATION_ACKNOWLEDGEMENT))
        return MAX_IDLE_MILLISECONDS;
    bool has_address_list = service.store.addresses->list.size > 0;
    return has_address_list && is_running(FG_OPERATION_CERTIFICATE) ? CERTIFICATE_WAIT_MILLISECONDS : 0;
}

/* Returns why the daemon cannot continue, or NULL after a signal or the last command. */
static const char *serve_commands(void) {
    int64_t reload_time = get_monotonic_milliseconds() + MIN_MEMORY_ONLY_MILLISECONDS;
    for (int64_t exit_time = INT64_MAX;; wait_for_event(exit_time)) {
        if (!check_store_lock(&service.store)) {
            apply_queued_replies();
            return "the state directory was deleted or replaced";
        }
        if (service.is_persistent && service.store.lock_descriptor < 0 &&
            can_open_lock_file(&service.store)) {
            apply_queued_replies();
            return "the state directory has become writable";
        }
        bool is_terminated = get_pending_signal(), has_command = run_iteration();
        if (service.is_outdated)
            return "a command has used the state directory with another provisioning file or release";
        int64_t now = get_monotonic_milliseconds();
        if (service.has_unsaved_submit && service.store.lock_descriptor >= 0 && now >= reload_time)
            return "a submit needs the state, which the daemon could not load or save at its start";
        if (has_command || service.is_persistent)
            exit_time = INT64_MAX;
        else if (now + get_max_idle_milliseconds() < exit_time)
            exit_time = now + get_max_idle_milliseconds();
        if (is_terminated || now >= exit_time)
            return NULL;
    }
}

/* The service must receive stops even if the state directory is read-only. A command finds the abstract
 * socket whatever its runtime directory is, and the socket file from another network namespace. */
static void open_listener(const state_store *store) {
    if (store->lock_descriptor >= 0 && (listener = listen_in_directory(store->directory)) < 0)
        report_file_error("create a socket in", store->directory, false);
    if (listener >= 0 || !service.is_persistent)
        return;
    if ((abstract_listener = listen_on_abstract_socket(store->directory)) < 0)
        report_file_error("create an abstract socket for", store->directory, false);
    if ((runtime_socket_directory = get_runtime_socket_directory(store->directory))) {
        mkdir(runtime_socket_directory, 0700);
        listener = listen_in_directory(runtime_socket_directory);
    }
    if (listener < 0)
        report_file_error("create a socket in the runtime directory for", store->directory,
                          abstract_listener < 0);
}

static const char *run_daemon(uint32_t fetch_interval_seconds) {
    state_store *store = &service.store;
    init_transport(&transport);
    init_service(&service, fetch_interval_seconds);
    open_listener(store);
    const char *failure = serve_commands();
    command_connection *connections[] = {service.fetch_connection, service.submit.connection};
    for (size_t index = 0; index < 2; index++)
        if (failure && connections[index])
            fail_command(&service, connections[index], "%s; it is safe to repeat the command", failure);
    if (runtime_socket_directory)
        delete_socket_file(runtime_socket_directory);
    else if (listener >= 0 && store->lock_descriptor >= 0)
        delete_socket_file(store->directory);
    for (size_t index = 0; index < MAX_CONNECTION_COUNT; index++)
        if (service.connections[index].channel.descriptor >= 0)
            queue_message(&service.connections[index].channel, MESSAGE_EXIT, NULL, 0);
    flush_connections(false);
    return failure;
}

static void init_daemon(const provisioning *device, const char *state_directory, bool is_persistent) {
    service.device = device;
    service.is_persistent = is_persistent;
    for (size_t index = 0; index < MAX_CONNECTION_COUNT; index++)
        service.connections[index].channel.descriptor = -1;
    set_diagnostic_handler(forward_diagnostic);
    defer_termination_signals();
    start_watchdog(device, state_directory);
    arm_watchdog();
}

void run_on_demand_daemon(const provisioning *device, const char *state_directory, int descriptor) {
    init_daemon(device, state_directory, false);
    add_connection(descriptor);
    if (!open_store(&service.store, state_directory, device))
        _Exit(EXIT_STATE_LOCKED);
    run_daemon(0);
    _Exit(EXIT_SUCCESS);
}

void run_persistent_daemon(const provisioning *device, const char *state_directory,
                           uint32_t fetch_interval_seconds) {
    init_daemon(device, state_directory, true);
    for (bool is_first = true; !open_store(&service.store, state_directory, device); is_first = false) {
        if (is_first)
            report_warning("waiting for state_directory=%s, which another process uses", state_directory);
        poll(NULL, 0, LOCK_RETRY_MILLISECONDS);
        arm_watchdog();
        if (get_pending_signal())
            return;
    }
    if (service.store.is_memory_only)
        report_warning("cannot use state_directory=%s, so every submit will fail", state_directory);
    const char *failure = run_daemon(fetch_interval_seconds);
    set_diagnostic_handler(NULL);
    if (failure)
        exit_with_error("%s; start the daemon again", failure);
}
