/* Gives seeded mutations of the test vectors to every decoder. Build it with sanitizers.
 * Arguments: the path of the vectors, the seed, and the iteration count of each decoder. */
#include "check.h"
#include "json.h"
#include "provisioning.h"

#include <sodium.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum {
    MAX_INPUT_SIZE = 2048,
    MAX_PART_COUNT = 12
};

static const char *provisioning_object, *replies, *section_replies, *updates;
static provisioning device;
static uint64_t random_state;

/* The high bits of a linear congruential generator. */
static size_t draw_index(size_t count) {
    random_state = random_state * 6364136223846793005u + 1442695040888963407u;
    return (size_t)(random_state >> 33) % count;
}

/* Returns a mutation in an allocation of its exact size plus `zero_count`, so that any overrun is detected.
 */
static uint8_t *mutate_input(const void *input, size_t *size, size_t zero_count) {
    static const uint8_t special_bytes[] = "\x00\x01\x1f\x20\x21\x80\xff\"\\u{}[],:-e9";
    uint8_t bytes[MAX_INPUT_SIZE];
    CHECK(*size <= sizeof bytes);
    memcpy(bytes, input, *size);
    for (size_t count = draw_index(4); count > 0 && *size > 0; count--) {
        size_t index = draw_index(*size), kind = draw_index(8);
        if (kind == 0)
            *size = index;
        else if (kind == 1)
            for (size_t end = *size + draw_index(sizeof bytes - *size + 1); *size < end;)
                bytes[(*size)++] = (uint8_t)draw_index(256);
        else if (kind == 2)
            memset(bytes + index, 0, draw_index(*size - index));
        else if (kind < 6)
            bytes[index] = special_bytes[draw_index(sizeof special_bytes)];
        else
            bytes[index] ^= (uint8_t)(1 << draw_index(8));
    }
    return memcpy(allocate_zeroed(*size + zero_count, 1), bytes, *size);
}

static size_t read_vector(const char *section, size_t index, const char *name, uint8_t *bytes) {
    size_t size;
    const char *vector = json_get_element(section, index);
    CHECK(json_read_hexadecimal(json_find_member(vector, name), bytes, MAX_INPUT_SIZE, &size));
    return size;
}

static bool fuzz_envelope(void) {
    uint8_t original[MAX_INPUT_SIZE], nonce[FG_NONCE_SIZE], plaintext[FG_MAX_REPLY_SIZE];
    size_t original_size = read_vector(replies, draw_index(3), "datagram", original), size = original_size;
    uint8_t *datagram = mutate_input(original, &size, 0);
    bool is_original = size == original_size && memcmp(datagram, original, size) == 0;
    CHECK((fg_open_reply(&device.keys, datagram, size, nonce, plaintext, &size) == FG_OK) == is_original);
    free(datagram);
    return is_original;
}

static bool fuzz_reply(void) {
    static uint8_t data[MAX_PART_COUNT * FG_PART_SIZE];
    static bool is_part_received[MAX_PART_COUNT];
    uint8_t original[MAX_INPUT_SIZE];
    size_t size = draw_index(2) ? read_vector(replies, draw_index(3), "plaintext", original)
                                : read_vector(section_replies, draw_index(2), "extended_plaintext", original);
    uint8_t *plaintext = mutate_input(original, &size, 0);
    fg_reply reply;
    bool is_accepted = fg_decode_reply(plaintext, size, &reply) == FG_OK;
    if (is_accepted && reply.refusal_reason == FG_SERVED) {
        uint16_t block_indexes[2];
        fg_select_blocks(&device.model, &reply.schedule, reply.part.header.target_version, block_indexes);
        CHECK(block_indexes[1] < device.model.spec.block_count);
        CHECK(fg_get_slot_round(&reply.schedule, reply.schedule.slot_count - 1u) >=
              reply.schedule.round_index);
    }
    if (is_accepted && reply.has_part) {
        fg_download download;
        fg_init_download(&download, 0, data, is_part_received, MAX_PART_COUNT);
        fg_add_part(&download, &reply.part);
    }
    free(plaintext);
    return is_accepted;
}

