#include "provisioning.h"

#include "json.h"
#include "system.h"

#include <sodium.h>
#include <stdlib.h>
#include <string.h>

enum {
    FORMAT_VERSION = 1,
    MAX_FILE_SIZE = 65536,
    MAX_DEVICE_NAME_SIZE = 1024
};

/* Reads the members of an object, and records the first one that is invalid. */
typedef struct {
    const char *object, *invalid_field;
} field_reader;

static void check_field(field_reader *reader, const char *name, bool is_valid) {
    if (!is_valid && !reader->invalid_field)
        reader->invalid_field = name;
}

static uint64_t read_unsigned(field_reader *reader, const char *name, uint64_t max_value) {
    uint64_t number = 0;
    check_field(reader, name, json_read_unsigned(json_find_member(reader->object, name), max_value, &number));
    return number;
}

static double read_double(field_reader *reader, const char *name) {
    double number = 0;
    check_field(reader, name, json_read_double(json_find_member(reader->object, name), &number));
    return number;
}

static void read_string(field_reader *reader, const char *name, char *text, size_t capacity) {
    if (!json_read_string(json_find_member(reader->object, name), text, capacity))
        text[0] = 0;
    check_field(reader, name, text[0] != 0);
}

/* Returns whether the field has `size` bytes. It may have none if `is_optional`. */
static bool read_bytes(field_reader *reader, const char *name, uint8_t *bytes, size_t size,
                       bool is_optional) {
    size_t actual_size = 0;
    bool is_valid = json_read_hexadecimal(json_find_member(reader->object, name), bytes, size, &actual_size);
    check_field(reader, name, is_valid && (actual_size == size || (is_optional && actual_size == 0)));
    return actual_size == size;
}

const char *parse_model(const char *spec_object, fg_model *model) {
    field_reader reader = {.object = spec_object};
    fg_spec spec = {0};
    check_field(&reader, "spec", spec_object != NULL);
    spec.observation_size = (uint32_t)read_unsigned(&reader, "observation_size", UINT32_MAX);
    spec.action_size = (uint32_t)read_unsigned(&reader, "action_size", UINT32_MAX);
    spec.seed = read_unsigned(&reader, "seed", UINT64_MAX);
    spec.block_count = (uint32_t)read_unsigned(&reader, "block_count", UINT32_MAX);
    spec.gradient_bits = (uint8_t)read_unsigned(&reader, "gradient_bits", UINT8_MAX);
    spec.lattice_step = read_double(&reader, "lattice_step");
    spec.action_std = read_double(&reader, "action_std");
    spec.has_initial_weights =
        read_bytes(&reader, "initial_weights_digest", spec.initial_weights_digest, FG_HASH_SIZE, true);

    char action_kind[sizeof "continuous"];
    read_string(&reader, "action_kind", action_kind, sizeof action_kind);
    spec.is_discrete = strcmp(action_kind, "discrete") == 0;
    check_field(&reader, "action_kind", spec.is_discrete || strcmp(action_kind, "continuous") == 0);

    const char *hidden_sizes = json_find_member(spec_object, "hidden_sizes");
    uint64_t size;
    while (spec.hidden_layer_count < FG_MAX_HIDDEN_LAYER_COUNT &&
           json_read_unsigned(json_get_element(hidden_sizes, spec.hidden_layer_count), UINT32_MAX, &size))
        spec.hidden_sizes[spec.hidden_layer_count++] = (uint32_t)size;
    check_field(&reader, "hidden_sizes",
                hidden_sizes && *hidden_sizes == '[' &&
                    !json_get_element(hidden_sizes, spec.hidden_layer_count));
    return reader.invalid_field ? reader.invalid_field : fg_init_model(model, &spec);
}

static const char *parse_replicas(const char *array, provisioning *device) {
    field_reader reader = {0};
    check_field(&reader, "replicas",
                json_get_element(array, 0) && !json_get_element(array, MAX_REPLICA_COUNT));
    device->replica_count = 0;
    while (!reader.invalid_field && (reader.object = json_get_element(array, device->replica_count))) {
        replica_address *replica = &device->replicas[device->replica_count++];
        read_string(&reader, "host", replica->host, sizeof replica->host);
        replica->udp_port = (uint16_t)read_unsigned(&reader, "udp_port", UINT16_MAX);
        check_field(&reader, "udp_port", replica->udp_port != 0);
    }
    return reader.invalid_field;
}

static bool has_field(const field_reader *reader, const char *name) {
    const char *value = json_find_member(reader->object, name);
    return value && *value != 'n'; /* null */
}

static void read_root(field_reader *reader, provisioning *device) {
    if ((device->has_root = has_field(reader, "root_public_key"))) {
        read_bytes(reader, "root_public_key", device->root.public_key, FG_KEY_SIZE, false);
        read_bytes(reader, "fleet_id", device->root.fleet_id, FG_FLEET_ID_SIZE, false);
    }
    device->key_generation =
        has_field(reader, "key_generation") ? read_unsigned(reader, "key_generation", UINT64_MAX) : 0;
}

