/* The whole client as one state machine. It owns the counter, the report, the download, the submission and
 * the lease. Like the rest of the library, it performs no I/O and allocates nothing. The caller repeats:
 *
 *     for each datagram that arrives:    fg_client_handle_datagram
 *     if that returns FG_EVENT_STOP:     withdraw every copy of the permission, then fg_client_confirm_stop
 *     if that returns FG_EVENT_POLICY:   fg_reconstruct_parameters
 *     from fg_client_get_timer:          while fg_client_handle_timer: save `state`, then send the datagram
 *     before each action:                fg_client_get_permission
 *
 * Invariants:
 * 1. Permission comes only from a request that this instance sent after the last stop arrived, and only for a
 *    version that no reply has reported as rolled back. `fg_client_state` contains no lease.
 * 2. No request acknowledges a stop, by its token or its highest_version_seen, before fg_client_confirm_stop.
 * 3. The server key's generation only rises, and only by the root's signature. Nothing that was received
 *    under an earlier key grants a permission, or delays a request.
 * 4. Permission is only for a version that an FG_EVENT_POLICY of this instance has announced.
 *
 * Times are milliseconds on a monotonic clock that also counts during suspension. */
#ifndef FLEETGRAD_CLIENT_H
#define FLEETGRAD_CLIENT_H

#include "fleetgrad.h"

enum {
    FG_MAX_IN_FLIGHT_COUNT = 64
};

typedef struct {
    size_t size; /* 0 until the cluster has added or removed a replica. */
    uint8_t data[FG_MAX_ADDRESS_LIST_SIZE];
} fg_address_list;

/* The pointers must stay valid for the lifetime of the client. */
typedef struct {
    const fg_model *model;
    const fg_keys *keys;
    size_t replica_count;
    int32_t *coefficients;  /* [coefficient_count], of `fg_client_state.policy_version`. */
    uint8_t *download_data; /* [max_part_count * FG_PART_SIZE] */
    bool *is_part_received; /* [max_part_count] */
    size_t max_part_count;
    uint8_t random_seed[FG_KEY_SIZE]; /* New for each instance, from a cryptographic random source. */
    uint32_t fetch_interval_seconds;  /* Between automatic fetches. 0 disables them, but not the polls. */
    fg_address_list *address_list; /* The saved one. With NULL, the device keeps its provisioned addresses. */
    const fg_root *root;           /* With NULL, the device cannot follow a replacement of the server key. */
    /* These three are needed only with `root`. */
    const uint8_t *private_key;       /* [FG_KEY_SIZE] */
    uint64_t key_generation;          /* Of the provisioned server key, from which `keys` were derived. */
    size_t provisioned_replica_count; /* It includes those that `address_list` retires. */
} fg_client_config;

/* What the caller saves, together with the coefficients. It is all zero on a new device. */
typedef struct {
    uint32_t last_counter, last_sequence;
    uint8_t cookie[FG_COOKIE_SIZE];
    uint64_t highest_version_seen, policy_version;
    bool is_revoked, accepts_status;
    fg_settings settings;
    fg_submission submission; /* The latest one, unless its sequence is 0. */
    fg_outcome outcome;
    fg_certificate certificate;   /* The newest one. */
    bool is_policy_from_old_key; /* The coefficients may be forged, and are only the base of an update. */
} fg_client_state;

/* Operations run concurrently. Each repeats its request, with backoff and failover, until it ends. */
typedef enum {
    FG_OPERATION_FETCH,           /* Installs a version that was the latest after the operation started. */
    FG_OPERATION_PROBE,           /* Gets `probe`, which fg_client_submit_gradient needs. */
    FG_OPERATION_SUBMISSION,      /* Sends `state.submission` until `state.outcome` is terminal. */
    FG_OPERATION_ACKNOWLEDGEMENT, /* A poll that only fg_client_confirm_stop starts. */
    FG_OPERATION_POLL,            /* Starts by itself, at most 200 s after a served fetch or poll. */
    FG_OPERATION_ADDRESSES,       /* A poll that starts by itself when `address_list` is outdated. */
    FG_OPERATION_CERTIFICATE,     /* One request, which starts by itself: hourly, and after a silence. */
    FG_OPERATION_COUNT
} fg_operation;

