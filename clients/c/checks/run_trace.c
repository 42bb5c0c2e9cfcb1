/* Drives the state machine. The arguments are a provisioning file and fetch_interval_seconds. Each input line
 * is `NOW EVENT [HEX]`. Each output line has the event bits, the permission, the timer, the outcome's
 * code and slot_time, then `OPERATION:REPLICA:HEX` for each request that a `timer` event sent. */
#include "check.h"
#include "fleetgrad_client.h"
#include "provisioning.h"

#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum {
    MAX_LINE_SIZE = 4096
};

static provisioning device;
static fg_client client;
static fg_client_config config;
static float *gradient, *workspace;

static unsigned handle_event(const char *name, const char *hexadecimal, int64_t now) {
    static const char *const operation_names[FG_OPERATION_COUNT] = {
        "fetch", "probe", "submission", "acknowledgement", "poll", "addresses", "certificate"};
    for (fg_operation operation = 0; operation < FG_OPERATION_COUNT; operation++)
        if (strcmp(name, operation_names[operation]) == 0)
            fg_client_start_operation(&client, operation, now);
    if (strcmp(name, "confirm") == 0)
        fg_client_confirm_stop(&client, now);
    if (strcmp(name, "gradient") == 0)
        return fg_client_submit_gradient(&client, gradient, client.probe.head_version, workspace, now);
    if (strcmp(name, "reboot") == 0) {
        fg_client_state state = client.state;
        sodium_increment(config.random_seed, sizeof config.random_seed);
        fg_client_init(&client, &config, &state);
    }
    if (strcmp(name, "datagram") != 0)
        return 0;
    uint8_t datagram[MAX_LINE_SIZE / 2];
    size_t size;
    CHECK(sodium_hex2bin(datagram, sizeof datagram, hexadecimal, strlen(hexadecimal), NULL, &size, NULL) ==
          0);
    return fg_client_handle_datagram(&client, datagram, size, now);
}

int main(int argument_count, char **arguments) {
    CHECK(argument_count == 3 && sodium_init() >= 0);
    read_provisioning(arguments[1], NULL, &device);
    const fg_model *model = &device.model;
    size_t max_part_count = fg_get_max_part_count(model);
    config = (fg_client_config){.model = model,
                                .keys = &device.keys,
                                .replica_count = device.replica_count,
                                .coefficients = allocate_zeroed(model->coefficient_count, sizeof(int32_t)),
                                .download_data = allocate_zeroed(max_part_count, FG_PART_SIZE),
                                .is_part_received = allocate_zeroed(max_part_count, sizeof(bool)),
                                .max_part_count = max_part_count,
                                .fetch_interval_seconds = (uint32_t)strtoul(arguments[2], NULL, 10),
                                .root = device.has_root ? &device.root : NULL,
                                .private_key = device.private_key,
                                .key_generation = device.key_generation,
                                .provisioned_replica_count = device.replica_count};
    gradient = allocate_zeroed(model->parameter_count, sizeof(float));
    workspace = allocate_zeroed(model->block_size, sizeof(float));
    fg_client_init(&client, &config, &(fg_client_state){0});
    for (char line[MAX_LINE_SIZE]; fgets(line, sizeof line, stdin);) {
        char name[16], hexadecimal[MAX_LINE_SIZE] = "";
        int64_t now;
        CHECK(sscanf(line, "%" SCNd64 " %15s %4095s", &now, name, hexadecimal) >= 2);
        unsigned events = handle_event(name, hexadecimal, now);
        fg_transmission transmissions[FG_OPERATION_COUNT + 1];
        size_t count = 0;
        while (strcmp(name, "timer") == 0 && fg_client_handle_timer(&client, now, &transmissions[count]))
            CHECK(++count <= FG_OPERATION_COUNT);
        fg_permission permission = fg_client_get_permission(&client, now);
        printf("%u %" PRIu32 " %" PRIu64 " %" PRId64 " %d %" PRId64, events, permission.lease_seconds,
               permission.version, fg_client_get_timer(&client), client.state.outcome.code, client.slot_time);
        for (const fg_transmission *sent = transmissions; sent < transmissions + count; sent++)
            printf(" %d:%zu:%s", sent->operation, sent->replica_index,
                   sodium_bin2hex(hexadecimal, sizeof hexadecimal, sent->datagram, sent->size));
        putchar('\n');
        fflush(stdout);
    }
    return EXIT_SUCCESS;
}
