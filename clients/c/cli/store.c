#include "store.h"

#include "system.h"

#include <errno.h>
#include <fcntl.h>
#include <sodium.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#define REVOCATION_MARKER "/revoked" /* Holds even if revocation_record does not fit the disk. */
#define OLD_KEY_MARKER "/policy-from-old-key"

enum {
    STORE_FORMAT_VERSION = 1
};

typedef struct {
    record_header header;
    uint8_t server_public_key[FG_KEY_SIZE];
} server_record;

typedef struct {
    record_header header;
    uint8_t fleet_id[FG_FLEET_ID_SIZE];
} fleet_record;

/* Release 0.8.0 cannot print FG_OUTCOME_EXPIRED. So the other records store it as FG_OUTCOME_STALE, which
 * that release gets from the cluster too, and this one has the sequence numbers of those outcomes. */
typedef struct {
    record_header header;
    uint32_t sequences[MAX_HISTORY_COUNT + 1]; /* In the order of get_outcome. 0 for any other outcome. */
} expired_record;

record_owner get_record_owner(const provisioning *device) {
    record_owner owner = {.format_version = STORE_FORMAT_VERSION, .agent_id = device->keys.agent_id};
    memcpy(owner.fingerprint, device->model.fingerprint, FG_FINGERPRINT_SIZE);
    return owner;
}

static int open_lock_file(const char *path) {
    return open(path, O_RDWR | O_CREAT, 0600);
}

bool can_open_lock_file(const state_store *store) {
    char *path = join_strings(store->directory, "/lock");
    int descriptor = open_lock_file(path);
    free(path);
    if (descriptor >= 0)
        close(descriptor);
    return descriptor >= 0;
}

/* Returns false if another process has locked the directory, or any byte of the lock file. */
static bool lock_directory(state_store *store) {
    const char *directory = store->directory;
    /* ENOENT and ENOTDIR mean a wrong argument, not a failed disk. */
    if (mkdir(directory, 0700) == 0 ? !sync_parent_directory(directory) : errno != EEXIST)
        report_file_error("create state_directory", directory, errno == ENOENT || errno == ENOTDIR);
    /* This lock also works on a read-only disk. Earlier releases take only the one below. */
    int directory_descriptor = open(directory, O_RDONLY | O_DIRECTORY);
    if (directory_descriptor >= 0 && flock(directory_descriptor, LOCK_EX | LOCK_NB) != 0 && errno == EAGAIN) {
        close(directory_descriptor);
        return false;
    }
    char *path = join_strings(directory, "/lock");
    store->lock_descriptor = open_lock_file(path);
    store->is_memory_only = store->lock_descriptor < 0;
    if (store->is_memory_only)
        report_file_error("open", path, errno == ENOTDIR);
    free(path);
    struct flock lock = {.l_type = F_WRLCK, .l_whence = SEEK_SET};
    if (store->is_memory_only || fcntl(store->lock_descriptor, F_SETLK, &lock) == 0)
        return true;
    if (errno != EAGAIN && errno != EACCES)
        report_file_error("lock state_directory", directory, true);
    close(store->lock_descriptor);
    close(directory_descriptor);
    return false;
}

bool check_store_lock(state_store *store) {
    struct stat status;
    if (store->lock_descriptor < 0 || fstat(store->lock_descriptor, &status) != 0)
        return true;
    ino_t locked_inode = status.st_ino;
    char *path = join_strings(store->directory, "/lock");
    bool is_replaced = stat(path, &status) == 0 ? status.st_ino != locked_inode : errno == ENOENT;
    free(path);
    if (is_replaced) {
        close(store->lock_descriptor);
        store->lock_descriptor = -1;
        store->is_memory_only = true;
    }
    return !is_replaced;
}

bool has_marker(const state_store *store, const char *name) {
    char *path = join_strings(store->directory, name);
    bool exists = access(path, F_OK) == 0;
    free(path);
    return exists;
}

bool set_marker(const state_store *store, const char *name, bool should_exist) {
    if (has_marker(store, name) == should_exist)
        return true;
    char *path = join_strings(store->directory, name);
    bool is_set = should_exist ? create_empty_file(path) : unlink(path) == 0 && sync_parent_directory(path);
    if (!is_set && !should_exist)
        report_file_error("delete", path, false);
    free(path);
    return is_set;
}

static void compute_checksum(const void *record, size_t size, uint8_t checksum[FG_HASH_SIZE]) {
    fg_compute_hash(checksum, (const uint8_t *)record + FG_HASH_SIZE, size - FG_HASH_SIZE);
}

