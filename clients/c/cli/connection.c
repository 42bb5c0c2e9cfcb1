#include "connection.h"

#include "system.h"

#include <errno.h>
#include <inttypes.h>
#include <netdb.h>
#include <sodium.h>
#include <stdio.h>
#include <string.h>
#include <sys/socket.h>

enum {
    MIN_RETRY_MILLISECONDS = 1000,
    MAX_BACKOFF_MILLISECONDS = 240000,
    MAX_POLL_MILLISECONDS = 60000,
    /* The part of `timeout_seconds` that wait_for_last_reply leaves for writing the result. */
    EXIT_MARGIN_MILLISECONDS = 1000,
    /* Exceeds the capacity of a default socket buffer, and bounds apply_queued_replies during a flood. */
    MAX_QUEUED_DATAGRAM_COUNT = 4096,
    /* A fetch that ends this soon after a stop prints only its result. */
    FETCH_STOP_DELAY_MILLISECONDS = 10000,
    /* After this many new cookies in one exchange, the address is assumed to change with every request. */
    PADDING_COOKIE_COUNT = 2,
};

/* The state of one call of exchange_request. */
typedef struct {
    int64_t backoff_milliseconds, retry_time;
    bool needs_failover;
    unsigned new_cookie_count;
} retry_state;

void init_connection(udp_connection *connection, const provisioning *device, state_store *store,
                     uint32_t timeout_seconds) {
    *connection = (udp_connection){
        .device = device,
        .store = store,
        .timeout_seconds = timeout_seconds,
        .deadline = get_monotonic_milliseconds() + 1000 * (int64_t)timeout_seconds,
        .stop_report_time = INT64_MAX,
        .has_earlier_policy = store->session->highest_version_seen > 0,
        .sockets = {{.fd = -1, .events = POLLIN}, {.fd = -1, .events = POLLIN}},
    };
    fg_init_lease(&connection->lease, store->revocation->is_revoked);
}

void cancel_requests(udp_connection *connection) {
    for (size_t index = 0; index < MAX_IN_FLIGHT_COUNT; index++)
        connection->in_flight[index].is_cancelled = true;
}

static void apply_queued_replies(udp_connection *connection);

/* Returns the timeout of one poll towards `end_time`: 0 once that has passed. */
static int compute_poll_timeout(udp_connection *connection, int64_t end_time) {
    int64_t now = get_monotonic_milliseconds();
    if (now >= connection->deadline) {
        apply_queued_replies(connection);
        exit_with_error("timeout_seconds=%" PRIu32 " expired (%s); it is safe to repeat the command",
                        connection->timeout_seconds, connection->last_failure);
    }
    int64_t timeout = (end_time < connection->deadline ? end_time : connection->deadline) - now;
    return timeout < 0 ? 0 : timeout > MAX_POLL_MILLISECONDS ? MAX_POLL_MILLISECONDS : (int)timeout;
}

/* A failure is handled like a lost datagram. */
static void send_to_address(udp_connection *connection, const replica_address *replica,
                            const struct addrinfo *address, const uint8_t *datagram, size_t size) {
    int *descriptor = &connection->sockets[address->ai_family == AF_INET6].fd;
    if (*descriptor < 0)
        *descriptor = socket(address->ai_family, SOCK_DGRAM, 0);
    if (*descriptor < 0 || sendto(*descriptor, datagram, size, 0, address->ai_addr, address->ai_addrlen) < 0)
        fprintf(stderr, "warning: cannot send to host=%s udp_port=%" PRIu16 ": %s\n", replica->host,
                replica->udp_port, strerror(errno));
}

/* Returns the address of `family` at `index`, modulo their count, or NULL if there is none. */
static const struct addrinfo *find_address(const struct addrinfo *addresses, int family, size_t index) {
    size_t count = 0;
    for (const struct addrinfo *address = addresses; address; address = address->ai_next)
        if (address->ai_family == family && count++ == index)
            return address;
    return count ? find_address(addresses, family, index % count) : NULL;
}

/* Devices start at different replicas, and each cycle through the replicas uses the next address of each
 * host. A network may lose either IP family silently, so after a timeout both are tried until one answers. */
