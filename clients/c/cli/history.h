/* The outcomes of earlier submissions, so that repeating any submit applies its gradient at most once. */
#ifndef FLEETGRAD_HISTORY_H
#define FLEETGRAD_HISTORY_H

#include "store.h"

/* Returns NULL if there is none. */
const history_entry *find_history_entry(const history_record *history, uint64_t base_version,
                                        const uint8_t gradient_hash[FG_HASH_SIZE]);

/* Saves the session's decided submission in the history. Call it before that submission is replaced.
 * Returns false if the history stays in memory. */
bool archive_submission(state_store *store);

/* Returns true if an applied gradient of `base_version` may have been evicted, and would not be stale. */
bool may_apply_twice(const history_record *history, uint64_t base_version, uint16_t max_version_lag);

#endif
