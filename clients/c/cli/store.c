#include "store.h"

#include "system.h"

#include <errno.h>
#include <fcntl.h>
#include <sodium.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

enum {
    STORE_FORMAT_VERSION = 1
};

typedef struct {
    record_header header;
    uint8_t server_public_key[FG_KEY_SIZE];
} server_record;

/* The bytes of the lock file. A command locks its own one until it exits. */
enum {
    RECORDS_LOCK_OFFSET,
    FETCH_LOCK_OFFSET,
    SUBMIT_LOCK_OFFSET
};

static bool set_lock(const state_store *store, int command, short type, off_t offset) {
    struct flock lock = {.l_type = type, .l_whence = SEEK_SET, .l_start = offset, .l_len = 1};
    return fcntl(store->lock_descriptor, command, &lock) == 0;
}

static void set_records_lock(const state_store *store, short type) {
    if (store->lock_descriptor >= 0 && !set_lock(store, F_SETLKW, type, RECORDS_LOCK_OFFSET))
        exit_with_error("cannot lock state_directory=%s: %s", store->directory, strerror(errno));
}

static void lock_directory(state_store *store) {
    const char *directory = store->directory;
    /* ENOENT and ENOTDIR mean a wrong argument, not a failed disk. */
    if ((mkdir(directory, 0700) != 0 && errno != EEXIST) || !sync_parent_directory(directory))
        report_file_error("create state_directory", directory,
                          !store->is_fetch || errno == ENOENT || errno == ENOTDIR);
    char *path = join_strings(directory, "/lock");
    store->lock_descriptor = open(path, O_RDWR | O_CREAT, 0600);
    store->is_memory_only = store->lock_descriptor < 0;
    if (store->is_memory_only)
        report_file_error("open", path, !store->is_fetch || errno == ENOTDIR);
    else if (!set_lock(store, F_SETLK, F_WRLCK, store->is_fetch ? FETCH_LOCK_OFFSET : SUBMIT_LOCK_OFFSET))
        exit_with_error("state_directory=%s is in use by another process: %s", directory, strerror(errno));
    set_records_lock(store, F_WRLCK);
    free(path);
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
    int result = should_exist ? creat(path, 0600) : unlink(path);
    if (should_exist && result >= 0)
        close(result);
    bool is_set = result >= 0 && sync_parent_directory(path);
    if (!is_set)
        report_file_error(should_exist ? "create" : "delete", path, false);
    free(path);
    return is_set;
}

static void compute_checksum(const void *record, size_t size, uint8_t checksum[FG_HASH_SIZE]) {
    fg_compute_hash(checksum, (const uint8_t *)record + FG_HASH_SIZE, size - FG_HASH_SIZE);
}

/* Returns the saved record, or NULL if it is absent or damaged, or if a fetch cannot read it. */
static void *read_record(state_store *store, const char *path, size_t expected_size,
                         const record_owner *owner) {
    FILE *file = fopen(path, "rb");
    if (!file && errno == ENOENT)
        return NULL;
    struct stat status;
    bool is_read = file && fstat(fileno(file), &status) == 0;
    size_t size = is_read ? (size_t)status.st_size : 0;
    record_header *record = allocate_zeroed(1, size + 1);
    is_read = is_read && fread(record, 1, size, file) == size;
    if (!is_read) {
        report_file_error("read", path, !store->is_fetch);
        /* A fetch can replace only these three. Another record must not be overwritten. */
        store->is_memory_only |=
            path != store->policy_path && path != store->job_path && path != store->report_path;
    }
    if (file)
        fclose(file);
    uint8_t checksum[FG_HASH_SIZE];
    if (size >= sizeof *record)
        compute_checksum(record, size, checksum);
    if (size < sizeof *record || memcmp(checksum, record->checksum, FG_HASH_SIZE) != 0) {
        if (is_read)
            fprintf(stderr, "warning: ignoring %s, whose checksum is wrong\n", path);
        free(record);
        return NULL;
    }
    if (size != expected_size || memcmp(&record->owner, owner, sizeof *owner) != 0)
        exit_with_error("%s has another format_version, name or spec; use another state_directory", path);
    return record;
}

static void *load_record(state_store *store, const char *path, size_t size, const record_owner *owner) {
    record_header *record = read_record(store, path, size, owner);
    if (!record) {
        record = allocate_zeroed(1, size);
        record->owner = *owner;
    }
    return record;
}

static bool write_record(const state_store *store, const char *path, void *record, size_t size,
                         bool is_required) {
    compute_checksum(record, size, ((record_header *)record)->checksum);
    return !store->is_memory_only && replace_file(path, record, size, is_required);
}

static bool save_record(const state_store *store, const char *path, void *record, size_t size) {
    return write_record(store, path, record, size, !store->is_fetch);
}

/* Versions and outcomes are valid in one cluster only, and the holder of a leaked key can forge them. */
static bool discard_cluster_state(state_store *store) {
    session_record *session = store->session;
    *session = (session_record){.header = session->header,
                                .last_counter = session->last_counter,
                                .last_sequence = session->last_sequence};
    memset(store->policy, 0, store->policy_size);
    store->policy->header = session->header;
    *store->job = (job_record){.header = session->header};
    *store->history = (history_record){.header = session->header};
    store->revocation->is_revoked = false;
    return set_marker(store, PERMISSION_MARKER, false) && set_marker(store, REVOCATION_MARKER, false) &&
           save_session(store) && save_policy(store) && save_job(store) && save_history(store) &&
           save_revocation(store);
}