static void send_datagram(udp_connection *connection, const uint8_t *datagram, size_t size) {
    const provisioning *device = connection->device;
    const replica_address *replica =
        &device->replicas[(device->keys.agent_id + connection->failover_count) % device->replica_count];
    char port[sizeof "65535"];
    snprintf(port, sizeof port, "%" PRIu16, replica->udp_port);
    struct addrinfo hints = {.ai_socktype = SOCK_DGRAM, .ai_flags = AI_NUMERICSERV}, *addresses;
    int error = getaddrinfo(replica->host, port, &hints, &addresses);
    if (error) {
        fprintf(stderr, "warning: cannot resolve host=%s: %s\n", replica->host, gai_strerror(error));
        return;
    }
    int family = connection->reply_family;
    if (!find_address(addresses, family, 0))
        family = addresses->ai_family;
    const int families[] = {family, family == AF_INET ? AF_INET6 : AF_INET};
    for (size_t index = 0; index < (connection->is_silent ? 2u : 1u); index++) {
        const struct addrinfo *address =
            find_address(addresses, families[index], connection->failover_count / device->replica_count);
        if (address)
            send_to_address(connection, replica, address, datagram, size);
    }
    freeaddrinfo(addresses);
}

/* Binds the report to the next request's counter. A submit discards the report if another request may have
 * replaced the cluster's copy: that of release 0.6.0, or of a fetch that could not write. */
static void update_report(udp_connection *connection) {
    state_store *store = connection->store;
    report_record *report = store->report;
    if (!report->is_recorded)
        return;
    if (!store->is_fetch && (connection->is_replayed || report->last_counter != store->session->last_counter))
        report->is_recorded = false;
    report->last_counter = store->session->last_counter + 1;
    save_report(store);
}

static void send_request(udp_connection *connection, fg_request *request) {
    session_record *session = connection->store->session;
    if (session->last_counter == UINT32_MAX)
        exit_with_error("counter=%" PRIu32 " cannot increase", session->last_counter);
    update_report(connection);
    connection->is_replayed = false;
    request->counter = ++session->last_counter;
    request->highest_version_seen = session->highest_version_seen;
    if (request->highest_version_seen < connection->downloaded_version)
        request->highest_version_seen = connection->downloaded_version;
    request->settings = connection->store->job->accepts_status ? &connection->store->job->settings : NULL;
    request->fault = connection->store->report->fault;
    request->has_report = request->fetch.part_count && !connection->omits_report;
    request->activity = (fg_activity)connection->store->report->activity;
    /* Without a saved report, as after release 0.6.0, a submit must not replace the cluster's copy. */
    if (!connection->store->report->is_recorded)
        request->activity = FG_ACTIVITY_UNCHANGED;
    memcpy(request->cookie, session->cookie, FG_COOKIE_SIZE);
    /* The counter and the submission are durable before the request is sent. */
    save_session(connection->store);

    sent_request *sent = &connection->in_flight[connection->sent_count++ % MAX_IN_FLIGHT_COUNT];
    randombytes_buf(sent->nonce, FG_NONCE_SIZE);
    sent->counter = request->counter;
    sent->send_time = get_monotonic_milliseconds();
    sent->has_fetch = request->fetch.part_count;
    sent->has_report = request->has_report;
    sent->is_cancelled = false;
    uint8_t plaintext[FG_MAX_REQUEST_SIZE], datagram[FG_MAX_DATAGRAM_SIZE];
    size_t size;
    if (fg_encode_request(&connection->device->model, request, plaintext, &size) != FG_OK ||
        fg_seal_request(&connection->device->keys, sent->nonce, plaintext, size, datagram, &size) != FG_OK)
        exit_with_error("cannot encode the request with counter=%" PRIu32, request->counter);
    unlock_store(connection->store); /* A DNS lookup can block. */
    send_datagram(connection, datagram, size);
    relock_store(connection->store);
}

/* Returns the request in flight that the next datagram of a socket is a valid reply to, or NULL. */
static const sent_request *read_reply(udp_connection *connection, int descriptor, fg_reply *reply) {
    uint8_t datagram[FG_MAX_DATAGRAM_SIZE + 1], nonce[FG_NONCE_SIZE],
        *plaintext = connection->reply_plaintext;
    ssize_t datagram_size = recv(descriptor, datagram, sizeof datagram, MSG_DONTWAIT);
    size_t size;
    if (datagram_size < 0 ||
        fg_open_reply(&connection->device->keys, datagram, (size_t)datagram_size, nonce, plaintext, &size) !=
            FG_OK ||
        fg_decode_reply(plaintext, size, reply) != FG_OK)
        return NULL;
    for (size_t index = 0; index < connection->sent_count && index < MAX_IN_FLIGHT_COUNT; index++)
        if (memcmp(connection->in_flight[index].nonce, nonce, FG_NONCE_SIZE) == 0) {
            connection->round_trip_milliseconds =
                get_monotonic_milliseconds() - connection->in_flight[index].send_time;
            return &connection->in_flight[index];
        }
    return NULL;
}

