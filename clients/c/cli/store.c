#include "store.h"

#include "system.h"

#include <errno.h>
#include <fcntl.h>
#include <sodium.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>

enum {
    STORE_FORMAT_VERSION = 1
};

typedef struct {
    record_header header;
    uint8_t server_public_key[FG_KEY_SIZE];
} server_record;

static void lock_directory(const char *directory) {
    if (mkdir(directory, 0700) != 0 && errno != EEXIST)
        exit_with_error("cannot create state_directory=%s: %s", directory, strerror(errno));
    sync_parent_directory(directory);
    char *path = join_strings(directory, "/lock");
    int descriptor = open(path, O_RDWR | O_CREAT, 0600);
    if (descriptor < 0)
        exit_with_error("cannot open %s: %s", path, strerror(errno));
    if (fcntl(descriptor, F_SETLK, &(struct flock){.l_type = F_WRLCK, .l_whence = SEEK_SET}) != 0)
        exit_with_error("state_directory=%s is in use by another process: %s", directory, strerror(errno));
    free(path);
}

static void compute_checksum(const void *record, size_t size, uint8_t checksum[FG_HASH_SIZE]) {
    fg_compute_hash(checksum, (const uint8_t *)record + FG_HASH_SIZE, size - FG_HASH_SIZE);
}

/* Returns the saved record, or NULL if it is absent or damaged. */
static record_header *read_record(const char *path, size_t expected_size, const record_owner *owner) {
    struct stat status = {0};
    if (stat(path, &status) != 0 && errno == ENOENT)
        return NULL;
    size_t size;
    record_header *record = read_file(path, (size_t)status.st_size, &size);
    uint8_t checksum[FG_HASH_SIZE];
    if (size >= sizeof *record)
        compute_checksum(record, size, checksum);
    if (size < sizeof *record || memcmp(checksum, record->checksum, FG_HASH_SIZE) != 0) {
        fprintf(stderr, "warning: ignoring %s, whose checksum is wrong\n", path);
        free(record);
        return NULL;
    }
    if (size != expected_size || memcmp(&record->owner, owner, sizeof *owner) != 0)
        exit_with_error("%s has another format_version, name or spec; use another state_directory", path);
    return record;
}

static void *load_record(const char *path, size_t size, const record_owner *owner) {
    record_header *record = read_record(path, size, owner);
    if (!record) {
        record = allocate_zeroed(1, size);
        record->owner = *owner;
    }
    return record;
}

static void save_record(const char *path, void *record, size_t size, bool is_required) {
    compute_checksum(record, size, ((record_header *)record)->checksum);
    replace_file(path, record, size, is_required);
}

/* Versions and outcomes are valid in one cluster only, and the holder of a leaked key can forge them. */
static void discard_cluster_state(state_store *store) {
    session_record *session = store->session;
    *session = (session_record){.header = session->header,
                                .last_counter = session->last_counter,
                                .last_sequence = session->last_sequence};
    memset(store->policy, 0, store->policy_size);
    store->policy->header = session->header;
    *store->job = (job_record){.header = session->header};
    save_session(store);
    save_policy(store);
    save_job(store);
    store->revocation->is_revoked = false;
    save_revocation(store);
}

/* Releases up to 0.3.0 saved no server_record, so their state is assigned to the current key. */
static void bind_to_server_key(state_store *store, const char *directory, const uint8_t key[FG_KEY_SIZE]) {
    char *path = join_strings(directory, "/server");
    server_record *server = load_record(path, sizeof *server, &store->session->header.owner);
    if (memcmp(server->server_public_key, key, FG_KEY_SIZE) != 0) {
        if (!sodium_is_zero(server->server_public_key, FG_KEY_SIZE)) {
            fprintf(stderr, "warning: server_public_key changed; discarding the policy and the submission\n");
            discard_cluster_state(store);
        }
        /* Saved last, so that the next start repeats an interrupted discard. */
        memcpy(server->server_public_key, key, FG_KEY_SIZE);
        save_record(path, server, sizeof *server, true);
    }
    free(server);
    free(path);
}

void open_store(state_store *store, const char *directory, const provisioning *device) {
    lock_directory(directory);
    record_owner owner = {.format_version = STORE_FORMAT_VERSION, .agent_id = device->keys.agent_id};
    memcpy(owner.fingerprint, device->model.fingerprint, FG_FINGERPRINT_SIZE);
    store->session_path = join_strings(directory, "/session");
    store->policy_path = join_strings(directory, "/policy");
    store->policy_size = sizeof *store->policy + device->model.coefficient_count * sizeof(int32_t);
    store->session = load_record(store->session_path, sizeof *store->session, &owner);
    store->policy = load_record(store->policy_path, store->policy_size, &owner);
    store->job_path = join_strings(directory, "/job");
    store->job = load_record(store->job_path, sizeof *store->job, &owner);
    store->revocation_path = join_strings(directory, "/revocation");
    store->revocation = load_record(store->revocation_path, sizeof *store->revocation, &owner);
    store->requires_writes = true;
    /* Only a misused key takes the counter this far. With a new key it must start again. */
    if (store->session->last_counter > UINT32_MAX / 2)
        store->session->last_counter = 0;
    bind_to_server_key(store, directory, device->server_public_key);
}

void save_session(state_store *store) {
    save_record(store->session_path, store->session, sizeof *store->session, store->requires_writes);
}

void save_job(state_store *store) {
    save_record(store->job_path, store->job, sizeof *store->job, store->requires_writes);
}

void save_revocation(state_store *store) {
    save_record(store->revocation_path, store->revocation, sizeof *store->revocation, store->requires_writes);
}

void save_policy(state_store *store) {
    save_record(store->policy_path, store->policy, store->policy_size, store->requires_writes);
}
