#include <float.h>
#include <math.h>
#include <string.h>

#include "fleetgrad.h"

enum { MIN_EPISODE_COUNT = 8, TRIAL_EPISODE_COUNT = 2 * FG_TRIAL_PAIR_COUNT, REFUSAL_EPISODE_COUNT = 32 };
enum { MAX_VALUE_COUNT = FG_AVERAGED_EPISODE_COUNT + FG_TRIAL_PAIR_COUNT };

/* Of Page's cumulative sum, in standard deviations of the returns. */
#define DRIFT_ALLOWANCE 3.0
#define MAX_DROP 5.0
#define TRIAL_THRESHOLD 4.0

/* Of a single outlier's deviation from the median to the next largest. Deviations that recur may be real. */
#define ISOLATED_RATIO 3.0
/* Of any outlier's deviation to the median's magnitude plus the upper quartile of the deviations. */
#define IMPLAUSIBLE_RATIO 1000.0
/* Of the moving standard deviation to max_deviation. Above it, outliers have entered the variance. */
#define RECOMPUTATION_RATIO 10.0
/* A larger magnitude could overflow the variance, and counts as missing. */
#define MAX_RETURN 1e150

bool fg_allows_policy(const fg_return_check *check) {
    uint32_t count = check->remaining_count;
    return count == 0 || (count < TRIAL_EPISODE_COUNT && count % 2 == 1);
}

typedef struct {
    double median, max_deviation; /* A value that is further from the median is an outlier. */
    double mean, variance;
} inlier_summary;

/* Adds `value` to the `count` ascending values of `sorted`. */
static void insert_sorted(double *sorted, uint32_t count, double value) {
    for (; count > 0 && sorted[count - 1] > value; count--) sorted[count] = sorted[count - 1];
    sorted[count] = value;
}

static double compute_median(const double *values, uint32_t count) {
    double sorted[MAX_VALUE_COUNT] = {0};
    for (uint32_t i = 0; i < count; i++) insert_sorted(sorted, i, values[i]);
    return (sorted[(count - 1) / 2] + sorted[count / 2]) / 2;
}

/* `count` is from 1 to MAX_VALUE_COUNT. Below MIN_EPISODE_COUNT, no deviation is isolated. */
static inlier_summary summarize_inliers(const double *values, uint32_t count) {
    double buffer[MAX_VALUE_COUNT] = {0}, median = compute_median(values, count);
    for (uint32_t i = 0; i < count; i++) insert_sorted(buffer, i, fabs(values[i] - median));
    double scale = fabs(median) + buffer[count - 1 - (count + 1) / 4];
    double max_deviation = scale > 0 ? IMPLAUSIBLE_RATIO * scale : (double)INFINITY;
    double isolated_deviation = count >= MIN_EPISODE_COUNT ? ISOLATED_RATIO * buffer[count - 2] : 0;
    if (isolated_deviation > 0 && isolated_deviation < max_deviation) max_deviation = isolated_deviation;
    uint32_t inlier_count = 0;
    for (uint32_t i = 0; i < count; i++)
        if (fabs(values[i] - median) <= max_deviation) buffer[inlier_count++] = values[i] - median;
    double offset = 0, variance = 0;
    for (uint32_t i = 0; i < inlier_count; i++) offset += buffer[i];
    offset /= inlier_count;
    for (uint32_t i = 0; i < inlier_count; i++) variance += (buffer[i] - offset) * (buffer[i] - offset);
    return (inlier_summary){median, max_deviation, median + offset, variance / inlier_count};
}

static double convert_return(double episode_return) {
    return fabs(episode_return) <= MAX_RETURN ? episode_return : (double)NAN;
}

