/* Exchanges over UDP: cookies, counters, refusals, retries and failover. */
#ifndef FLEETGRAD_CONNECTION_H
#define FLEETGRAD_CONNECTION_H

#include "store.h"

#include <poll.h>

enum {
    MAX_IN_FLIGHT_COUNT = 64
};

typedef struct {
    uint8_t nonce[FG_NONCE_SIZE];
    uint32_t counter;
    int64_t send_time;
    bool has_fetch, has_report, is_cancelled;
} sent_request;

/* Times are monotonic milliseconds. */
typedef struct {
    const provisioning *device;
    state_store *store;
    bool omits_report; /* A replica of a release before 0.6.0 has refused it. */
    bool is_replayed;  /* A REPLAYED refusal has arrived since the last request. */
    fg_lease lease;
    bool has_earlier_policy; /* An earlier command saw a version that a rollback can affect. */
    size_t rollback_reply_count;
    uint64_t downloaded_version; /* Requests send it if it exceeds the session's highest_version_seen. */
    const char *stop_line, *reported_stop_line;
    int64_t stop_report_time; /* When to print stop_line, or INT64_MAX. */
    uint32_t timeout_seconds;
    int64_t deadline, round_trip_milliseconds;
    struct pollfd sockets[2]; /* IPv4 and IPv6. */
    int reply_family;         /* Of the last reply, or AF_UNSPEC. */
    bool is_silent;           /* Nothing has arrived since the last request. */
    size_t failover_count, sent_count;
    uint32_t highest_served_counter; /* Of the requests with a reply other than a refusal. */
    sent_request in_flight[MAX_IN_FLIGHT_COUNT];
    const char *last_failure;
    uint8_t reply_plaintext[FG_MAX_REPLY_SIZE];
} udp_connection;

/* Is called with each served reply, also a late one. Returns true to end the exchange, and may otherwise
 * change the request for the next retry. */
typedef bool reply_handler(void *context, const fg_reply *reply, fg_request *request);

/* Once `timeout_seconds` have passed, the functions that wait exit the process. */
void init_connection(udp_connection *connection, const provisioning *device, state_store *store,
                     uint32_t timeout_seconds);

/* Handles the ROLLED_BACK reply of an interrupted fetch as if it had arrived before the first request. */
void restore_rollback_reply(udp_connection *connection);

/* Makes later exchanges ignore the replies to all requests so far, except for the lease. */
void cancel_requests(udp_connection *connection);

/* Fills in the header of `request`, and sends it until `handle_reply` returns true. */
void exchange_request(udp_connection *connection, fg_request *request, reply_handler *handle_reply,
                      void *context);

/* The cluster counts its reply to the highest counter as delivered. Waits for that reply, a stop, a deferred
 * SIGTERM or the last request's timeout. It sends nothing, and returns before `timeout_seconds` expire. */
void wait_for_last_reply(udp_connection *connection);

/* Cancels all requests, and waits. */
void sleep_milliseconds(udp_connection *connection, int64_t milliseconds);

#endif
