/* The state directory. Its files are checksummed images of structures, so they are specific to one ABI. */
#ifndef FLEETGRAD_STORE_H
#define FLEETGRAD_STORE_H

#include "fleetgrad_client.h"
#include "provisioning.h"

#define FOREIGN_STATE_ERROR " has another format_version, name or spec; use another state_directory"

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
    /* Stays below a rollback until a fetch has printed its result, so the cluster repeats the flag. */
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
    record_header header;
    fg_address_list list;
} address_record;

typedef struct {
    record_header header;
    fg_certificate certificate;
} certificate_record;

typedef struct {
    record_header header;
    fg_fetched_head head;
} head_record;

enum {
    MAX_HISTORY_COUNT = 256
};

typedef struct {
    uint64_t base_version;
    uint8_t gradient_hash[FG_HASH_SIZE];
    fg_outcome outcome;
} history_entry;

/* The decided submissions before the latest one, oldest first. */
typedef struct {
    record_header header;
    uint64_t min_complete_version; /* No applied entry from this base_version on was evicted. */
    size_t entry_count;
    history_entry entries[MAX_HISTORY_COUNT];
} history_record;

typedef struct {
    bool is_memory_only; /* The directory is not locked, or has another cluster's records. None is written. */
    bool is_session_outdated, is_policy_outdated; /* The file differs from the record. */
    int lock_descriptor;
    const char *directory;
    revocation_record *revocation;
    job_record *job;
    address_record *addresses;
    head_record *head; /* Of the last printed fetch. */
    certificate_record *certificate; /* As saved. */
    bool is_policy_from_old_key;     /* As saved. */
    session_record *session;
    history_record *history;
    uint8_t expired_checksum[FG_HASH_SIZE]; /* Of the saved list of expired outcomes. */
    policy_record *policy;
    size_t policy_size;
} state_store;

record_owner get_record_owner(const provisioning *device);

/* Creates or loads the directory, and locks it. Returns false if another process has the lock. A failure of
 * the disk is only a warning, and a damaged file counts as absent. What was saved under another
 * server_public_key is discarded, except for the submissions to the same cluster. */
bool open_store(state_store *store, const char *directory, const provisioning *device);

/* Returns false, and makes the store memory-only, if its lock file was deleted or replaced. */
bool check_store_lock(state_store *store);

/* Requires lock_descriptor < 0, because closing any descriptor of the file releases its lock. */
bool can_open_lock_file(const state_store *store);

fg_client_state get_saved_state(const state_store *store);

/* Writes the records that have changed. Returns false if the session stays in memory. */
bool save_state(state_store *store, const fg_client_state *state);

/* These return false if the record stays in memory. */
bool retry_session_save(state_store *store);
bool save_revocation(state_store *store);
bool save_history(state_store *store);
bool save_addresses(state_store *store);
bool save_head(state_store *store);

/* A marker is an empty file, so it needs no data block. `name` starts with a slash. */
#define ROLLBACK_MARKER "/rollback" /* No fetch has printed a valid version since a rollback. */

bool has_marker(const state_store *store, const char *name);

/* Creates or deletes it durably. A failure is only a warning, and returns false. */
bool set_marker(const state_store *store, const char *name, bool should_exist);

#endif