const char *parse_provisioning(const char *object, const uint8_t *own_key, provisioning *device) {
    field_reader reader = {.object = object};
    char name[MAX_DEVICE_NAME_SIZE];
    uint8_t public_key[FG_KEY_SIZE], *private_key = device->private_key;
    uint8_t *server_public_key = device->server_public_key;
    check_field(&reader, "format_version",
                read_unsigned(&reader, "format_version", UINT64_MAX) == FORMAT_VERSION);
    read_string(&reader, "name", name, sizeof name);
    if (own_key)
        memcpy(private_key, own_key, FG_KEY_SIZE);
    else
        read_bytes(&reader, "private_key", private_key, FG_KEY_SIZE, false);
    read_bytes(&reader, "server_public_key", server_public_key, FG_KEY_SIZE, false);
    if (!reader.invalid_field && fg_derive_keys(&device->keys, name, private_key, server_public_key) != FG_OK)
        reader.invalid_field = "server_public_key";
    if (!reader.invalid_field && has_field(&reader, "public_key") &&
        read_bytes(&reader, "public_key", public_key, FG_KEY_SIZE, false))
        check_field(&reader, "public_key", memcmp(public_key, device->keys.public_key, FG_KEY_SIZE) == 0);
    read_root(&reader, device);
    if (!reader.invalid_field)
        reader.invalid_field = parse_replicas(json_find_member(object, "replicas"), device);
    return reader.invalid_field ? reader.invalid_field
                                : parse_model(json_find_member(object, "spec"), &device->model);
}

void hash_cluster_identity(crypto_generichash_state *state, const provisioning *device) {
    crypto_generichash_update(state, (const uint8_t *)&device->keys.agent_id, sizeof device->keys.agent_id);
    crypto_generichash_update(state, device->server_public_key, FG_KEY_SIZE);
    for (size_t index = 0; index < device->replica_count; index++) {
        const replica_address *replica = &device->replicas[index];
        crypto_generichash_update(state, (const uint8_t *)replica->host, strlen(replica->host) + 1);
        crypto_generichash_update(state, (const uint8_t *)&replica->udp_port, sizeof replica->udp_port);
    }
}

void read_private_key(const char *path, uint8_t private_key[FG_KEY_SIZE]) {
    size_t size, key_size;
    char *text = read_file(path, MAX_FILE_SIZE, &size);
    if (sodium_hex2bin(private_key, FG_KEY_SIZE, text, size, " \r\n", &key_size, NULL) != 0 ||
        key_size != FG_KEY_SIZE)
        exit_with_error("%s is not a private key: expected %d hexadecimal digits", path, 2 * FG_KEY_SIZE);
    sodium_memzero(text, size);
    free(text);
}

/* Returns NULL if the field is absent. */
static double *read_scaling_vector(field_reader *reader, const char *name, size_t count) {
    if (!has_field(reader, name))
        return NULL;
    const char *array = json_find_member(reader->object, name);
    check_field(reader, name, json_get_element(array, count - 1) && !json_get_element(array, count));
    if (reader->invalid_field)
        return NULL;
    double *values = allocate_zeroed(count, sizeof *values);
    for (size_t index = 0; index < count; index++)
        check_field(reader, name, json_read_double(json_get_element(array, index), &values[index]));
    return values;
}

static const char *read_scaling(const char *object, provisioning *device) {
    field_reader reader = {.object = object};
    size_t count = device->model.spec.observation_size;
    device->observation_offset = read_scaling_vector(&reader, "observation_offset", count);
    device->observation_scale = read_scaling_vector(&reader, "observation_scale", count);
    check_field(&reader, "observation_offset", device->observation_offset || !device->observation_scale);
    check_field(&reader, "observation_scale", device->observation_scale || !device->observation_offset);
    for (size_t index = 0; device->observation_scale && index < count; index++)
        check_field(&reader, "observation_scale", device->observation_scale[index] != 0);
    return reader.invalid_field;
}

void read_provisioning(const char *path, const char *private_key_path, provisioning *device) {
    uint8_t own_key[FG_KEY_SIZE];
    if (private_key_path)
        read_private_key(private_key_path, own_key);
    size_t size;
    char *text = read_file(path, MAX_FILE_SIZE, &size);
    const char *root = json_parse_document(text, size);
    if (!root)
        exit_with_error("%s is not valid JSON", path);
    const char *field = parse_provisioning(root, private_key_path ? own_key : NULL, device);
    sodium_memzero(own_key, sizeof own_key);
    if (!field)
        field = read_scaling(root, device);
    if (field && strcmp(field, "public_key") == 0)
        exit_with_error("%s: public_key is not that of the device's private key", path);
    if (field && strcmp(field, "private_key") == 0 && json_find_member(root, "public_key"))
        exit_with_error("%s has no private_key; pass the device's own key as --private-key FILE", path);
    if (field) {
        const char *value = json_find_member(json_find_member(root, "spec"), field);
        if (!value && strcmp(field, "private_key") != 0)
            value = json_find_member(root, field);
        if (value)
            exit_with_error("%s: %s=%.*s is invalid", path, field, json_get_length(value), value);
        exit_with_error("%s: %s is absent or invalid", path, field);
    }
    sodium_memzero(text, size);
    free(text);
}