typedef enum {
    FG_PHASE_IDLE,
    FG_PHASE_RUNNING,
    FG_PHASE_COMPLETE,
    FG_PHASE_FAILED,
} fg_phase;

typedef struct {
    fg_phase phase;
    fg_status error; /* Why a fetch failed, unless it was refused: FG_TOO_LARGE or FG_DIGEST_MISMATCH. */
    bool has_reply;
    fg_refusal_reason refusal_reason; /* Of the last reply. */
} fg_progress;

/* The bits of fg_client_handle_datagram's result. */
enum {
    FG_EVENT_REPLY = 1,    /* The datagram is an authentic reply, and no duplicate. */
    FG_EVENT_STOP = 2,     /* Every earlier result of fg_client_get_permission is invalid. */
    FG_EVENT_ROLLBACK = 4, /* With a stop: discard the episodes of versions below min_valid_version. */
    /* A version was installed, or this is the first reply and the saved version still is. Reconstruct its
     * parameters before the next datagram. */
    FG_EVENT_POLICY = 8,
    FG_EVENT_ADDRESSES = 16, /* Save the new `address_list`, and call fg_client_set_replica_count. */
    /* With a stop and a rollback: discard every episode and saved version. A running fetch continues, and the
     * other operations are idle. `state.submission` stays, but a gateway refuses it if its base is forged. */
    FG_EVENT_SERVER_KEY = 32,
    FG_EVENT_ADDRESSES_CONFIRMED = 64, /* The cluster's address list equals `address_list`. */
};

typedef struct {
    uint32_t lease_seconds;     /* 0 if the device must not act. */
    uint64_t version;           /* The installed one. */
    uint64_t min_valid_version; /* Never act on a lower one. */
} fg_permission;

typedef struct {
    fg_operation operation;
    size_t replica_index;
    size_t address_index; /* Selects among the addresses of the replica's host, modulo their count. */
    bool is_for_provisioned_replica; /* replica_index ignores `address_list`. */
    bool is_retry;        /* The operation's previous request timed out. */
    size_t size;
    uint8_t datagram[FG_MAX_DATAGRAM_SIZE];
} fg_transmission;

typedef struct {
    uint64_t head_version;
    uint32_t highest_sequence;
    uint16_t max_version_lag, rotation_versions;
} fg_probe;

/* What a fetch has learnt of the head. It can replace a probe, also in a later process of the same boot. */
typedef struct {
    fg_probe probe;
    int64_t reply_time;
    int64_t expiry_time; /* The last time to send for a slot that the blocks of the head are sure to cover. */
} fg_fetched_head;

typedef struct {
    fg_progress progress;
    int64_t send_time, backoff_milliseconds;
    uint32_t start_counter, last_counter; /* The operation's requests have counters above the first. */
    size_t failover_count;                /* The client's, at the last request. */
    uint8_t cookie[FG_COOKIE_SIZE];       /* Of the last request. */
    unsigned new_cookie_count;
    bool needs_failover;
} fg_exchange;

typedef struct {
    uint8_t nonce[FG_NONCE_SIZE];
    fg_operation operation;
    uint32_t counter; /* 0 if the element is unused. */
    int64_t send_time;
    size_t failover_count;
    uint64_t highest_version_seen;
    fg_fetch fetch;
    bool has_sections, has_status, may_renew_lease;
    unsigned reply_mask; /* One bit for each kind of reply that has arrived. */
} fg_sent_request;