/* Returns the saved record, or NULL if it is absent, damaged or unreadable. */
static void *read_record(state_store *store, const char *path, size_t expected_size,
                         const record_owner *owner, bool is_replaceable) {
    FILE *file = fopen(path, "rb");
    if (!file && errno == ENOENT)
        return NULL;
    struct stat status;
    bool is_read = file && fstat(fileno(file), &status) == 0;
    size_t size = is_read ? (size_t)status.st_size : 0;
    record_header *record = allocate_zeroed(1, size + 1);
    is_read = is_read && fread(record, 1, size, file) == size;
    if (!is_read) {
        report_file_error("read", path, false);
        store->is_memory_only |= !is_replaceable;
    }
    if (file)
        fclose(file);
    uint8_t checksum[FG_HASH_SIZE];
    if (size >= sizeof *record)
        compute_checksum(record, size, checksum);
    if (size < sizeof *record || memcmp(checksum, record->checksum, FG_HASH_SIZE) != 0) {
        if (is_read)
            report_warning("ignoring %s, whose checksum is wrong", path);
        free(record);
        return NULL;
    }
    if (size != expected_size || memcmp(&record->owner, owner, sizeof *owner) != 0)
        exit_with_error("%s" FOREIGN_STATE_ERROR, path);
    return record;
}

/* A fetch restores a record that `is_replaceable`. Any other unreadable record must not be overwritten. */
static void *load_record(state_store *store, const char *name, size_t size, const record_owner *owner,
                         bool is_replaceable) {
    char *path = join_strings(store->directory, name);
    record_header *record = read_record(store, path, size, owner, is_replaceable);
    free(path);
    if (!record) {
        record = allocate_zeroed(1, size);
        record->owner = *owner;
    }
    return record;
}

static bool save_record(const state_store *store, const char *name, void *record, size_t size) {
    compute_checksum(record, size, ((record_header *)record)->checksum);
    char *path = join_strings(store->directory, name);
    bool is_saved = !store->is_memory_only && replace_file(path, record, size, false);
    free(path);
    return is_saved;
}

/* `index` is at most the history's entry_count. */
static fg_outcome *get_outcome(const state_store *store, size_t index) {
    return index ? &store->history->entries[index - 1].outcome : &store->session->outcome;
}

static void restore_expired_outcomes(const state_store *store, const expired_record *expired) {
    for (size_t index = 0; index <= store->history->entry_count; index++) {
        fg_outcome *outcome = get_outcome(store, index);
        for (size_t other = 0; other <= MAX_HISTORY_COUNT && outcome->code == FG_OUTCOME_STALE; other++)
            if (expired->sequences[other] && expired->sequences[other] == outcome->sequence)
                outcome->code = FG_OUTCOME_EXPIRED;
    }
}

/* Saves the session or the history. The expired_record is saved first, so no start reads EXPIRED as STALE. */
static bool save_outcome_record(state_store *store, const char *name, void *record, size_t size) {
    expired_record expired = {.header.owner = store->session->header.owner};
    for (size_t index = 0; index <= store->history->entry_count; index++) {
        fg_outcome *outcome = get_outcome(store, index);
        if (outcome->code == FG_OUTCOME_EXPIRED) {
            expired.sequences[index] = outcome->sequence;
            outcome->code = FG_OUTCOME_STALE;
        }
    }
    uint8_t digest[FG_HASH_SIZE] = {0};
    bool is_saved = sodium_is_zero((const uint8_t *)expired.sequences, sizeof expired.sequences);
    if (!is_saved) {
        compute_checksum(&expired, sizeof expired, digest);
        is_saved = memcmp(digest, store->expired_checksum, sizeof digest) == 0 ||
                   save_record(store, "/expired", &expired, sizeof expired);
    }
    if (is_saved)
        memcpy(store->expired_checksum, digest, sizeof digest);
    is_saved = is_saved && save_record(store, name, record, size);
    restore_expired_outcomes(store, &expired);
    return is_saved;
}

static bool save_session(state_store *store) {
    return save_outcome_record(store, "/session", store->session, sizeof *store->session);
}

static bool save_job(state_store *store) {
    return save_record(store, "/job", store->job, sizeof *store->job);
}

static bool save_policy(state_store *store) {
    return save_record(store, "/policy", store->policy, store->policy_size);
}

bool save_history(state_store *store) {
    return save_outcome_record(store, "/history", store->history, sizeof *store->history);
}

bool save_addresses(state_store *store) {
    return save_record(store, "/addresses", store->addresses, sizeof *store->addresses);
}

