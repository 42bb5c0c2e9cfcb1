/* The process that runs the state machine. It is the only one that uses the network and the state directory.
 *
 * Invariant: it applies every queued reply before it answers a command, and withdraws the firmware's
 * permission before it lets the state machine acknowledge a stop. */
#ifndef FLEETGRAD_DAEMON_H
#define FLEETGRAD_DAEMON_H

#include "provisioning.h"

enum {
    EXIT_STATE_LOCKED = 3
};

/* Serves the command at `descriptor` and any further ones, and exits after the last. If another process has
 * locked `state_directory`, it exits with EXIT_STATE_LOCKED. */
_Noreturn void run_on_demand_daemon(const provisioning *device, const char *state_directory, int descriptor);

/* Waits for the lock, and runs until SIGINT or SIGTERM. */
void run_persistent_daemon(const provisioning *device, const char *state_directory,
                           uint32_t fetch_interval_seconds);

#endif
