/* The controller's side of docs/protocol.md, whose terms and field names this header uses.
 * fleetgrad_client.h combines these functions into a state machine.
 *
 * No function performs I/O, allocates memory, reads a clock, draws random numbers or has global state. The
 * caller owns every buffer; `name[n]` in a comment is its element count. Call sodium_init() first. */
#ifndef FLEETGRAD_H
#define FLEETGRAD_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#define FG_RELEASE {0, 9, 0}
#define FG_LEASE_SECONDS (96 * 3600L) /* Unless a reply states another duration. */

enum {
    FG_KEY_SIZE = 32,
    FG_HASH_SIZE = 16,
    FG_NONCE_SIZE = 12,
    FG_COOKIE_SIZE = 8,
    FG_FINGERPRINT_SIZE = 4,
    FG_SUBMISSION_DIGEST_SIZE = 8,
    FG_SETTINGS_DIGEST_SIZE = 4,
    FG_MAX_STOP_TOKEN_SIZE = 16,
    FG_FLEET_ID_SIZE = 16,
    FG_SIGNATURE_SIZE = 64,
    FG_CERTIFICATE_MESSAGE_SIZE = 117,
    FG_ADDRESS_DIGEST_SIZE = 4,
    FG_MAX_ADDRESS_LIST_SIZE = 1000,
    FG_MAX_REWARD_WEIGHT_COUNT = 5,
    FG_MAX_DATAGRAM_SIZE = 1232,
    FG_MAX_REQUEST_SIZE = FG_MAX_DATAGRAM_SIZE - 37,
    FG_MAX_REPLY_SIZE = FG_MAX_DATAGRAM_SIZE - 41,
    FG_MAX_PAYLOAD_SIZE = FG_MAX_REQUEST_SIZE - 31,
    FG_MAX_QUERY_COUNT = 4,
    FG_MAX_FETCH_PART_COUNT = 8,
    FG_PART_SIZE = 1008,
    FG_MAX_HIDDEN_LAYER_COUNT = 64,
};

typedef enum {
    FG_OK,
    FG_INVALID_ARGUMENT,
    FG_TOO_LARGE, /* The result exceeds its buffer or a datagram. */
    FG_MALFORMED,
    FG_UNAUTHENTICATED,
    FG_DIGEST_MISMATCH,
} fg_status;

/* Specification */

typedef struct {
    uint32_t observation_size, action_size;
    bool is_discrete;
    size_t hidden_layer_count;
    uint32_t hidden_sizes[FG_MAX_HIDDEN_LAYER_COUNT];
    uint64_t seed;
    uint32_t block_count;
    double lattice_step, action_std;
    uint8_t gradient_bits;
    bool has_initial_weights;
    uint8_t initial_weights_digest[FG_HASH_SIZE];
} fg_spec;

typedef struct {
    size_t input_count, neuron_count;
    size_t parameter_offset, coefficient_offset;
    size_t activation_offset; /* Of its inputs. Its outputs follow them. */
} fg_layer;

/* A validated specification and what follows from it. */
typedef struct {
    fg_spec spec;
    uint8_t fingerprint[FG_FINGERPRINT_SIZE];
    size_t layer_count;
    fg_layer layers[FG_MAX_HIDDEN_LAYER_COUNT + 1];
    size_t parameter_count, activation_count, block_size, encoded_gradient_size;
    size_t coefficient_count; /* block_count * block_size */
} fg_model;

/* Returns NULL, or the name of a field of `spec` that is out of range. */
const char *fg_init_model(fg_model *model, const fg_spec *spec);

/* Keys and envelope */

typedef struct {
    uint64_t agent_id;
    uint8_t public_key[FG_KEY_SIZE], request_key[FG_KEY_SIZE], reply_key[FG_KEY_SIZE];
} fg_keys;

void fg_compute_hash(uint8_t hash[FG_HASH_SIZE], const void *data, size_t size);

