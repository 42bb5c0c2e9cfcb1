/* A command's connection to the daemon. It prints the daemon's warnings and the stop lines. At an error, the
 * timeout, SIGINT or SIGTERM, a function that waits prints any stop that has arrived, and ends the process.
 */
#ifndef FLEETGRAD_DAEMON_CONNECTION_H
#define FLEETGRAD_DAEMON_CONNECTION_H

#include "channel.h"

typedef struct {
    const provisioning *device;
    const char *state_directory;
    uint32_t timeout_seconds;
    start_message start;
    const float *gradient; /* [parameter_count], or NULL for a fetch. */
} command_request;

/* Starts the command in the daemon of its state directory, and starts that daemon if none runs. */
void connect_to_daemon(const command_request *request);

/* Returns the status after the daemon has applied every queued reply, and then this message. */
status_message call_daemon(message_type type, const void *body, size_t size);

/* Returns the body of the next MESSAGE_POLICY or MESSAGE_OUTCOME. The caller frees it. */
void *wait_for_result(void);

/* Prints the stop line for the latest status. */
void print_stop_line(void);

/* Call it once the result is printed. Neither a signal nor the timeout then ends the process. */
void mark_result_printed(void);

/* Waits briefly for the exit of an on-demand daemon, which may still have a stop to acknowledge. */
void disconnect_from_daemon(void);

#endif