void fg_record_reference(fg_return_check *check, double episode_return) {
    if (isnan(convert_return(episode_return))) return;
    bool was_full = check->episode_count == FG_AVERAGED_EPISODE_COUNT;
    if (was_full) memmove(check->returns, check->returns + 1, --check->episode_count * sizeof(double));
    check->returns[check->episode_count++] = episode_return;
    inlier_summary inliers = summarize_inliers(check->returns, check->episode_count);
    if (!was_full || sqrt(check->variance) > RECOMPUTATION_RATIO * inliers.max_deviation) {
        check->mean = inliers.mean;
        check->variance = inliers.variance;
    } else if (fabs(episode_return - inliers.median) <= inliers.max_deviation) {
        double weight = 1.0 / FG_AVERAGED_EPISODE_COUNT, error = episode_return - check->mean;
        check->mean += weight * error;
        check->variance = (1 - weight) * (check->variance + weight * error * error);
    }
    if (check->episode_count < FG_AVERAGED_EPISODE_COUNT) return;
    double limit = check->mean - DRIFT_ALLOWANCE * sqrt(check->variance);
    if (!check->has_min_mean || limit > check->min_mean) check->min_mean = limit;
    check->has_min_mean = true;
}

/* Returns the trial's median if it has an outlier, which would otherwise prevent the next trial. */
static double estimate_fallback_mean(const fg_return_check *check) {
    const double *returns = check->fallback_returns;
    double values[MAX_VALUE_COUNT], sum = 0;
    memcpy(values, check->returns, check->episode_count * sizeof(double));
    memcpy(values + check->episode_count, returns, check->pair_count * sizeof(double));
    inlier_summary inliers = summarize_inliers(values, check->episode_count + check->pair_count);
    for (uint32_t i = 0; i < check->pair_count; i++) {
        if (fabs(returns[i] - inliers.median) > inliers.max_deviation) return compute_median(returns, check->pair_count);
        sum += returns[i];
    }
    return sum / check->pair_count;
}

/* Every pair counts, because a policy's gain or harm may lie in a few episodes. */
static void end_trial(fg_return_check *check) {
    check->is_refused = check->policy_advantage < 0;
    if (check->is_refused) check->remaining_count = REFUSAL_EPISODE_COUNT + TRIAL_EPISODE_COUNT;
    if (check->is_refused || !check->keeps_reference) {
        check->has_min_mean = !check->is_refused;
        if (check->has_min_mean) check->min_mean = estimate_fallback_mean(check);
        check->episode_count = check->delay_count = 0;
    }
    check->pair_count = 0;
    /* Without a complete pair of unequal returns, a refusal continues. */
    check->policy_advantage = check->is_refused ? -DBL_MIN : 0;
    check->pair_margin = 0;
    check->decline_delay_count = FG_AVERAGED_EPISODE_COUNT;
    check->keeps_reference = false;
}

/* Records an episode of a trial, or of the refusal before it. */
static void record_trial_episode(fg_return_check *check, double episode_return) {
    double advantage = episode_return - check->fallback_return;
    /* A refusal's returns stay the reference if an incomplete trial is won. */
    if (check->remaining_count > TRIAL_EPISODE_COUNT) fg_record_reference(check, episode_return);
    else if (!fg_allows_policy(check)) check->fallback_return = episode_return;
    else if (isfinite(advantage)) {
        check->policy_advantage += advantage + check->pair_margin;
        check->fallback_returns[check->pair_count++] = check->fallback_return;
    } else {
        check->keeps_reference = true;
        /* Firmware may never measure the fallback's returns, so the next trial waits. */
        if (isfinite(episode_return)) check->delay_count = REFUSAL_EPISODE_COUNT;
    }
    if (--check->remaining_count == 0) end_trial(check);
}

void fg_record_episode(fg_return_check *check, double episode_return) {
    episode_return = convert_return(episode_return);
    if (check->remaining_count > 0) {
        record_trial_episode(check, episode_return);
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
    bool has_declined = check->episode_count == FG_AVERAGED_EPISODE_COUNT && check->mean < check->min_mean;
    if (check->delay_count > 0) {
        if (check->cumulative_drop > TRIAL_THRESHOLD) check->cumulative_drop = TRIAL_THRESHOLD;
    } else if (check->cumulative_drop > TRIAL_THRESHOLD || (has_declined && check->decline_delay_count == 0)) {
        /* Each season causes a decline, so the fallback must then win by one standard deviation per pair. */
        if (check->cumulative_drop <= TRIAL_THRESHOLD) check->pair_margin = sqrt(check->variance);
        check->cumulative_drop = 0;
        check->remaining_count = TRIAL_EPISODE_COUNT;
    }
}