fg_status fg_derive_keys(fg_keys *keys, const char *name, const uint8_t private_key[FG_KEY_SIZE],
                         const uint8_t server_public_key[FG_KEY_SIZE]);

/* Replaces the session keys of the device that `keys` belongs to. */
fg_status fg_set_server_key(fg_keys *keys, const uint8_t private_key[FG_KEY_SIZE],
                            const uint8_t server_public_key[FG_KEY_SIZE]);

/* `request_nonce` must be new, from a cryptographic random source. */
fg_status fg_seal_request(const fg_keys *keys, const uint8_t request_nonce[FG_NONCE_SIZE],
                          const uint8_t *plaintext, size_t plaintext_size,
                          uint8_t datagram[FG_MAX_DATAGRAM_SIZE], size_t *datagram_size);

/* The caller must check that `request_nonce` belongs to a request in flight. */
fg_status fg_open_reply(const fg_keys *keys, const uint8_t *datagram, size_t datagram_size,
                        uint8_t request_nonce[FG_NONCE_SIZE], uint8_t plaintext[FG_MAX_REPLY_SIZE],
                        size_t *plaintext_size);

/* Certificates */

typedef struct {
    uint8_t public_key[FG_KEY_SIZE], fleet_id[FG_FLEET_ID_SIZE];
} fg_root;

typedef struct {
    uint64_t generation; /* 0 if there is no certificate. */
    uint8_t server_public_key[FG_KEY_SIZE], signature[FG_SIGNATURE_SIZE];
} fg_certificate;

void fg_encode_certificate_request(uint64_t known_generation, const uint8_t nonce[FG_NONCE_SIZE],
                                   uint8_t datagram[FG_CERTIFICATE_MESSAGE_SIZE]);

/* Returns FG_MALFORMED for any other datagram. The result is unverified. */
fg_status fg_decode_certificate_reply(const uint8_t *datagram, size_t size, fg_certificate *certificate);

/* Returns true only if `root` has signed `certificate`, and its generation exceeds `known_generation`. */
bool fg_verify_certificate(const fg_root *root, const fg_certificate *certificate, uint64_t known_generation);

/* Messages */

typedef enum {
    FG_OUTCOME_APPLIED = 1,
    FG_OUTCOME_STALE,
    FG_OUTCOME_FILTERED,
    FG_OUTCOME_SUPERSEDED,
    FG_OUTCOME_CONFLICT,
    FG_OUTCOME_MALFORMED,
    FG_OUTCOME_REVOKED,
    FG_OUTCOME_EXPIRED, /* It can no longer be applied, but may once have been. Needs accepts_expired. */
    FG_OUTCOME_PENDING = 16, /* Lower codes are terminal. */
    FG_OUTCOME_PAUSED,
    FG_OUTCOME_OVERLOADED,
    FG_OUTCOME_UNKNOWN,
} fg_outcome_code;

static inline bool fg_is_terminal(fg_outcome_code code) {
    return code >= FG_OUTCOME_APPLIED && code < FG_OUTCOME_PENDING;
}

typedef enum {
    FG_SERVED,
    FG_REFUSAL_NO_QUORUM,
    FG_REFUSAL_CATCHING_UP,
    FG_REFUSAL_OVERLOADED,
    FG_REFUSAL_ADDRESS_UNVALIDATED,
    FG_REFUSAL_REPLAYED,
    FG_REFUSAL_MALFORMED,
    FG_REFUSAL_INCOMPATIBLE,
    FG_REFUSAL_REVOKED,
} fg_refusal_reason;

/* What chose the device's last action. */
typedef enum {
    FG_ACTIVITY_UNKNOWN,
    FG_ACTIVITY_LATEST_VERSION,
    FG_ACTIVITY_OLDER_VERSION,
    FG_ACTIVITY_REFUSING,
    FG_ACTIVITY_OVERRIDDEN,
    FG_ACTIVITY_OFF,
    FG_ACTIVITY_FAULTY,
    FG_ACTIVITY_UNCHANGED = 255, /* Keeps the previous report. Take no lease from the reply. */
} fg_activity;

