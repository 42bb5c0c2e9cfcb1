#include "history.h"

#include <string.h>

const history_entry *find_history_entry(const history_record *history, uint64_t base_version,
                                        const uint8_t gradient_hash[FG_HASH_SIZE]) {
    for (size_t index = 0; index < history->entry_count; index++) {
        const history_entry *entry = &history->entries[index];
        if (entry->base_version == base_version &&
            memcmp(entry->gradient_hash, gradient_hash, FG_HASH_SIZE) == 0)
            return entry;
    }
    return NULL;
}

static void evict_oldest_entry(history_record *history) {
    history_entry *oldest = history->entries;
    if (oldest->outcome.code == FG_OUTCOME_APPLIED && oldest->base_version >= history->min_complete_version)
        history->min_complete_version = oldest->base_version + 1;
    memmove(oldest, oldest + 1, --history->entry_count * sizeof *oldest);
}

bool archive_submission(state_store *store) {
    history_record *history = store->history;
    const session_record *session = store->session;
    if (find_history_entry(history, session->base_version, session->gradient_hash))
        return save_history(store);
    if (history->entry_count == MAX_HISTORY_COUNT)
        evict_oldest_entry(history);
    history_entry *entry = &history->entries[history->entry_count++];
    *entry = (history_entry){.base_version = session->base_version, .outcome = session->outcome};
    memcpy(entry->gradient_hash, session->gradient_hash, FG_HASH_SIZE);
    return save_history(store);
}

bool may_apply_twice(const history_record *history, uint64_t base_version, uint16_t max_version_lag) {
    uint64_t max_usable_version = base_version + max_version_lag;
    for (size_t index = 0; index < history->entry_count; index++) {
        const history_entry *entry = &history->entries[index];
        if (entry->base_version > max_usable_version || entry->outcome.value > max_usable_version)
            return false;
    }
    return base_version < history->min_complete_version;
}