/* Interleaves the parts of several updates. A complete download must hold the bytes of exactly one. */
static bool fuzz_download(void) {
    uint8_t data[MAX_PART_COUNT * FG_PART_SIZE], part_data[FG_PART_SIZE];
    bool is_part_received[MAX_PART_COUNT];
    fg_download download;
    fg_init_download(&download, 1, data, is_part_received, MAX_PART_COUNT);
    for (size_t count = draw_index(400); count > 0 && fg_plan_fetch(&download).part_count; count--) {
        fg_part part = {.header = {.base_version = draw_index(3), .target_version = draw_index(4)},
                        .data = part_data};
        size_t update_index = part.header.base_version * 4 + part.header.target_version;
        part.header.part_count = (uint16_t)(draw_index(50) ? 11 - update_index % 8 : MAX_PART_COUNT + 1);
        part.part_index = (uint16_t)draw_index(part.header.part_count + 1u);
        part.data_size = part.part_index + 1 == part.header.part_count || !draw_index(50) ? 7 : FG_PART_SIZE;
        memset(part_data, (int)(update_index * 16 + part.part_index), sizeof part_data);
        fg_add_part(&download, &part);
    }
    if (fg_plan_fetch(&download).part_count)
        return false;
    const fg_update_header *header = &download.header;
    CHECK(header->base_version <= 1 && header->target_version >= 1);
    CHECK(download.data_size == (header->part_count - 1u) * FG_PART_SIZE + 7);
    for (size_t index = 0; index < download.data_size; index++)
        CHECK(data[index] == (header->base_version * 4 + header->target_version) * 16 + index / FG_PART_SIZE);
    return true;
}

static bool fuzz_update(void) {
    uint8_t original[MAX_INPUT_SIZE], digest[MAX_INPUT_SIZE];
    size_t size = read_vector(updates, 0, "update", original);
    read_vector(updates, 0, "policy_digest", digest);
    uint8_t *update = mutate_input(original, &size, 0);
    int32_t *coefficients = allocate_zeroed(device.model.coefficient_count, sizeof(int32_t));
    bool is_accepted = fg_apply_update(&device.model, update, size, digest, coefficients) == FG_OK;
    CHECK(is_accepted !=
          sodium_is_zero((uint8_t *)coefficients, device.model.coefficient_count * sizeof(int32_t)));
    free(coefficients);
    free(update);
    return is_accepted;
}

static bool fuzz_provisioning(void) {
    size_t size = (size_t)json_get_length(provisioning_object);
    char *text = (char *)mutate_input(provisioning_object, &size, 1);
    provisioning parsed;
    bool is_accepted = !parse_provisioning(json_parse_document(text, size), NULL, &parsed);
    free(text);
    return is_accepted;
}

int main(int argument_count, char **arguments) {
    static const struct {
        const char *name;
        bool (*fuzz_decoder)(void);
    } decoders[] = {{"envelope", fuzz_envelope},
                    {"reply", fuzz_reply},
                    {"download", fuzz_download},
                    {"update", fuzz_update},
                    {"provisioning", fuzz_provisioning}};
    CHECK(argument_count == 4 && sodium_init() >= 0);
    size_t size, iteration_count = strtoul(arguments[3], NULL, 10);
    char *text = read_file(arguments[1], 1 << 20, &size);
    const char *root = json_parse_document(text, size);
    provisioning_object = json_find_member(root, "provisioning");
    replies = json_find_member(root, "replies");
    section_replies = json_find_member(root, "section_replies");
    updates = json_find_member(root, "updates");
    random_state = strtoull(arguments[2], NULL, 10);
    CHECK(!parse_provisioning(provisioning_object, NULL, &device));
    for (size_t row = 0; row < sizeof decoders / sizeof *decoders; row++) {
        size_t accepted_count = 0;
        for (size_t iteration = 0; iteration < iteration_count; iteration++)
            accepted_count += decoders[row].fuzz_decoder();
        printf("%s accepted_count=%zu\n", decoders[row].name, accepted_count);
        CHECK(accepted_count > 0 && accepted_count < iteration_count);
    }
    free(text);
    return EXIT_SUCCESS;
}