/* The job's exploration and reward. All zero until a reply has brought them. */
typedef struct {
    uint8_t digest[FG_SETTINGS_DIGEST_SIZE];
    float action_std;
    uint8_t reward_weight_count;
    float reward_weights[FG_MAX_REWARD_WEIGHT_COUNT];
} fg_settings;

typedef struct {
    uint16_t block_index;
    const uint8_t *encoded; /* [encoded_gradient_size] */
} fg_block_gradient;

typedef struct {
    uint32_t sequence;
    size_t payload_size;
    uint8_t payload[FG_MAX_PAYLOAD_SIZE];
} fg_submission;

typedef struct {
    uint32_t sequence;
    uint8_t digest[FG_SUBMISSION_DIGEST_SIZE];
} fg_query;

typedef struct {
    uint64_t base_version, target_version;
    uint16_t first_part;
    uint8_t part_count; /* 0 if there is no fetch. */
} fg_fetch;

typedef struct {
    uint8_t size; /* 0 if there is no token. */
    uint8_t data[FG_MAX_STOP_TOKEN_SIZE];
} fg_stop_token;

typedef struct {
    uint32_t counter;
    uint8_t cookie[FG_COOKIE_SIZE];
    uint64_t highest_version_seen;
    bool waits_for_outcome, recovers_sequence;
    bool is_padded; /* To FG_MAX_DATAGRAM_SIZE sealed bytes. */
    uint8_t query_count;
    fg_query queries[FG_MAX_QUERY_COUNT];
    fg_fetch fetch;
    const fg_submission *submission; /* NULL if there is none. */
    const fg_settings *settings; /* NULL omits the status section, as required until accepts_status. */
    uint8_t fault;               /* In the status section: why gradients are withheld, or 0. */
    bool has_report;             /* Set it in each fetch and poll. */
    fg_activity activity;
    bool has_sections;        /* After FG_REFUSAL_MALFORMED, retry without. */
    fg_stop_token stop_token; /* In the section list: that of the last stop that the device has applied. */
    bool is_poll;             /* Needs has_sections, and no fetch, submission, query or recovery. */
    bool requests_addresses; /* Only in a poll. Pad it to 96 sealed bytes more than the list has. */
    const fg_root *root;     /* In the section list of a fetch: the root that the device trusts, or NULL. */
    bool accepts_expired;    /* In the section list of a submission: FG_OUTCOME_EXPIRED is understood. */
} fg_request;

typedef struct {
    uint32_t round_index, round_milliseconds, remaining_milliseconds;
    uint8_t window_rounds;
    uint16_t max_version_lag, rotation_versions;
    uint8_t slot_count;
    const uint8_t *slot_gaps;
} fg_schedule;

typedef struct {
    uint32_t sequence;
    fg_outcome_code code;
    uint64_t value;
} fg_outcome;

typedef struct {
    uint64_t base_version, target_version;
    uint8_t policy_digest[FG_HASH_SIZE];
    uint16_t part_count;
} fg_update_header;

typedef struct {
    fg_update_header header;
    uint16_t part_index;
    const uint8_t *data;
    size_t data_size;
} fg_part;

/* A refusal has only the first three fields, and stop_token. */
typedef struct {
    fg_refusal_reason refusal_reason;
    uint8_t cookie[FG_COOKIE_SIZE];
    uint32_t refusal_value;
    bool is_address_validated, has_part;
    bool is_rolled_back; /* A stop: any version may be rolled back. See fg_lease.min_valid_version. */
    uint32_t highest_sequence;
    fg_schedule schedule;
    uint8_t outcome_count;
    fg_outcome outcomes[FG_MAX_QUERY_COUNT + 1];
    fg_part part;
    bool accepts_status, has_settings;
    bool needs_settings; /* Fetch with a status section before you compute a gradient. */
    fg_settings settings;
    bool may_act; /* Act on fg_get_lease_seconds instead: replies can be reordered. */
    fg_stop_token stop_token;
    uint32_t lease_seconds;
    bool is_poll; /* It has no schedule, outcome, settings or part. */
    uint8_t address_digest[FG_ADDRESS_DIGEST_SIZE];
    uint16_t announced_list_size; /* 0 without an address summary. */
    const uint8_t *address_list;  /* [address_list_size], which is 0 unless a poll asked for it. */
    size_t address_list_size;
} fg_reply;

