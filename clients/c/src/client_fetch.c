/* Following the committed policy: settings, the download, verification and installation. */
#include "client_internal.h"

void fg_reset_download(fg_client *client) {
    const fg_client_config *config = &client->config;
    fg_init_download(&client->download, client->state.policy_version, config->download_data,
                     config->is_part_received, config->max_part_count);
}

bool fg_names_head(const fg_sent_request *sent, const fg_reply *reply) {
    uint64_t target_version = sent->fetch.target_version;
    return reply->has_part && (target_version == 0 || target_version != reply->part.header.target_version);
}

static void discard_policy(fg_client *client) {
    const fg_client_config *config = &client->config;
    memset(config->coefficients, 0, config->model->coefficient_count * sizeof *config->coefficients);
    fg_compute_policy_digest(config->model, config->coefficients, client->policy_digest);
    client->state.policy_version = 0;
    client->is_policy_verified = client->state.is_policy_from_old_key = false;
}

/* After a mismatch the next download starts from version 0, and only a mismatch of that one is an error. */
static fg_status apply_download(fg_client *client) {
    const fg_client_config *config = &client->config;
    fg_update_header header = client->download.header;
    if (header.base_version == 0)
        discard_policy(client);
    if (fg_apply_update(config->model, config->download_data, client->download.data_size,
                        header.policy_digest, config->coefficients) == FG_OK) {
        client->state.policy_version = header.target_version;
        client->is_policy_verified = true;
        client->state.is_policy_from_old_key = false;
        memcpy(client->policy_digest, header.policy_digest, FG_HASH_SIZE);
    } else {
        discard_policy(client);
    }
    fg_reset_download(client);
    return client->is_policy_verified || header.base_version ? FG_OK : FG_DIGEST_MISMATCH;
}

static fg_status add_part(fg_client *client, const fg_part *part) {
    const fg_update_header *header = &part->header;
    if (header->part_count > client->part_count)
        client->part_count = header->part_count;
    if (client->state.is_policy_from_old_key && header->target_version < client->state.policy_version) {
        discard_policy(client);
        fg_reset_download(client);
    }
    if (header->target_version == client->state.policy_version &&
        memcmp(header->policy_digest, client->policy_digest, FG_HASH_SIZE) == 0) {
        client->is_policy_verified = true;
        client->state.is_policy_from_old_key = false;
        return FG_OK;
    }
    fg_status status = fg_add_part(&client->download, part);
    if (status != FG_OK)
        return status == FG_TOO_LARGE ? status : FG_OK;
    return fg_plan_fetch(&client->download).part_count ? FG_OK : apply_download(client);
}

static bool holds_latest_version(const fg_client *client) {
    return client->is_policy_verified && client->state.policy_version >= client->highest_version_received &&
           !client->download.header.part_count;
}

/* Returns true if replies to the last request may still bring the next missing part. */
static bool expects_part(const fg_client *client, const fg_reply *reply) {
    const fg_fetch *requested = &client->requested_parts;
    uint16_t first_part = fg_plan_fetch(&client->download).first_part;
    return reply->is_address_validated && client->download.header.part_count &&
           first_part >= requested->first_part && first_part < requested->first_part + requested->part_count;
}

/* Returns false if the latest version needs settings that the client lacks. */
static bool record_settings(fg_client *client, const fg_reply *reply) {
    fg_client_state *state = &client->state;
    if (reply->part.header.target_version < client->highest_version_received)
        return true;
    if (reply->has_settings || reply->accepts_status != state->accepts_status)
        state->settings = reply->settings;
    state->accepts_status = reply->accepts_status;
    return !reply->needs_settings;
}

bool fg_handle_part(fg_client *client, const fg_sent_request *sent, const fg_reply *reply, int64_t now) {
    fg_exchange *exchange = &client->exchanges[FG_OPERATION_FETCH];
    bool is_last_request = sent->counter == exchange->last_counter, had_status = client->state.accepts_status;
    if (!record_settings(client, reply)) {
        client->has_head_reply = false;
        if (!sent->has_status && (is_last_request || !had_status))
            fg_continue_exchange(exchange, now);
        return false;
    }
    fg_download previous = client->download;
    fg_status status = add_part(client, &reply->part);
    bool is_latest = holds_latest_version(client);
    bool is_new = !client->has_installed_version || client->installed_version != client->state.policy_version;
    if (is_latest) {
        client->installed_version = client->state.policy_version;
        client->has_installed_version = true;
    }
    const fg_download *download = &client->download;
    bool has_progress = download->received_count != previous.received_count ||
                        download->held_version != previous.held_version;
    if (exchange->progress.phase == FG_PHASE_RUNNING) {
        if ((exchange->progress.error = status) != FG_OK)
            exchange->progress.phase = FG_PHASE_FAILED;
        else if (is_latest && client->has_head_reply)
            exchange->progress.phase = FG_PHASE_COMPLETE;
        else if ((has_progress || is_last_request) && !expects_part(client, reply))
            fg_continue_exchange(exchange, now);
    }
    return is_latest && is_new;
}
