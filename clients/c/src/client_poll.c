/* When to poll for the permission, and at which replica. A pass tries one replica after another until one
 * serves it, whatever the backoff of the other operations. */
#include "client_internal.h"

enum {
    MAX_INTERVAL_MILLISECONDS = 200000, /* It leaves 100 s for the retries. */
    MIN_INTERVAL_MILLISECONDS = 100000, /* On a link so slow that the next poll is the only retry. */
    TIMEOUT_MARGIN_MILLISECONDS = 1500,
    PERMANENT_REFUSAL_MILLISECONDS = 3600000,
    MIN_PASS_LENGTH = 3,
};

/* Each device subtracts up to a tenth, so that devices which started together drift apart. */
static int64_t get_interval(const fg_client *client) {
    int64_t interval = MAX_INTERVAL_MILLISECONDS - client->round_trip_milliseconds;
    interval = interval > MIN_INTERVAL_MILLISECONDS ? interval : MIN_INTERVAL_MILLISECONDS;
    /* No reply arrives within STOP_MILLISECONDS, so only the limit that includes the round trip applies. */
    if (client->round_trip_milliseconds >= 2 * STOP_MILLISECONDS)
        interval = (STOP_MILLISECONDS + client->round_trip_milliseconds / 2) / MIN_PASS_LENGTH;
    interval = interval < STOP_MILLISECONDS ? interval : STOP_MILLISECONDS;
    return interval - interval * (int64_t)(client->config.keys->agent_id % 101) / 1000;
}

int64_t fg_get_poll_time(const fg_client *client) {
    if (client->lease.is_revoked || client->poll_pass_time == INT64_MIN)
        return INT64_MAX;
    int64_t pass_time = client->poll_pass_time + get_interval(client);
    size_t attempt_count = client->poll_attempt_count;
    if (!attempt_count || (attempt_count >= MIN_PASS_LENGTH && attempt_count >= client->config.replica_count))
        return pass_time;
    int64_t retry_time =
        client->poll_attempt_time + client->round_trip_milliseconds * 3 / 2 + TIMEOUT_MARGIN_MILLISECONDS;
    return retry_time < pass_time ? retry_time : pass_time;
}

size_t fg_record_poll(fg_client *client, int64_t now) {
    client->poll_failover_count += client->poll_attempt_count > 0;
    if (!client->poll_attempt_count || now >= client->poll_pass_time + get_interval(client)) {
        client->poll_pass_time = now;
        client->poll_attempt_count = 0;
    }
    client->poll_attempt_time = now;
    client->poll_attempt_count++;
    return client->poll_failover_count;
}

void fg_postpone_poll(fg_client *client, const fg_sent_request *sent, const fg_reply *reply, int64_t now) {
    fg_refusal_reason reason = reply->refusal_reason;
    bool is_corrected = (reason == FG_REFUSAL_MALFORMED && sent->has_sections) ||
                        (reason == FG_REFUSAL_REPLAYED && reply->refusal_value > client->state.last_counter);
    if (reason == FG_SERVED && (sent->send_time >= client->poll_pass_time || client->poll_pass_time > now)) {
        /* Only a request for a lease learns that a promotion withholds it. */
        if (sent->operation != FG_OPERATION_SUBMISSION || client->poll_pass_time > now)
            client->poll_pass_time = sent->send_time;
        client->poll_failover_count = sent->failover_count;
        client->poll_attempt_count = 0;
    } else if (is_corrected && sent->operation == FG_OPERATION_POLL && client->poll_attempt_count) {
        client->poll_pass_time = now - get_interval(client);
        client->poll_failover_count = sent->failover_count;
        client->poll_attempt_count = 0;
    } else if (reason == FG_REFUSAL_INCOMPATIBLE || (reason == FG_REFUSAL_MALFORMED && !sent->has_sections)) {
        client->poll_pass_time = now + PERMANENT_REFUSAL_MILLISECONDS;
        client->poll_attempt_count = 0;
    }
}