typedef struct {
    bool is_active;
    uint16_t udp_port, http_port;
    char host[256];
} fg_address;

/* Reads the entry of an address list at `offset`, and advances that. Returns false at the end of the list, and
 * at an invalid entry. */
bool fg_read_address(const uint8_t *list, size_t list_size, size_t *offset, fg_address *address);

/* `gradients` has one or two elements, by ascending block_index. */
fg_status fg_create_submission(const fg_model *model, uint32_t sequence, uint64_t base_version,
                               const fg_block_gradient *gradients, size_t gradient_count,
                               fg_submission *submission);

fg_query fg_create_query(const fg_submission *submission);

fg_status fg_encode_request(const fg_model *model, const fg_request *request,
                            uint8_t plaintext[FG_MAX_REQUEST_SIZE], size_t *plaintext_size);

/* `reply` points into `plaintext`. An unknown reason or outcome code is FG_MALFORMED: ignore that reply. */
fg_status fg_decode_reply(const uint8_t *plaintext, size_t plaintext_size, fg_reply *reply);

/* Makes fg_compute_score use the exploration of a reply's `settings`. The fingerprint stays. */
void fg_apply_settings(fg_model *model, const fg_settings *settings);

/* Returns the round of a slot. Requires slot_index < slot_count. */
uint64_t fg_get_slot_round(const fg_schedule *schedule, size_t slot_index);

/* Writes, in ascending order, the block of `base_version`, and the next one if it can become active before
 * that version is stale. Returns 1 or 2.
 * Pass highest_version_seen if that is higher: earlier blocks are past. */
size_t fg_select_blocks(const fg_model *model, const fg_schedule *schedule, uint64_t base_version,
                        uint16_t block_indexes[2]);

/* Permission to act. Times are milliseconds on a monotonic clock that also counts during suspension. */

typedef struct {
    int64_t expiry_time, stop_time, renewal_time;
    bool is_revoked; /* Permanent: save it. The times are invalid after a restart. */
    /* Never act on a lower version, even with a lease. Save it together with highest_version_seen. */
    uint64_t min_valid_version;
} fg_lease;

/* Starts without permission. */
void fg_init_lease(fg_lease *lease, bool is_revoked);

/* Call it with every reply and refusal. `has_fetch` and `send_time` describe the request that it answers.
 * Returns true if the device must stop acting. After a rollback, fetch until a reply renews the lease. */
bool fg_update_lease(fg_lease *lease, bool has_fetch, const fg_reply *reply, int64_t send_time, int64_t now);

/* Returns for how long the device may still act. */
uint32_t fg_get_lease_seconds(const fg_lease *lease, int64_t now);

/* Check of the measured returns, as docs/controller.md describes. Start with a zeroed structure, and set random_state
 * to a random value. With 0, only the differences between the devices' returns make their orders of episodes differ. */

enum { FG_RETURN_HISTORY_LENGTH = 256 };

typedef struct {
    uint64_t random_state;
    double evidence[2], scale, margin, first_return, returns[FG_RETURN_HISTORY_LENGTH];
    uint32_t history_count, interval_reduction, elapsed_count, unmeasured_count;
    bool is_refused, is_in_pair, pair_arm, has_first_return, follows_clear_loss, is_policy[FG_RETURN_HISTORY_LENGTH];
} fg_return_check;

#define FG_RETURN_CHECK_SIZE (FG_HASH_SIZE + sizeof(fg_return_check))

