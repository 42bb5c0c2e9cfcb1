/* src/fleetgrad/agent/return_check.py states the invariant, and makes the same decisions. */

#include <math.h>
#include <sodium.h>
#include <string.h>

#include "internal.h"

enum { MAX_INTERVAL = 45, MAX_REFUSED_INTERVAL = 35, SHORT_INTERVAL = 10, INTERVAL_FACTOR = 4 };
enum { MAX_ATTEMPT_COUNT = 4, MAX_UNMEASURED_COUNT = 16 };
enum { SCALE_LENGTH = 64, MEDIAN_RADIUS = 3, LEVEL_LENGTH = 9, DROP_LENGTH = 2 };
enum { LASTING_DROP_LENGTH = 4, LASTING_HISTORY_LENGTH = 128 };

#define THRESHOLD 100.0
#define MIN_CLEAR_PAYOFF 0.9
#define MAX_MARGINAL_EVIDENCE 1.25
#define MIN_DROP 1.25
#define MIN_SINGLE_DROP 3.0
#define MIN_LASTING_DROP 12.0
#define MAX_LASTING_DROP 1.5
#define SCALES_PER_LASTING_DROP 3.0
#define MAX_FALLBACK_DROP 0.75
#define MAX_FALLBACK_DROP_RATIO 8.0
#define STANDARD_ERROR_COUNT 2.0
#define MAX_RETURN 1e150
#define MIN_SCALE 1e-150

static const double BET_FRACTIONS[2] = {0.5, 0.95}, BET_WEIGHTS[2] = {0.1, 0.9};

typedef struct {
    double mean, variance;
} event_statistics;

typedef struct {
    double scale;
    bool is_drop_hidden;
} scale_estimate;

static void insert_sorted(double *values, size_t count, double value) {
    for (; count > 0 && values[count - 1] > value; count--) values[count] = values[count - 1];
    values[count] = value;
}

/* count is from 1 to LEVEL_LENGTH. */
static double compute_median(const double *values, size_t count) {
    double sorted[LEVEL_LENGTH] = {0};
    for (size_t index = 0; index < count; index++) insert_sorted(sorted, index, values[index]);
    return (sorted[(count - 1) / 2] + sorted[count / 2]) / 2;
}

static double get_min(double left, double right) {
    return left < right || isnan(right) ? left : right;
}

static double get_max(double left, double right) {
    return left > right || isnan(right) ? left : right;
}

static double clip_value(double value, double limit) {
    return get_min(get_max(value, -limit), limit);
}

/* Returns false if episode_return is missing. */
static bool extend_history(fg_return_check *check, double episode_return, bool is_policy) {
    if (!(fabs(episode_return) <= MAX_RETURN)) return false;
    if (check->history_count == FG_RETURN_HISTORY_LENGTH) {
        size_t count = --check->history_count;
        memmove(check->returns, check->returns + 1, count * sizeof *check->returns);
        memmove(check->is_policy, check->is_policy + 1, count * sizeof *check->is_policy);
    }
    check->returns[check->history_count] = episode_return;
    check->is_policy[check->history_count++] = is_policy;
    return true;
}

/* Returns the drop of the fallback's latest return that is at most max_drop below its highest. */
static double measure_fallback_drop(const fg_return_check *check, double max_drop) {
    double max_return = -MAX_RETURN, drop = 0;
    size_t end = check->history_count, start = end > LASTING_HISTORY_LENGTH ? end - LASTING_HISTORY_LENGTH : 0;
    for (size_t index = start; index < end; index++)
        if (!check->is_policy[index]) max_return = get_max(max_return, check->returns[index]);
    for (size_t index = start; index < end; index++)
        if (!check->is_policy[index] && max_return - check->returns[index] <= max_drop)
            drop = max_return - check->returns[index];
    return drop;
}

static double measure_lasting_drop(const fg_return_check *check, double scale) {
    double earlier_returns[LASTING_HISTORY_LENGTH], max_return = -MAX_RETURN;
    size_t count = 0, latest_count = 0, end = check->history_count;
    for (size_t index = end; index > 0 && end - index < LASTING_HISTORY_LENGTH; index--) {
        if (!check->is_policy[index - 1]) continue;
        if (latest_count++ < LASTING_DROP_LENGTH) max_return = get_max(max_return, check->returns[index - 1]);
        else insert_sorted(earlier_returns, count++, check->returns[index - 1]);
    }
    if (count < LEVEL_LENGTH) return 0;
    double drop = earlier_returns[(count - 1) / 2] - max_return;
    return drop - measure_fallback_drop(check, get_max(MAX_FALLBACK_DROP * scale, MAX_FALLBACK_DROP_RATIO * drop));
}

