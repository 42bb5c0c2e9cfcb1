#include "permission_file.h"

#include "system.h"

#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#define BOOT_ID_PATH "/proc/sys/kernel/random/boot_id"
#define TARGET_SUFFIX "-permission"

enum {
    BOOT_ID_SIZE = 36
};

/* Returns the user's subdirectory of the runtime directory, or NULL with errno. The caller frees it. */
static char *create_runtime_directory(void) {
    const char *variable = getenv("FLEETGRAD_RUNTIME_DIRECTORY");
    char parent[PATH_MAX], name[32];
    if (!realpath(variable && *variable ? variable : "/dev/shm", parent))
        return NULL;
    snprintf(name, sizeof name, "/fleetgrad-%lu", (unsigned long)geteuid());
    char *directory = join_strings(parent, name);
    struct stat status;
    /* Firmware of another user may follow the link. Every user can create entries in /dev/shm. */
    if ((mkdir(directory, 0711) == 0 || errno == EEXIST) && lstat(directory, &status) == 0) {
        if (S_ISDIR(status.st_mode) && status.st_uid == geteuid() && !(status.st_mode & 0022))
            return directory;
        errno = EACCES;
    }
    free(directory);
    return NULL;
}

/* Returns the path prefix for the files of this device and boot, or NULL with errno. The caller frees it. */
static char *create_runtime_prefix(const provisioning *device) {
    uint8_t boot_id[BOOT_ID_SIZE], hash[FG_HASH_SIZE];
    FILE *boot_id_file = fopen(BOOT_ID_PATH, "rb");
    bool is_read = boot_id_file && fread(boot_id, sizeof boot_id, 1, boot_id_file) == 1;
    if (boot_id_file)
        fclose(boot_id_file);
    char *directory = is_read ? create_runtime_directory() : NULL;
    if (!directory)
        return NULL;
    crypto_generichash_state state;
    crypto_generichash_init(&state, NULL, 0, sizeof hash);
    crypto_generichash_update(&state, boot_id, sizeof boot_id);
    hash_cluster_identity(&state, device);
    crypto_generichash_final(&state, hash, sizeof hash);
    char name[2 * FG_HASH_SIZE + 2] = "/";
    sodium_bin2hex(name + 1, sizeof name - 1, hash, sizeof hash);
    char *prefix = join_strings(directory, name);
    free(directory);
    return prefix;
}

char *create_permission_target_path(const provisioning *device) {
    char *prefix = create_runtime_prefix(device), *path = prefix ? join_strings(prefix, TARGET_SUFFIX) : NULL;
    free(prefix);
    return path;
}

char *get_runtime_socket_directory(const char *state_directory) {
    struct stat status;
    char *parent = stat(state_directory, &status) == 0 ? create_runtime_directory() : NULL;
    if (!parent)
        return NULL;
    char name[48];
    snprintf(name, sizeof name, "/%llx-%llx", (unsigned long long)status.st_dev,
             (unsigned long long)status.st_ino);
    char *directory = join_strings(parent, name);
    free(parent);
    return directory;
}

static bool delete_file(const char *path) {
    struct stat status;
    if (lstat(path, &status) != 0 && errno == ENOENT)
        return true;
    bool is_deleted = unlink(path) == 0 && sync_parent_directory(path);
    if (!is_deleted)
        report_file_error("delete", path, false);
    return is_deleted;
}

void open_permission_file(permission_file *file, const char *state_directory, const provisioning *device) {
    *file = (permission_file){.link_path = join_strings(state_directory, "/permission")};
    char *prefix = create_runtime_prefix(device), target[PATH_MAX] = "";
    if (prefix) {
        file->target_path = join_strings(prefix, TARGET_SUFFIX);
        file->revocation_path = join_strings(prefix, "-revoked");
    } else {
        report_file_error("use", "the runtime directory", false);
    }
    free(prefix);
    bool is_link = readlink(file->link_path, target, sizeof target - 1) > 0;
    bool is_foreign = is_link && (!file->target_path || strcmp(target, file->target_path) != 0);
    /* A copy of the state directory may link to the same target. */
    if (is_foreign && strstr(target, "/fleetgrad-") && strstr(target, TARGET_SUFFIX))
        delete_file(target);
    if (is_foreign || (file->target_path && access(file->target_path, F_OK) != 0))
        delete_file(file->link_path);
}

bool has_permission_file(const permission_file *file) {
    return access(file->link_path, F_OK) == 0;
}

/* The user's subdirectory may have been deleted since open_permission_file. */
static bool create_runtime_file(const char *path) {
    char *directory = create_runtime_directory();
    if (!directory)
        report_file_error("use", "the runtime directory", false);
    bool is_created = directory && create_empty_file(path);
    free(directory);
    return is_created;
}

void create_permission_file(const permission_file *file) {
    bool has_target = file->target_path && create_runtime_file(file->target_path);
    if (has_permission_file(file) || !delete_file(file->link_path))
        return;
    if (!has_target || symlink(file->target_path, file->link_path) != 0)
        create_empty_file(file->link_path);
}

bool delete_permission_file(const permission_file *file) {
    bool is_target_deleted = !file->target_path || delete_file(file->target_path);
    delete_file(file->link_path);
    return is_target_deleted && !has_permission_file(file);
}

void save_boot_revocation(const permission_file *file) {
    if (file->revocation_path)
        create_runtime_file(file->revocation_path);
}

void delete_boot_revocation(const permission_file *file) {
    if (file->revocation_path)
        delete_file(file->revocation_path);
}

bool has_boot_revocation(const permission_file *file) {
    return file->revocation_path && access(file->revocation_path, F_OK) == 0;
}
