/* Reassembly of an update from parts that may be lost, duplicated, reordered or superseded. */
#include "internal.h"

size_t fg_get_max_part_count(const fg_model *model) {
    size_t record_size = 7 + divide_up(33 * model->block_size, 8);
    return select_minimum(divide_up(model->spec.block_count * record_size, FG_PART_SIZE), UINT16_MAX);
}

void fg_init_download(fg_download *download, uint64_t held_version, uint8_t *data, bool *is_part_received,
                      size_t max_part_count) {
    *download = (fg_download){.held_version = held_version,
                              .data = data,
                              .is_part_received = is_part_received,
                              .max_part_count = max_part_count};
}

/* At the same target, base 0 supersedes because every replica has it. The order is total, so replicas that
 * disagree cannot restart a download forever. */
static bool is_superseded(const fg_update_header *current, const fg_update_header *received) {
    if (current->part_count == 0 || received->target_version > current->target_version)
        return true;
    return received->target_version == current->target_version &&
           received->base_version < current->base_version;
}

fg_status fg_add_part(fg_download *download, const fg_part *part) {
    const fg_update_header *received = &part->header;
    fg_update_header *current = &download->header;
    bool is_last = part->part_index + 1 == received->part_count;
    if (part->part_index >= received->part_count || part->data_size > FG_PART_SIZE ||
        (!is_last && part->data_size < FG_PART_SIZE))
        return FG_MALFORMED;
    if (received->target_version < download->held_version ||
        (received->base_version != 0 && received->base_version != download->held_version))
        return FG_OK;
    if (is_superseded(current, received)) {
        if (received->part_count > download->max_part_count)
            return FG_TOO_LARGE;
        *current = *received;
        download->received_count = 0;
        memset(download->is_part_received, 0, current->part_count * sizeof(bool));
    }
    if (received->base_version != current->base_version ||
        received->target_version != current->target_version)
        return FG_OK;
    if (received->part_count != current->part_count ||
        memcmp(received->policy_digest, current->policy_digest, FG_HASH_SIZE) != 0)
        return FG_MALFORMED;
    if (download->is_part_received[part->part_index])
        return FG_OK;
    size_t offset = (size_t)part->part_index * FG_PART_SIZE;
    memcpy(download->data + offset, part->data, part->data_size);
    download->is_part_received[part->part_index] = true;
    download->received_count++;
    if (is_last)
        download->data_size = offset + part->data_size;
    return FG_OK;
}

fg_fetch fg_plan_fetch(const fg_download *download) {
    const fg_update_header *header = &download->header;
    if (header->part_count == 0)
        return (fg_fetch){.base_version = download->held_version, .part_count = FG_MAX_FETCH_PART_COUNT};
    fg_fetch fetch = {.base_version = header->base_version, .target_version = header->target_version};
    while (fetch.first_part < header->part_count && download->is_part_received[fetch.first_part])
        fetch.first_part++;
    while (fetch.part_count < FG_MAX_FETCH_PART_COUNT &&
           fetch.first_part + fetch.part_count < header->part_count &&
           !download->is_part_received[fetch.first_part + fetch.part_count])
        fetch.part_count++;
    return fetch;
}