static scale_estimate estimate_scale(const fg_return_check *check) {
    double changes[SCALE_LENGTH], previous[2] = {(double)NAN, (double)NAN};
    size_t count = 0, end = check->history_count;
    for (size_t index = end > SCALE_LENGTH ? end - SCALE_LENGTH : 0; index < end; index++) {
        double change = fabs(check->returns[index] - previous[check->is_policy[index]]);
        if (!isnan(change)) insert_sorted(changes, count++, change);
        previous[check->is_policy[index]] = check->returns[index];
    }
    size_t omitted_count = count / 8 > 3 ? count / 8 : select_minimum(count / 2, 3);
    if (count == 0) return (scale_estimate){MIN_SCALE, false};
    double scale = changes[count - 1 - omitted_count], drop = measure_lasting_drop(check, scale);
    bool is_hidden = MIN_LASTING_DROP * changes[count / 4] < drop && drop < MAX_LASTING_DROP * scale;
    return (scale_estimate){get_max(is_hidden ? drop / SCALES_PER_LASTING_DROP : scale, MIN_SCALE), is_hidden};
}

static double subtract_running_median(const double *values, size_t count, size_t index) {
    size_t start = index > MEDIAN_RADIUS ? index - MEDIAN_RADIUS : 0;
    size_t end = index + MEDIAN_RADIUS < count ? index + MEDIAN_RADIUS + 1 : count;
    return values[index] - compute_median(values + start, end - start);
}

/* indexes has the positions of one arm's episodes in the history. */
static double compute_residual(const fg_return_check *check, const uint8_t *indexes, size_t count, size_t index) {
    double returns[2 * MEDIAN_RADIUS + 1] = {0}, detrended_returns[2 * MEDIAN_RADIUS + 1] = {0};
    size_t start = index > MEDIAN_RADIUS ? index - MEDIAN_RADIUS : 0, length = 0;
    for (; start + length < count && start + length <= index + MEDIAN_RADIUS; length++) {
        size_t history_index = indexes[start + length];
        returns[length] = check->returns[history_index];
        detrended_returns[length] = subtract_running_median(check->returns, check->history_count, history_index);
    }
    double residuals[3] = {subtract_running_median(returns, length, index - start),
                           subtract_running_median(detrended_returns, length, index - start), 0};
    return compute_median(residuals, 3);
}

static event_statistics summarize_events(const fg_return_check *check, bool is_policy) {
    _Static_assert(FG_RETURN_HISTORY_LENGTH <= UINT8_MAX + 1, "a history index must fit uint8_t");
    uint8_t indexes[FG_RETURN_HISTORY_LENGTH];
    event_statistics statistics = {0};
    size_t count = 0;
    for (size_t index = 0; index < check->history_count; index++)
        if (check->is_policy[index] == is_policy) indexes[count++] = (uint8_t)index;
    for (size_t index = 0; index < count; index++) {
        double residual = compute_residual(check, indexes, count, index);
        double excess = (residual - clip_value(residual, check->scale)) / (double)count;
        statistics.mean += excess;
        statistics.variance += excess * excess;
    }
    return statistics;
}

static double estimate_margin(const fg_return_check *check) {
    event_statistics policy = summarize_events(check, true), fallback = summarize_events(check, false);
    double advantage = policy.mean - fallback.mean;
    double lower_bound = advantage - STANDARD_ERROR_COUNT * sqrt(policy.variance + fallback.variance);
    return get_max(lower_bound, get_min(check->is_refused ? advantage : 2 * fabs(advantage), check->scale));
}

static double get_mean_evidence(const fg_return_check *check) {
    return (check->evidence[0] + check->evidence[1]) / 2;
}

static bool has_dropped(const fg_return_check *check) {
    bool has_just_won = check->elapsed_count <= DROP_LENGTH && get_mean_evidence(check) <= 1;
    if (check->history_count <= LEVEL_LENGTH) return false;
    double scale = estimate_scale(check).scale, min_return = check->returns[0];
    for (size_t index = 1; index + 1 < check->history_count; index++)
        min_return = get_min(min_return, check->returns[index]);
    if (min_return - check->returns[check->history_count - 1] > MIN_SINGLE_DROP * scale) return true;
    if (check->history_count < LEVEL_LENGTH + DROP_LENGTH || has_just_won) return false;
    const double *latest = check->returns + check->history_count - DROP_LENGTH;
    double drop = compute_median(latest - LEVEL_LENGTH, LEVEL_LENGTH) - get_max(latest[0], latest[1]);
    return drop > MIN_DROP * scale;
}

/* A zeroed structure has MAX_INTERVAL. */
static uint32_t get_interval(const fg_return_check *check) {
    return MAX_INTERVAL - check->interval_reduction;
}

static void set_interval(fg_return_check *check, uint32_t interval) {
    check->interval_reduction = interval < MAX_INTERVAL ? MAX_INTERVAL - interval : 0;
}