bool save_head(state_store *store) {
    return save_record(store, "/head", store->head, sizeof *store->head);
}

static bool save_revocation_record(state_store *store, bool is_revoked) {
    store->revocation->is_revoked = is_revoked;
    return save_record(store, "/revocation", store->revocation, sizeof *store->revocation);
}

bool save_revocation(state_store *store) {
    bool has_revocation_marker = set_marker(store, REVOCATION_MARKER, true);
    return save_revocation_record(store, true) || has_revocation_marker;
}

/* Outcomes are valid in one cluster only. Within it they outlast every key, so that no gradient is applied
 * twice. A forged outcome affects only its own gradient. */
static void reset_submissions(state_store *store, bool is_same_cluster) {
    session_record *session = store->session;
    if (!is_same_cluster) {
        *session = (session_record){.header = session->header,
                                    .last_counter = session->last_counter,
                                    .last_sequence = session->last_sequence};
        *store->history = (history_record){.header = session->header};
    }
    session->highest_version_seen = store->history->min_complete_version = 0;
    if (!fg_is_terminal(session->outcome.code))
        session->outcome = (fg_outcome){.code = FG_OUTCOME_UNKNOWN};
}

/* Versions are valid in one cluster only, and the holder of a leaked key can forge them. */
static bool discard_cluster_state(state_store *store, bool is_same_cluster) {
    session_record *session = store->session;
    reset_submissions(store, is_same_cluster);
    memset(store->policy, 0, store->policy_size);
    store->policy->header = session->header;
    *store->job = (job_record){.header = session->header};
    store->revocation->is_revoked = false;
    *store->addresses = (address_record){.header = session->header};
    return set_marker(store, "/permission", false) && set_marker(store, REVOCATION_MARKER, false) &&
           save_session(store) && save_policy(store) && save_job(store) && save_history(store) &&
           save_revocation_record(store, false) && set_marker(store, "/addresses", false);
}

/* Releases up to 0.3.0 saved no server_record, so their state is assigned to the current key. */
static void bind_to_server_key(state_store *store, const provisioning *device) {
    const uint8_t *server_public_key = device->server_public_key;
    server_record *server =
        load_record(store, "/server", sizeof *server, &store->session->header.owner, false);
    fleet_record *fleet = load_record(store, "/fleet", sizeof *fleet, &store->session->header.owner, true);
    bool is_saved_fleet = memcmp(fleet->fleet_id, device->root.fleet_id, sizeof fleet->fleet_id) == 0;
    const uint8_t *certified_key = store->certificate->certificate.server_public_key;
    if (memcmp(server->server_public_key, server_public_key, FG_KEY_SIZE) != 0) {
        bool has_old_state = !sodium_is_zero(server->server_public_key, FG_KEY_SIZE) &&
                             memcmp(certified_key, server_public_key, FG_KEY_SIZE) != 0;
        if (has_old_state) {
            /* State of 0.8.0 or without a root names no fleet. A key of generation 0 replaces no other. */
            bool is_fleet_unknown = sodium_is_zero(fleet->fleet_id, sizeof fleet->fleet_id);
            bool is_same_cluster =
                device->has_root && (is_fleet_unknown ? device->key_generation > 0 : is_saved_fleet);
            report_warning("server_public_key changed; discarding the policy%s",
                           is_same_cluster ? "" : " and the submission");
            has_old_state = !discard_cluster_state(store, is_same_cluster);
        }
        /* Saved last, so that the next start repeats an interrupted discard. */
        memcpy(server->server_public_key, server_public_key, FG_KEY_SIZE);
        if (has_old_state || !save_record(store, "/server", server, sizeof *server))
            store->is_memory_only = true;
    }
    if (device->has_root && !is_saved_fleet) {
        memcpy(fleet->fleet_id, device->root.fleet_id, sizeof fleet->fleet_id);
        save_record(store, "/fleet", fleet, sizeof *fleet);
    }
    free(fleet);
    free(server);
}

