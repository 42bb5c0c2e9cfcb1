/* The provisioning file. */
#ifndef FLEETGRAD_PROVISIONING_H
#define FLEETGRAD_PROVISIONING_H

#include "fleetgrad.h"

#include <sodium.h>

enum {
    MAX_REPLICA_COUNT = 32,
    MAX_HOST_SIZE = 256
};

typedef struct {
    char host[MAX_HOST_SIZE];
    uint16_t udp_port;
} replica_address;

typedef struct {
    fg_keys keys;
    uint8_t private_key[FG_KEY_SIZE], server_public_key[FG_KEY_SIZE];
    bool has_root;
    fg_root root;
    uint64_t key_generation;
    fg_model model;
    double *observation_offset, *observation_scale; /* NULL if absent. Only read_provisioning sets them. */
    size_t replica_count;
    replica_address replicas[MAX_REPLICA_COUNT];
} provisioning;

/* Each takes a JSON value, and returns NULL or the name of a field that is absent or invalid. */
const char *parse_model(const char *spec_object, fg_model *model);
/* `own_key` replaces the field private_key, unless it is NULL. */
const char *parse_provisioning(const char *object, const uint8_t *own_key, provisioning *device);

/* Adds the device's ID, the server's key and the replicas' addresses to a hash. */
void hash_cluster_identity(crypto_generichash_state *state, const provisioning *device);

/* These exit if a file is invalid. `private_key_path` is NULL unless the device has generated its own key. */
void read_provisioning(const char *path, const char *private_key_path, provisioning *device);
void read_private_key(const char *path, uint8_t private_key[FG_KEY_SIZE]);

#endif