static bool draw_bit(fg_return_check *check) {
    uint64_t value;
    memcpy(&value, &check->scale, sizeof value);
    value ^= check->random_state += UINT64_C(0x9E3779B97F4A7C15);
    value = (value ^ value >> 30) * UINT64_C(0xBF58476D1CE4E5B9);
    return (value ^ value >> 27) * UINT64_C(0x94D049BB133111EB) >> 63;
}

static void start_due_pair(fg_return_check *check) {
    scale_estimate estimate = estimate_scale(check);
    if (estimate.is_drop_hidden && !check->is_refused) set_interval(check, 0);
    double evidence = get_max(get_mean_evidence(check), 1), square = evidence * evidence;
    uint32_t interval = get_interval(check);
    if (check->is_refused && interval > MAX_REFUSED_INTERVAL) interval = MAX_REFUSED_INTERVAL;
    if ((check->elapsed_count + 1) * square * square <= interval) return;
    check->scale = estimate.scale;
    check->margin = estimate_margin(check);
    check->pair_arm = draw_bit(check);
    check->is_in_pair = true;
    check->elapsed_count = 0;
}

static void end_pair(fg_return_check *check) {
    check->is_in_pair = check->has_first_return = false;
    check->elapsed_count = 0;
}

static void reverse_verdict(fg_return_check *check, uint32_t interval) {
    check->is_refused = !check->is_refused;
    check->evidence[0] = check->evidence[1] = 0;
    check->follows_clear_loss = false;
    set_interval(check, interval);
}

static void score_pair(fg_return_check *check, double policy_advantage) {
    double score = clip_value(policy_advantage + check->margin, check->scale) / check->scale;
    double payoff = check->is_refused ? score : -score;
    for (size_t index = 0; index < 2; index++)
        check->evidence[index] =
            get_max(check->evidence[index] + check->follows_clear_loss, 1) * (1 + BET_FRACTIONS[index] * payoff);
    check->follows_clear_loss = payoff >= MIN_CLEAR_PAYOFF;
    if (get_mean_evidence(check) <= (payoff > 0 ? MAX_MARGINAL_EVIDENCE : 1))
        set_interval(check, INTERVAL_FACTOR * get_interval(check) + 1);
    else if (check->follows_clear_loss) set_interval(check, get_interval(check) / INTERVAL_FACTOR);
    if (BET_WEIGHTS[0] * check->evidence[0] + BET_WEIGHTS[1] * check->evidence[1] >= THRESHOLD)
        reverse_verdict(check, check->is_refused ? SHORT_INTERVAL : MAX_INTERVAL);
    end_pair(check);
    start_due_pair(check);
}

bool fg_allows_policy(const fg_return_check *check) {
    return check->is_in_pair ? check->pair_arm : !check->is_refused;
}

void fg_record_reference(fg_return_check *check, double episode_return) {
    extend_history(check, episode_return, false);
}

void fg_record_episode(fg_return_check *check, double episode_return) {
    bool is_policy = fg_allows_policy(check), is_measured = extend_history(check, episode_return, is_policy);
    check->elapsed_count++;
    if (is_policy) check->unmeasured_count = is_measured ? 0 : check->unmeasured_count + 1;
    if (check->unmeasured_count >= MAX_UNMEASURED_COUNT && !check->is_refused) {
        reverse_verdict(check, SHORT_INTERVAL);
        end_pair(check);
    } else if (!check->is_in_pair) {
        if (!check->is_refused && is_measured && has_dropped(check)) set_interval(check, 0);
        start_due_pair(check);
    } else if (!is_measured) {
        if (check->elapsed_count < MAX_ATTEMPT_COUNT) return;
        set_interval(check, MAX_INTERVAL);
        end_pair(check);
    } else if (!check->has_first_return) {
        check->first_return = episode_return;
        check->has_first_return = true;
        check->pair_arm = !is_policy;
        check->elapsed_count = 0;
    } else {
        double difference = episode_return - check->first_return;
        score_pair(check, is_policy ? difference : -difference);
    }
}

void fg_encode_return_check(const fg_return_check *check, uint8_t data[FG_RETURN_CHECK_SIZE]) {
    memcpy(data + FG_HASH_SIZE, check, sizeof *check);
    crypto_generichash(data, FG_HASH_SIZE, data + FG_HASH_SIZE, sizeof *check, NULL, 0);
}

fg_status fg_decode_return_check(fg_return_check *check, const uint8_t *data, size_t size) {
    uint8_t checksum[FG_HASH_SIZE];
    if (size != FG_RETURN_CHECK_SIZE) return FG_MALFORMED;
    crypto_generichash(checksum, FG_HASH_SIZE, data + FG_HASH_SIZE, sizeof *check, NULL, 0);
    if (memcmp(checksum, data, FG_HASH_SIZE)) return FG_DIGEST_MISMATCH;
    memcpy(check, data + FG_HASH_SIZE, sizeof *check);
    return FG_OK;
}