bool open_store(state_store *store, const char *directory, const provisioning *device) {
    *store = (state_store){
        .directory = directory,
        .policy_size = sizeof *store->policy + device->model.coefficient_count * sizeof(int32_t),
    };
    if (!lock_directory(store))
        return false;
    record_owner owner = get_record_owner(device);
    store->session = load_record(store, "/session", sizeof *store->session, &owner, false);
    store->policy = load_record(store, "/policy", store->policy_size, &owner, true);
    store->job = load_record(store, "/job", sizeof *store->job, &owner, true);
    store->addresses = load_record(store, "/addresses", sizeof *store->addresses, &owner, true);
    store->revocation = load_record(store, "/revocation", sizeof *store->revocation, &owner, false);
    store->revocation->is_revoked |= has_marker(store, REVOCATION_MARKER);
    store->history = load_record(store, "/history", sizeof *store->history, &owner, false);
    store->head = load_record(store, "/head", sizeof *store->head, &owner, true);
    expired_record *expired = load_record(store, "/expired", sizeof *expired, &owner, false);
    restore_expired_outcomes(store, expired);
    memcpy(store->expired_checksum, expired->header.checksum, FG_HASH_SIZE);
    free(expired);
    store->certificate = load_record(store, "/certificate", sizeof *store->certificate, &owner, false);
    store->is_policy_from_old_key = has_marker(store, OLD_KEY_MARKER);
    /* Only a misused key takes the counter this far. With a new key it must start again. */
    if (store->session->last_counter > UINT32_MAX / 2)
        store->session->last_counter = 0;
    bind_to_server_key(store, device);
    return true;
}

fg_client_state get_saved_state(const state_store *store) {
    const session_record *session = store->session;
    fg_client_state state = {.last_counter = session->last_counter,
                             .last_sequence = session->last_sequence,
                             .highest_version_seen = session->highest_version_seen,
                             .policy_version = store->policy->version,
                             .is_revoked = store->revocation->is_revoked,
                             .accepts_status = store->job->accepts_status,
                             .settings = store->job->settings,
                             .submission = session->submission,
                             .outcome = session->outcome,
                             .certificate = store->certificate->certificate,
                             .is_policy_from_old_key = store->is_policy_from_old_key};
    memcpy(state.cookie, session->cookie, FG_COOKIE_SIZE);
    return state;
}

/* Returns true if the session has changed. Every new submission has another sequence number. */
static bool update_session(session_record *session, const fg_client_state *state) {
    if (session->last_counter == state->last_counter && session->outcome.code == state->outcome.code &&
        session->submission.sequence == state->submission.sequence &&
        session->highest_version_seen == state->highest_version_seen &&
        memcmp(session->cookie, state->cookie, FG_COOKIE_SIZE) == 0)
        return false;
    session->last_counter = state->last_counter;
    session->last_sequence = state->last_sequence;
    memcpy(session->cookie, state->cookie, FG_COOKIE_SIZE);
    session->highest_version_seen = state->highest_version_seen;
    session->submission = state->submission;
    session->outcome = state->outcome;
    return true;
}

/* The certificate is saved last, so no start finds it with a record of the old key. A failure is repeated. */
static void save_new_key(state_store *store, const fg_client_state *state) {
    certificate_record record = {store->certificate->header, state->certificate};
    store->is_policy_from_old_key |= state->is_policy_from_old_key;
    if (!store->is_memory_only && set_marker(store, OLD_KEY_MARKER, store->is_policy_from_old_key) &&
        (state->is_policy_from_old_key || save_policy(store)) && save_session(store) && save_job(store) &&
        save_history(store) && save_addresses(store) &&
        set_marker(store, REVOCATION_MARKER, state->is_revoked) &&
        save_revocation_record(store, state->is_revoked) &&
        save_record(store, "/certificate", &record, sizeof record))
        *store->certificate = record;
}

bool save_state(state_store *store, const fg_client_state *state) {
    /* The settings are saved before the version that they belong to. */
    job_record *job = store->job;
    if (job->accepts_status != state->accepts_status ||
        memcmp(job->settings.digest, state->settings.digest, FG_SETTINGS_DIGEST_SIZE) != 0) {
        job->accepts_status = state->accepts_status;
        job->settings = state->settings;
        save_job(store);
    }
    if (store->is_policy_outdated || store->policy->version != state->policy_version) {
        store->policy->version = state->policy_version;
        store->is_policy_outdated = false;
        save_policy(store);
    }
    if (store->is_policy_from_old_key && !state->is_policy_from_old_key)
        store->is_policy_from_old_key = !(save_policy(store) && set_marker(store, OLD_KEY_MARKER, false));
    if (update_session(store->session, state))
        store->is_session_outdated = !save_session(store);
    if (state->certificate.generation &&
        memcmp(&state->certificate, &store->certificate->certificate, sizeof state->certificate) != 0)
        save_new_key(store, state);
    return !store->is_session_outdated && !store->is_memory_only;
}

bool retry_session_save(state_store *store) {
    if (store->is_session_outdated)
        store->is_session_outdated = !save_session(store);
    return !store->is_session_outdated && !store->is_memory_only;
}