/* Save the data after each episode, and decode it after a restart on the same platform. A failure changes nothing. */
void fg_encode_return_check(const fg_return_check *check, uint8_t data[FG_RETURN_CHECK_SIZE]);
fg_status fg_decode_return_check(fg_return_check *check, const uint8_t *data, size_t size);

/* Returns false if the next episode must run the fallback. */
bool fg_allows_policy(const fg_return_check *check);

/* Call it after each episode in which the policy acted whenever fg_allows_policy was true. */
void fg_record_episode(fg_return_check *check, double episode_return);

/* Call it after each episode in which the device had no policy or no permission to act. */
void fg_record_reference(fg_return_check *check, double episode_return);

/* Download of an update */

typedef struct {
    uint64_t held_version; /* The newest verified version. */
    uint8_t *data;
    bool *is_part_received;
    size_t max_part_count;
    fg_update_header header; /* part_count is 0 until a part arrives. */
    size_t received_count, data_size;
} fg_download;

/* Returns the part count of an update of every block at k = 32, the largest that an optimal k can give. */
size_t fg_get_max_part_count(const fg_model *model);

/* data[max_part_count * FG_PART_SIZE], is_part_received[max_part_count] */
void fg_init_download(fg_download *download, uint64_t held_version, uint8_t *data, bool *is_part_received,
                      size_t max_part_count);

/* Stores a part. A part of a newer update restarts the download; duplicate and obsolete parts are ignored. */
fg_status fg_add_part(fg_download *download, const fg_part *part);

/* Returns the fetch for the first run of missing parts. Its part_count is 0 if the download is complete. */
fg_fetch fg_plan_fetch(const fg_download *download);

/* Policy. coefficients[coefficient_count] holds the blocks in order. */

void fg_compute_policy_digest(const fg_model *model, const int32_t *coefficients,
                              uint8_t digest[FG_HASH_SIZE]);

/* Adds `update` to its base, `coefficients`, and verifies the result. A failure leaves them unchanged. */
fg_status fg_apply_update(const fg_model *model, const uint8_t *update, size_t update_size,
                          const uint8_t policy_digest[FG_HASH_SIZE], int32_t *coefficients);

/* Writes parameters[parameter_count], using workspace[block_count]. initial_parameters[parameter_count] is
 * verified against initial_weights_digest, and must be NULL if the specification has none. */
fg_status fg_reconstruct_parameters(const fg_model *model, const int32_t *coefficients,
                                    const float *initial_parameters, int64_t *workspace, float *parameters);

/* Network */

/* Writes activations[activation_count], and returns the linear outputs: its last action_size elements.
 * `observation` is scaled: (value - observation_offset) / observation_scale, as in the provisioning file. */
const float *fg_run_network(const fg_model *model, const float *parameters, const float *observation,
                            float *activations);

/* Writes the deployed action: action_size values, or one index if it is discrete. Returns false, and writes
 * nothing, if an output is not finite. */
bool fg_select_action(const fg_model *model, const float *outputs, float *action);

/* Writes score[action_size] for an unclipped exploring sample: action_size values, or one index. */
void fg_compute_score(const fg_model *model, const float *outputs, const float *sample, float *score);

/* Adds weight * d log density / d parameter of one step to gradient[parameter_count]. It overwrites the
 * `activations` that fg_run_network wrote for that step. */
void fg_accumulate_gradient(const fg_model *model, const float *parameters, const float *score, float weight,
                            float *activations, float *gradient);

/* Gradient */

/* Projects gradient[parameter_count] to block_gradient[block_size]. */
fg_status fg_project_gradient(const fg_model *model, const float *gradient, uint32_t block_index,
                              float *block_gradient);

/* Writes encoded[encoded_gradient_size]. Draw `dither` uniformly for each gradient. */
void fg_encode_gradient(const fg_model *model, const float *block_gradient, uint8_t dither, uint8_t *encoded);

#endif