/* Releases up to 0.3.0 saved no server_record, so their state is assigned to the current key. */
static void bind_to_server_key(state_store *store) {
    server_record *server =
        load_record(store, store->server_path, sizeof *server, &store->session->header.owner);
    if (memcmp(server->server_public_key, store->server_public_key, FG_KEY_SIZE) != 0) {
        bool has_old_state = !sodium_is_zero(server->server_public_key, FG_KEY_SIZE);
        if (has_old_state) {
            fprintf(stderr, "warning: server_public_key changed; discarding the policy and the submission\n");
            has_old_state = !discard_cluster_state(store);
        }
        /* Saved last, so that the next start repeats an interrupted discard. */
        memcpy(server->server_public_key, store->server_public_key, FG_KEY_SIZE);
        if (has_old_state || !save_record(store, store->server_path, server, sizeof *server))
            store->is_memory_only = true;
    }
    free(server);
}

void open_store(state_store *store, const char *directory, const provisioning *device, bool is_fetch) {
    *store = (state_store){
        .is_fetch = is_fetch,
        .directory = directory,
        .server_public_key = device->server_public_key,
        .session_path = join_strings(directory, "/session"),
        .policy_path = join_strings(directory, "/policy"),
        .job_path = join_strings(directory, "/job"),
        .revocation_path = join_strings(directory, "/revocation"),
        .history_path = join_strings(directory, "/history"),
        .report_path = join_strings(directory, "/report"),
        .server_path = join_strings(directory, "/server"),
        .policy_size = sizeof *store->policy + device->model.coefficient_count * sizeof(int32_t),
    };
    lock_directory(store);
    record_owner owner = {.format_version = STORE_FORMAT_VERSION, .agent_id = device->keys.agent_id};
    memcpy(owner.fingerprint, device->model.fingerprint, FG_FINGERPRINT_SIZE);
    store->session = load_record(store, store->session_path, sizeof *store->session, &owner);
    store->policy = load_record(store, store->policy_path, store->policy_size, &owner);
    store->job = load_record(store, store->job_path, sizeof *store->job, &owner);
    store->revocation = load_record(store, store->revocation_path, sizeof *store->revocation, &owner);
    store->revocation->is_revoked |= has_marker(store, REVOCATION_MARKER);
    store->history = load_record(store, store->history_path, sizeof *store->history, &owner);
    store->report = load_record(store, store->report_path, sizeof *store->report, &owner);
    /* Only a misused key takes the counter this far. With a new key it must start again. */
    if (store->session->last_counter > UINT32_MAX / 2)
        store->session->last_counter = 0;
    bind_to_server_key(store);
}

void unlock_store(state_store *store) {
    set_records_lock(store, F_UNLCK);
}

/* A fetch owns highest_version_seen, and a submit the submission. They share the counter. */
static void merge_session(state_store *store, session_record *saved) {
    session_record *session = store->session;
    if (saved->last_counter > session->last_counter && saved->last_counter <= UINT32_MAX / 2)
        session->last_counter = saved->last_counter;
    if (!store->is_fetch) {
        session->highest_version_seen = saved->highest_version_seen;
        return;
    }
    saved->last_counter = session->last_counter;
    saved->highest_version_seen = session->highest_version_seen;
    memcpy(saved->cookie, session->cookie, FG_COOKIE_SIZE);
    *session = *saved;
}

void relock_store(state_store *store) {
    set_records_lock(store, F_WRLCK);
    if (store->is_memory_only)
        return;
    const record_owner *owner = &store->session->header.owner;
    server_record *server = read_record(store, store->server_path, sizeof *server, owner);
    if (server && memcmp(server->server_public_key, store->server_public_key, FG_KEY_SIZE) != 0)
        exit_with_error("another command opened state_directory=%s with another server_public_key",
                        store->directory);
    session_record *saved = read_record(store, store->session_path, sizeof *saved, owner);
    if (saved)
        merge_session(store, saved);
    if (!store->is_fetch) {
        free(store->report);
        store->report = load_record(store, store->report_path, sizeof *store->report, owner);
    }
    free(saved);
    free(server);
}

bool save_session(state_store *store) {
    return save_record(store, store->session_path, store->session, sizeof *store->session);
}

bool save_job(state_store *store) {
    return save_record(store, store->job_path, store->job, sizeof *store->job);
}

bool save_revocation(state_store *store) {
    return save_record(store, store->revocation_path, store->revocation, sizeof *store->revocation);
}

bool save_report(state_store *store) {
    bool is_saved = write_record(store, store->report_path, store->report, sizeof *store->report, false);
    /* A submit would replace the cluster's copy with the outdated report. Deletion needs no free block. */
    if (!is_saved && !store->is_memory_only && unlink(store->report_path) != 0 && errno != ENOENT)
        report_file_error("delete", store->report_path, false);
    return is_saved;
}

bool save_history(state_store *store) {
    return save_record(store, store->history_path, store->history, sizeof *store->history);
}

bool save_policy(state_store *store) {
    return save_record(store, store->policy_path, store->policy, store->policy_size);
}
