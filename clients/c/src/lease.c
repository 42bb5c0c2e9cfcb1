/* Permission to act. */
#include "internal.h"

void fg_init_lease(fg_lease *lease, bool is_revoked) {
    *lease = (fg_lease){
        .expiry_time = INT64_MIN, .stop_time = INT64_MIN, .renewal_time = INT64_MIN, .is_revoked = is_revoked};
}

static bool reports_revocation(bool has_fetch, const fg_reply *reply) {
    if (reply->refusal_reason != FG_SERVED)
        return reply->refusal_reason == FG_REFUSAL_REVOKED;
    for (size_t index = 0; index < reply->outcome_count; index++)
        if (reply->outcomes[index].code == FG_OUTCOME_REVOKED)
            return true;
    return has_fetch && !reply->has_part;
}

bool fg_update_lease(fg_lease *lease, bool has_fetch, const fg_reply *reply, int64_t send_time, int64_t now) {
    lease->is_revoked |= reports_revocation(has_fetch, reply);
    bool is_served = reply->refusal_reason == FG_SERVED, is_rolled_back = is_served && reply->is_rolled_back;
    if (is_rolled_back && reply->has_part && reply->part.header.target_version > lease->min_valid_version)
        lease->min_valid_version = reply->part.header.target_version;
    if (lease->is_revoked || is_rolled_back || (is_served ? !reply->may_act : reply->stop_token.size > 0)) {
        lease->expiry_time = INT64_MIN;
        lease->stop_time = now;
        return true;
    }
    /* Requests that were in flight together may have been served in either order. */
    if ((reply->has_part || reply->is_poll) && send_time > lease->stop_time &&
        send_time >= lease->renewal_time) {
        lease->renewal_time = send_time;
        lease->expiry_time = send_time + 1000 * (int64_t)reply->lease_seconds;
    }
    return false;
}

uint32_t fg_get_lease_seconds(const fg_lease *lease, int64_t now) {
    return now < lease->expiry_time ? (uint32_t)((lease->expiry_time - now) / 1000) : 0;
}
