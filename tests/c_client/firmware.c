/* Firmware around the example of clients/c/README.md, which test_readme.py writes to example.inc. The arguments are
 * a provisioning file and a state file. With its first lease, it writes `parameters` to standard output and exits. */
#include "system.h"
#include "transport.h"

#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static provisioning device;
static udp_transport transport;
static fg_client client;
static fg_model model;
static int32_t *coefficients;
static float *parameters;
static const char *state_path;

static int64_t read_clock(void) {
    return get_monotonic_milliseconds();
}

static void select_fallback(void) {}

static void send_datagram(const fg_transmission *transmission) {
    send_transmission(&transport, device.replicas, transmission);
}

static void save_state(const fg_client_state *state, const int32_t *values) {
    FILE *file = fopen(state_path, "wb");
    fwrite(state, sizeof *state, 1, file);
    fwrite(values, sizeof *values, model.coefficient_count, file);
    fclose(file);
}

static size_t receive_until(int64_t time, uint8_t *datagram) {
    if (fg_client_get_permission(&client, read_clock()).lease_seconds) {
        save_state(&client.state, coefficients);
        fwrite(parameters, sizeof *parameters, model.parameter_count, stdout);
        exit(EXIT_SUCCESS);
    }
    for (udp_datagram received; read_clock() < time; poll(NULL, 0, 5)) {
        if (receive_datagram(&transport, &received)) {
            memcpy(datagram, received.data, received.size);
            return received.size;
        }
    }
    return 0;
}

int main(int argument_count, char **arguments) {
    if (argument_count != 3 || sodium_init() < 0)
        return EXIT_FAILURE;
    read_provisioning(arguments[1], NULL, &device);
    init_transport(&transport);
    model = device.model;
    state_path = arguments[2];
    coefficients = allocate_zeroed(model.coefficient_count, sizeof *coefficients);
    parameters = allocate_zeroed(model.parameter_count, sizeof *parameters);
    int64_t *workspace = allocate_zeroed(model.spec.block_count, sizeof *workspace);
    size_t part_count = fg_get_max_part_count(&model);
    fg_client_config config = {.model = &model,
                               .keys = &device.keys,
                               .replica_count = device.replica_count,
                               .coefficients = coefficients,
                               .download_data = allocate_zeroed(part_count, FG_PART_SIZE),
                               .is_part_received = allocate_zeroed(part_count, sizeof(bool)),
                               .max_part_count = part_count,
                               .fetch_interval_seconds = 3600};
    randombytes_buf(config.random_seed, sizeof config.random_seed);
    fg_client_state saved_state = {0};
    FILE *file = fopen(state_path, "rb");
    if (file && !(fread(&saved_state, sizeof saved_state, 1, file) &&
                  fread(coefficients, sizeof *coefficients, model.coefficient_count, file)))
        return EXIT_FAILURE;
    uint8_t datagram[FG_MAX_DATAGRAM_SIZE + 1];
    fg_transmission transmission;
#include "example.inc"
}
