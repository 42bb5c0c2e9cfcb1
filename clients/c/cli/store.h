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

/* What the last fetch command reported. Every request with a fetch replaces the cluster's copy. */
typedef struct {
    record_header header;
    uint8_t fault, activity, is_recorded;
    uint32_t last_counter; /* If the session's differs, a request that is not recorded here was sent. */
} report_record;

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
    bool is_fetch;       /* If true, every failure of the disk is only a warning. */
    bool is_memory_only; /* The directory is not locked, or has another cluster's records. None is written. */
    int lock_descriptor;
    const char *directory;
    const uint8_t *server_public_key;
    char *session_path, *policy_path, *job_path, *revocation_path, *history_path, *server_path;
    char *report_path;
    report_record *report;
    revocation_record *revocation;
    job_record *job;
    session_record *session;
    history_record *history;
    policy_record *policy;
    size_t policy_size;
} state_store;

/* Creates or loads the directory, and locks it. One fetch and one submit can have it open together. A damaged
 * file counts as absent. What was saved under another server_public_key is discarded. */
void open_store(state_store *store, const char *directory, const provisioning *device, bool is_fetch);

/* A command holds the lock except while it waits. relock_store loads what the other one has changed. */
void unlock_store(state_store *store);
void relock_store(state_store *store);

/* These return false if the record stays in memory. */
bool save_session(state_store *store);
bool save_policy(state_store *store);
bool save_job(state_store *store);
bool save_revocation(state_store *store);
bool save_report(state_store *store);
bool save_history(state_store *store);

/* A marker is an empty file, so it needs no data block. `name` starts with a slash. */
#define PERMISSION_MARKER "/permission" /* A fetch has printed a lease, and no stop has arrived since. */
#define RENEWAL_MARKER "/renewal"       /* No stop has arrived since the running download began. */
#define ROLLBACK_MARKER "/rollback"     /* A fetch saved a policy after ROLLED_BACK, and did not complete. */
#define REVOCATION_MARKER "/revoked"    /* Holds even if revocation_record does not fit the disk. */

bool has_marker(const state_store *store, const char *name);

/* Creates or deletes it durably. A failure is only a warning, and returns false. */
bool set_marker(const state_store *store, const char *name, bool should_exist);

#endif
