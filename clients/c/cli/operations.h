/* The two operations of the program. Both can be repeated after a crash at any point. */
#ifndef FLEETGRAD_OPERATIONS_H
#define FLEETGRAD_OPERATIONS_H

#include "connection.h"

typedef struct {
    size_t part_count;
    bool is_rolled_back; /* A rollback was committed since the last completed fetch. */
    bool may_act;        /* If false, the connection's lease does not count. */
} fetch_result;

/* Downloads, verifies and saves the latest policy, with the job's settings. A full disk does not stop it. */
fetch_result fetch_policy(udp_connection *connection);

/* Call it once the result is delivered. Until then, every fetch reports the same rollback again. */
void complete_fetch(state_store *store);

/* Submits gradient[parameter_count] unless it was submitted before, then prints and returns its terminal
 * outcome. An undecided submission of another gradient is completed and printed first. */
fg_outcome_code submit_gradient(udp_connection *connection, const float *gradient, uint64_t base_version);

#endif