/* Prints a stop that is due. Returns `timeout`, shortened to the time until one is. */
static int print_due_stop(udp_connection *connection, int timeout) {
    int64_t remaining_milliseconds = connection->stop_report_time - get_monotonic_milliseconds();
    if (remaining_milliseconds > 0)
        return remaining_milliseconds < timeout ? (int)remaining_milliseconds : timeout;
    puts(connection->reported_stop_line = connection->stop_line);
    fflush(stdout);
    connection->stop_report_time = INT64_MAX;
    return timeout;
}

/* A stop gets a line of its own only if the device may be acting. */
static void report_stop(udp_connection *connection) {
    const state_store *store = connection->store;
    bool is_rolled_back = connection->rollback_reply_count;
    const char *line = is_rolled_back ? "{\"is_rolled_back\": true, \"may_act\": false, \"lease_seconds\": 0}"
                                      : "{\"may_act\": false, \"lease_seconds\": 0}";
    bool may_hold_policy = store->is_memory_only || (is_rolled_back && connection->has_earlier_policy);
    bool needs_line =
        has_marker(store, PERMISSION_MARKER) || (may_hold_policy && line != connection->reported_stop_line);
    set_marker(store, PERMISSION_MARKER, false);
    set_marker(store, RENEWAL_MARKER, false);
    connection->stop_line = line;
    if (store->is_fetch)
        set_error_result(line);
    if (needs_line && connection->stop_report_time == INT64_MAX)
        connection->stop_report_time =
            get_monotonic_milliseconds() + (store->is_fetch ? FETCH_STOP_DELAY_MILLISECONDS : 0);
    print_due_stop(connection, 0);
}

void restore_rollback_reply(udp_connection *connection) {
    connection->downloaded_version = connection->store->policy->version;
    connection->rollback_reply_count++;
    report_stop(connection);
}

static void update_lease(udp_connection *connection, const sent_request *sent, const fg_reply *reply) {
    fg_lease *lease = &connection->lease;
    connection->rollback_reply_count += reply->refusal_reason == FG_SERVED && reply->is_rolled_back;
    if (fg_update_lease(lease, sent->has_fetch, reply, sent->send_time, get_monotonic_milliseconds()))
        report_stop(connection);
    if (lease->is_revoked && !connection->store->revocation->is_revoked) {
        connection->store->revocation->is_revoked = true;
        set_marker(connection->store, REVOCATION_MARKER, true);
        save_revocation(connection->store);
    }
}

/* Returns the next answered request that is not cancelled, or NULL at `end_time` or a deferred SIGTERM. */
static const sent_request *receive_reply(udp_connection *connection, int64_t end_time, fg_reply *reply) {
    const sent_request *sent;
    for (int timeout; !is_termination_pending() && (timeout = compute_poll_timeout(connection, end_time)) > 0;) {
        timeout = print_due_stop(connection, timeout);
        unlock_store(connection->store);
        int ready_count = poll(connection->sockets, 2, timeout);
        relock_store(connection->store);
        for (size_t index = 0; index < 2 && ready_count > 0; index++)
            if (connection->sockets[index].revents &&
                (sent = read_reply(connection, connection->sockets[index].fd, reply))) {
                update_lease(connection, sent, reply);
                if (reply->refusal_reason == FG_SERVED && sent->counter > connection->highest_served_counter)
                    connection->highest_served_counter = sent->counter;
                if (sent->is_cancelled)
                    continue;
                connection->reply_family = index ? AF_INET6 : AF_INET;
                connection->is_silent = false;
                return sent;
            }
    }
    return NULL;
}

/* Updates the lease from the replies that have already arrived, as during a pause of the process. */
static void apply_queued_replies(udp_connection *connection) {
    const sent_request *sent;
    fg_reply reply;
    for (size_t count = 0; count < MAX_QUEUED_DATAGRAM_COUNT && poll(connection->sockets, 2, 0) != 0; count++)
        for (size_t index = 0; index < 2; index++)
            if (connection->sockets[index].revents &&
                (sent = read_reply(connection, connection->sockets[index].fd, &reply)))
                update_lease(connection, sent, &reply);
}

