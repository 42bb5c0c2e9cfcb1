/* The provisioning file. */
#ifndef FLEETGRAD_PROVISIONING_H
#define FLEETGRAD_PROVISIONING_H

#include "fleetgrad.h"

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
    uint8_t server_public_key[FG_KEY_SIZE];
    fg_model model;
    size_t replica_count;
    replica_address replicas[MAX_REPLICA_COUNT];
} provisioning;

/* Each takes a JSON value, and returns NULL or the name of a field that is absent or invalid. */
const char *parse_model(const char *spec_object, fg_model *model);
const char *parse_provisioning(const char *object, provisioning *device);

/* Exits if the file is invalid. */
void read_provisioning(const char *path, provisioning *device);

#endif
