/* `state/permission`, which firmware checks before each action. It is a symbolic link to an empty file in the
 * runtime directory, a tmpfs. So it ends with the boot, a stop needs no write to the disk, and no image of
 * the state directory contains it. Without a runtime directory or symbolic links, it is a regular file. */
#ifndef FLEETGRAD_PERMISSION_FILE_H
#define FLEETGRAD_PERMISSION_FILE_H

#include "provisioning.h"

typedef struct {
    char *link_path;
    char *target_path, *revocation_path; /* NULL without a runtime directory. */
} permission_file;

/* Deletes a permission of another boot or provisioning file. */
void open_permission_file(permission_file *file, const char *state_directory, const provisioning *device);

/* Returns the path in the runtime directory, or NULL if that is unusable. The caller frees it. */
char *create_permission_target_path(const provisioning *device);

/* Returns the path of the directory in which the service listens if it cannot in `state_directory`, or NULL
 * with errno. The caller frees it. */
char *get_runtime_socket_directory(const char *state_directory);

bool has_permission_file(const permission_file *file);

/* A failure of these two is only a warning. The second returns false if the permission may remain. */
void create_permission_file(const permission_file *file);
bool delete_permission_file(const permission_file *file);

/* A revocation that the disk has refused lasts until the end of the boot. */
void save_boot_revocation(const permission_file *file);
void delete_boot_revocation(const permission_file *file);
bool has_boot_revocation(const permission_file *file);

#endif
