/* The state directory. Its files are checksummed images of structures, so they are specific to one ABI. */
#ifndef FLEETGRAD_STORE_H
#define FLEETGRAD_STORE_H

#include "provisioning.h"

typedef struct {
    uint32_t format_version;
    uint8_t fingerprint[FG_FINGERPRINT_SIZE];
    uint64_t agent_id;
} record_owner;

typedef struct {
    uint8_t checksum[FG_HASH_SIZE]; /* Of the rest of the record. */
    record_owner owner;
} record_header;

typedef struct {
    record_header header;
    uint32_t last_counter, last_sequence;
    uint8_t cookie[FG_COOKIE_SIZE];
    uint64_t highest_version_seen;
    /* The latest submission, if its sequence is not 0, and the input that it was created from. */
    fg_submission submission;
    uint64_t base_version;
    uint8_t gradient_hash[FG_HASH_SIZE];
    fg_outcome outcome;
} session_record;

typedef struct {
    record_header header;
    uint64_t version;
    int32_t coefficients[];
} policy_record;

typedef struct {
    record_header header;
    bool accepts_status;
    fg_settings settings;
} job_record;

typedef struct {
    record_header header;
    bool is_revoked;
} revocation_record;

typedef struct {
    bool requires_writes; /* If false, a failed write is only a warning. */
    char *session_path, *policy_path, *job_path, *revocation_path;
    revocation_record *revocation;
    job_record *job;
    session_record *session;
    policy_record *policy;
    size_t policy_size;
} state_store;

/* Creates or loads the directory, and locks it until the process exits. A damaged file counts as absent.
 * The policy and the submission that were saved under another server_public_key are discarded. */
void open_store(state_store *store, const char *directory, const provisioning *device);
void save_session(state_store *store);
void save_policy(state_store *store);
void save_job(state_store *store);
void save_revocation(state_store *store);

#endif
