/* The messages between a command and the daemon, over a Unix stream socket. No function blocks, so a paused
 * command cannot delay the daemon. Both ends are one build of the program, so messages are structures. */
#ifndef FLEETGRAD_CHANNEL_H
#define FLEETGRAD_CHANNEL_H

#include "store.h"

#include <poll.h>

typedef enum {
    /* To the daemon, which answers each with MESSAGE_STATUS. */
    MESSAGE_START_FETCH,    /* start_message */
    MESSAGE_START_SUBMIT,   /* start_message, then f32[parameter_count] */
    MESSAGE_QUERY_STATUS,   /* Empty. */
    MESSAGE_STOP_PRINTED,   /* The uint32_t stop_line_count of the status that was printed. */
    MESSAGE_POLICY_PRINTED, /* The fg_permission that was printed. */
    /* To a command. */
    MESSAGE_STATUS,  /* status_message */
    MESSAGE_POLICY,  /* policy_message, then i32[coefficient_count] */
    MESSAGE_OUTCOME, /* outcome_message */
    MESSAGE_WARNING, /* A string. */
    MESSAGE_ERROR,   /* A string. The command fails. */
    MESSAGE_EXIT,    /* Empty. The daemon is exiting. */
} message_type;

typedef struct {
    record_owner owner;
    uint8_t configuration_digest[FG_HASH_SIZE];
    uint64_t base_version;
    uint8_t fault, activity;
} start_message;

typedef struct {
    uint32_t handled_count;   /* Of the command's messages. */
    uint32_t stop_line_count; /* Rises at each stop that needs a line, because the device may be acting. */
    bool has_stop;            /* A stop has arrived during the command. */
    bool is_rolled_back;      /* No fetch has printed a valid version since a rollback. */
    fg_permission permission;
    fg_progress progress; /* Of the command's operation. */
} status_message;

typedef struct {
    uint64_t version;
    int64_t slot_time; /* On the monotonic clock. */
    uint16_t part_count;
    bool has_lease;
    fg_settings settings;
} policy_message;

typedef struct {
    fg_outcome outcome;
    uint64_t base_version;
    bool is_own; /* If false, it is the outcome of an earlier command's gradient. */
} outcome_message;

typedef struct {
    uint8_t *data;
    size_t size;
} byte_buffer;

typedef struct {
    int descriptor;
    bool has_input_ended;
    byte_buffer input, output;
} message_channel;

typedef struct {
    message_type type;
    size_t size;
    void *body; /* The receiver frees it. */
} channel_message;

start_message create_start_message(const provisioning *device);

/* These return a socket, or -1 with errno. */
int listen_in_directory(const char *directory);
int connect_in_directory(const char *directory);

/* The same for Linux's abstract socket that is named after the device and inode of `state_directory`. It has
 * no file mode, so each end requires its peer to be root, the same user or the owner of `state_directory`. */
int listen_on_abstract_socket(const char *state_directory);
int accept_on_abstract_socket(int listener, const char *state_directory);
int connect_to_abstract_socket(const char *state_directory);

void delete_socket_file(const char *directory);

void open_channel(message_channel *channel, int descriptor);
void close_channel(message_channel *channel);

/* Queues a message whose body is `fields` followed by `array`. */
void queue_array_message(message_channel *channel, message_type type, const void *fields, size_t fields_size,
                         const void *array, size_t array_size);
void queue_message(message_channel *channel, message_type type, const void *body, size_t size);

/* Writes as much queued output as the socket takes. Output to a closed socket is discarded. */
void flush_channel(message_channel *channel);

/* Returns false if no whole message has arrived. */
bool receive_message(message_channel *channel, channel_message *message);

struct pollfd get_channel_events(const message_channel *channel);

#endif