/* The caller may read the first seven members. The others are private. */
typedef struct {
    fg_client_state state;
    fg_probe probe;
    fg_fetched_head fetched_head;
    uint16_t part_count; /* Of the largest update since the fetch started. */
    int64_t slot_time;   /* The last time to send a submission for the next slot that a reply listed. */
    int64_t round_trip_milliseconds;     /* Of the last reply. */
    uint8_t policy_digest[FG_HASH_SIZE]; /* Of the coefficients. */

    fg_client_config config;
    fg_keys keys; /* Of the newest server key. */
    uint64_t random_count;
    uint8_t fault;
    fg_activity activity;

    fg_exchange exchanges[FG_OPERATION_COUNT];
    fg_sent_request in_flight[FG_MAX_IN_FLIGHT_COUNT];
    size_t sent_count, failover_count;
    int64_t sections_resume_time;

    fg_lease lease;
    bool has_unconfirmed_stop;
    uint64_t highest_version_received;
    fg_stop_token received_token, confirmed_token;

    fg_download download;
    fg_fetch requested_parts;
    uint64_t installed_version;
    bool is_policy_verified, has_installed_version, has_head_reply, has_served_reply;
    int64_t next_fetch_time;

    int64_t poll_pass_time; /* When the last served request, or the first poll of a pass, was sent. */
    int64_t poll_attempt_time;
    size_t poll_attempt_count, poll_failover_count;

    bool is_submission_held;
    size_t announced_list_size;

    bool has_unconfirmed_key;
    uint32_t certificate_request_count;
    int64_t key_check_time, silence_time, silence_backoff_milliseconds;
} fg_client;

/* Starts without permission. */
void fg_client_init(fg_client *client, const fg_client_config *config, const fg_client_state *state);

/* Sets the range of later transmissions' replica_index. */
void fg_client_set_replica_count(fg_client *client, size_t replica_count);

/* Sets what later requests report. With FG_ACTIVITY_UNCHANGED, their replies renew no lease. */
void fg_client_set_report(fg_client *client, uint8_t fault, fg_activity activity);

/* Starts or restarts `operation`. A partial download is resumed. */
void fg_client_start_operation(fg_client *client, fg_operation operation, int64_t now);

/* Makes `operation` idle. The replies to its requests still apply. */
void fg_client_cancel_operation(fg_client *client, fg_operation operation);

fg_progress fg_client_get_progress(const fg_client *client, fg_operation operation);

/* Completes FG_OPERATION_PROBE without a round trip. Returns false, and changes nothing, if `head` is not
 * `base_version` or has expired, or if only the cluster knows a free sequence number. After the outcome
 * CONFLICT, probe and submit the gradient again. */
bool fg_client_skip_probe(fg_client *client, const fg_fetched_head *head, uint64_t base_version, int64_t now);

/* Replaces `state.submission` by the projection of gradient[parameter_count], using workspace[block_size],
 * and starts FG_OPERATION_SUBMISSION. Returns FG_INVALID_ARGUMENT without a complete probe, or if
 * `base_version` exceeds its head_version, and FG_TOO_LARGE if the sequence number or the submission does not
 * fit. */
fg_status fg_client_submit_gradient(fg_client *client, const float *gradient, uint64_t base_version,
                                    float *workspace, int64_t now);

/* Forgets `state.submission`. That is safe only if no gateway can have accepted it. */
void fg_client_discard_submission(fg_client *client);

/* Takes any datagram, and returns FG_EVENT_* bits. */
unsigned fg_client_handle_datagram(fg_client *client, const uint8_t *datagram, size_t size, int64_t now);

/* States that no part of the firmware can still use a permission from before the last FG_EVENT_STOP. */
void fg_client_confirm_stop(fg_client *client, int64_t now);

/* Returns when fg_client_handle_timer is due, which may be in the past, or INT64_MAX. */
int64_t fg_client_get_timer(const fg_client *client);

/* Writes the next request that is due. Returns false if there is none. */
bool fg_client_handle_timer(fg_client *client, int64_t now, fg_transmission *transmission);

fg_permission fg_client_get_permission(const fg_client *client, int64_t now);

#endif
