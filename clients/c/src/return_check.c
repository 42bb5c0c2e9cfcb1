#include <float.h>
#include <math.h>

#include "fleetgrad.h"

enum { MIN_EPISODE_COUNT = 8, AVERAGED_EPISODE_COUNT = 32, TRIAL_EPISODE_COUNT = 8, REFUSAL_EPISODE_COUNT = 32 };
enum { PAIR_COUNT = TRIAL_EPISODE_COUNT / 2 };

/* Of Page's cumulative sum, in standard deviations of the returns. */
#define DRIFT_ALLOWANCE 3.0
#define MAX_DROP 5.0
#define TRIAL_THRESHOLD 4.0

/* A larger magnitude could overflow the variance, and counts as missing. */
#define MAX_RETURN 1e150

static double convert_return(double episode_return) {
    return fabs(episode_return) <= MAX_RETURN ? episode_return : (double)NAN;
}

bool fg_allows_policy(const fg_return_check *check) {
    uint32_t count = check->remaining_count;
    return count == 0 || (count < TRIAL_EPISODE_COUNT && count % 2 == 1);
}

void fg_record_reference(fg_return_check *check, double episode_return) {
    if (isnan(convert_return(episode_return))) return;
    if (check->episode_count < AVERAGED_EPISODE_COUNT) check->episode_count++;
    double weight = 1.0 / check->episode_count, error = episode_return - check->mean;
    check->mean += weight * error;
    check->variance = (1 - weight) * (check->variance + weight * error * error);
    if (check->episode_count < AVERAGED_EPISODE_COUNT) return;
    double limit = check->mean - DRIFT_ALLOWANCE * sqrt(check->variance);
    if (!check->has_min_mean || limit > check->min_mean) check->min_mean = limit;
    check->has_min_mean = true;
}

void fg_record_episode(fg_return_check *check, double episode_return) {
    episode_return = convert_return(episode_return);
    if (check->remaining_count > 0) {
        double advantage = episode_return - check->fallback_return;
        if (!fg_allows_policy(check)) check->fallback_return = episode_return;
        else if (isfinite(advantage)) {
            check->policy_advantage += advantage + check->pair_margin;
            check->fallback_sum += check->fallback_return;
        } else {
            check->keeps_reference = true;
            /* Firmware may never measure the fallback's returns, so the next trial waits. */
            if (isfinite(episode_return)) check->delay_count = REFUSAL_EPISODE_COUNT;
        }
        /* Without a complete pair of returns, the refusal stays. */
        if (--check->remaining_count == TRIAL_EPISODE_COUNT) check->policy_advantage = -DBL_MIN;
        if (check->remaining_count > 0) return;
        if (check->policy_advantage < 0) check->remaining_count = REFUSAL_EPISODE_COUNT + TRIAL_EPISODE_COUNT;
        if (check->remaining_count || !check->keeps_reference) {
            check->episode_count = check->delay_count = 0;
            check->has_min_mean = check->remaining_count == 0;
            check->min_mean = check->fallback_sum / PAIR_COUNT;
        }
        check->policy_advantage = check->fallback_sum = check->pair_margin = 0;
        check->decline_delay_count = AVERAGED_EPISODE_COUNT;
        check->keeps_reference = false;
        return;
    }
    if (check->episode_count >= MIN_EPISODE_COUNT && isfinite(episode_return)) {
        double drop = (check->mean - episode_return) / (sqrt(check->variance) + 1e-12);
        check->cumulative_drop = check->cumulative_drop + (drop < MAX_DROP ? drop : MAX_DROP) - DRIFT_ALLOWANCE;
    }
    if (check->cumulative_drop <= 0) {
        check->cumulative_drop = 0;
        fg_record_reference(check, episode_return);
    }
    if (check->delay_count > 0) check->delay_count--;
    if (check->decline_delay_count > 0) check->decline_delay_count--;
    bool has_declined = check->episode_count == AVERAGED_EPISODE_COUNT && check->mean < check->min_mean;
    if (check->delay_count > 0) {
        if (check->cumulative_drop > TRIAL_THRESHOLD) check->cumulative_drop = TRIAL_THRESHOLD;
    } else if (check->cumulative_drop > TRIAL_THRESHOLD || (has_declined && check->decline_delay_count == 0)) {
        /* Each season causes a decline, so the fallback must then win by one standard deviation per pair. */
        if (check->cumulative_drop <= TRIAL_THRESHOLD) check->pair_margin = sqrt(check->variance);
        check->cumulative_drop = 0;
        check->remaining_count = TRIAL_EPISODE_COUNT;
    }
}