void wait_for_last_reply(udp_connection *connection) {
    if (!connection->sent_count)
        return;
    const sent_request *last = &connection->in_flight[(connection->sent_count - 1) % MAX_IN_FLIGHT_COUNT];
    int64_t deadline = connection->deadline, stop_time = connection->lease.stop_time;
    int64_t end_time = last->send_time + MIN_RETRY_MILLISECONDS + 2 * connection->round_trip_milliseconds;
    if (end_time > deadline - EXIT_MARGIN_MILLISECONDS)
        end_time = deadline - EXIT_MARGIN_MILLISECONDS;
    connection->deadline = INT64_MAX; /* A pause of the process must not discard a complete result. */
    fg_reply reply;
    while (connection->highest_served_counter < last->counter && connection->lease.stop_time == stop_time)
        if (!receive_reply(connection, end_time, &reply))
            break;
    apply_queued_replies(connection);
    connection->deadline = deadline;
}

void sleep_milliseconds(udp_connection *connection, int64_t milliseconds) {
    fg_reply reply;
    cancel_requests(connection);
    receive_reply(connection, get_monotonic_milliseconds() + milliseconds, &reply);
}

static void schedule_retry(retry_state *retry, int64_t delay_milliseconds, bool needs_failover) {
    uint32_t max_jitter = (uint32_t)(delay_milliseconds / 4);
    retry->retry_time =
        get_monotonic_milliseconds() + delay_milliseconds + randombytes_uniform(max_jitter + 1);
    retry->needs_failover = needs_failover;
}

static void handle_refusal(udp_connection *connection, const fg_reply *refusal, fg_request *request,
                           retry_state *retry) {
    session_record *session = connection->store->session;
    switch (refusal->refusal_reason) {
    case FG_REFUSAL_NO_QUORUM:
    case FG_REFUSAL_CATCHING_UP:
        connection->last_failure = refusal->refusal_reason == FG_REFUSAL_NO_QUORUM ? "refused as NO_QUORUM"
                                                                                   : "refused as CATCHING_UP";
        schedule_retry(retry,
                       refusal->refusal_value > retry->backoff_milliseconds ? refusal->refusal_value
                                                                            : retry->backoff_milliseconds,
                       true);
        break;
    case FG_REFUSAL_OVERLOADED:
        connection->last_failure = "refused as OVERLOADED";
        schedule_retry(retry, refusal->refusal_value, false);
        break;
    case FG_REFUSAL_ADDRESS_UNVALIDATED:
        /* With the cookie of the latest request, it is the late refusal of an earlier one. */
        if (memcmp(refusal->cookie, request->cookie, FG_COOKIE_SIZE) == 0)
            break;
        request->is_padded = ++retry->new_cookie_count >= PADDING_COOKIE_COUNT;
        schedule_retry(retry, 0, false);
        break;
    case FG_REFUSAL_REPLAYED:
        connection->is_replayed = true;
        if (refusal->refusal_value > session->last_counter)
            session->last_counter = refusal->refusal_value;
        schedule_retry(retry, 0, false);
        break;
    case FG_REFUSAL_INCOMPATIBLE:
        exit_with_error("refused as INCOMPATIBLE: message_version or spec is not the cluster's; "
                        "update the firmware or the provisioning file");
    case FG_REFUSAL_REVOKED:
        exit_with_error("refused as REVOKED: the operator has revoked this device");
    default:
        exit_with_error("refused as MALFORMED: counter=%" PRIu32 " is not a valid request", request->counter);
    }
}

void exchange_request(udp_connection *connection, fg_request *request, reply_handler *handle_reply,
                      void *context) {
    retry_state retry = {.backoff_milliseconds = MIN_RETRY_MILLISECONDS};
    connection->last_failure = "no reply: the replicas are unreachable or the device is not enrolled";
    for (;;) {
        send_request(connection, request);
        connection->is_silent = true;
        schedule_retry(&retry, retry.backoff_milliseconds + 2 * connection->round_trip_milliseconds, true);
        const sent_request *sent;
        for (fg_reply reply; (sent = receive_reply(connection, retry.retry_time, &reply));) {
            memcpy(connection->store->session->cookie, reply.cookie, FG_COOKIE_SIZE);
            if (reply.refusal_reason == FG_REFUSAL_MALFORMED && sent->has_report) {
                connection->omits_report = true;
                schedule_retry(&retry, 0, false);
            } else if (reply.refusal_reason != FG_SERVED) {
                handle_refusal(connection, &reply, request, &retry);
            } else if (handle_reply(context, &reply, request)) {
                connection->last_failure = "the outcome is not terminal yet";
                return;
            }
        }
        if (retry.needs_failover) {
            connection->failover_count++;
            retry.backoff_milliseconds *= 2;
            if (retry.backoff_milliseconds > MAX_BACKOFF_MILLISECONDS)
                retry.backoff_milliseconds = MAX_BACKOFF_MILLISECONDS;
        }
    }
}
