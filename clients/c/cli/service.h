/* What the daemon does for its commands. */
#ifndef FLEETGRAD_SERVICE_H
#define FLEETGRAD_SERVICE_H

#include "channel.h"
#include "permission_file.h"

#define UNSAVED_SUBMISSION_ERROR "cannot save the submission in state_directory=%s"

enum {
    MAX_CONNECTION_COUNT = 8
};

typedef struct {
    message_channel channel; /* Its descriptor is -1 if the element is unused. */
    status_message status;
    bool has_stop_line, has_rollback_line; /* stop_line_count covers such a line. */
} command_connection;

typedef struct {
    command_connection *connection; /* NULL if no submit runs. */
    float *gradient;
    uint8_t gradient_hash[FG_HASH_SIZE];
    uint64_t base_version;
} submit_job;

typedef struct {
    const provisioning *device;
    replica_address replicas[2 * MAX_REPLICA_COUNT]; /* The listed ones, and then the provisioned ones. */
    size_t current_replica_count, replica_count;     /* Without the retired ones, and with them. */
    size_t unanswered_count;                         /* The sealed requests since the last reply. */
    uint8_t saved_policy_digest[FG_HASH_SIZE];
    bool is_persistent;
    uint32_t fetch_interval_seconds;
    fg_client client;
    state_store store;
    permission_file permission;
    command_connection connections[MAX_CONNECTION_COUNT];
    command_connection *fetch_connection; /* NULL if no fetch runs. */
    submit_job submit;
    bool has_unprinted_rollback; /* No fetch has printed a valid version since a rollback. */
    bool has_printed_policy;     /* The firmware may hold a version. */
    bool has_printed_lease;      /* The firmware may hold a lease that only a printed line can end. */
    bool has_created_permission; /* The permission file stands for the lease of `client`. */
    bool has_unsaved_addresses;
    bool has_unsaved_submit;     /* A submit has reached a service that runs in memory. */
    bool is_outdated;            /* A command has another provisioning file or release. */
} client_service;

/* Requires an open store. */
void init_service(client_service *service, uint32_t fetch_interval_seconds);

/* Call it for each sealed request. After a silence, later ones also go to retired provisioned addresses. */
void record_request(client_service *service);

/* Applies the result of fg_client_handle_datagram. */
void handle_events(client_service *service, unsigned events);

void handle_message(client_service *service, command_connection *connection, const channel_message *message);

/* Sends the results of the operations that have ended. */
void advance_commands(client_service *service);

/* Returns false if the counter and the submission stay in memory. */
bool save_service_state(client_service *service);

/* Ends the operation of a command that has disconnected or finished. */
void release_command(client_service *service, const command_connection *connection);

void fail_command(client_service *service, command_connection *connection, const char *format, ...)
    __attribute__((format(printf, 3, 4)));

/* submit_job.c. Requires that the job has no running or failed operation. */
void advance_submit_job(client_service *service);

#endif
