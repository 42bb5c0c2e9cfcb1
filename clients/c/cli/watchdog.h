/* Ends the permission while the daemon is blocked on its disk, because it can then receive no stop. */
#ifndef FLEETGRAD_WATCHDOG_H
#define FLEETGRAD_WATCHDOG_H

#include "provisioning.h"

/* Starts a thread that deletes the permission file and its target after 30 s of an armed watchdog. */
void start_watchdog(const provisioning *device, const char *state_directory);

void arm_watchdog(void);

/* Call it before waiting for the network. An offline device keeps its permission. */
void disarm_watchdog(void);

#endif
