#define _GNU_SOURCE /* struct ucred */

#include "channel.h"

#include "system.h"

#include <errno.h>
#include <fcntl.h>
#include <sodium.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

#define SOCKET_NAME "/socket"

enum {
    LISTEN_BACKLOG = 16,
    READ_SIZE = 65536
};

typedef struct {
    uint32_t type, size;
} message_header;

start_message create_start_message(const provisioning *device) {
    start_message message;
    memset(&message, 0, sizeof message);
    message.owner = get_record_owner(device);
    const uint8_t release[] = FG_RELEASE;
    crypto_generichash_state state;
    crypto_generichash_init(&state, NULL, 0, FG_HASH_SIZE);
    crypto_generichash_update(&state, release, sizeof release);
    crypto_generichash_update(&state, device->keys.public_key, FG_KEY_SIZE);
    hash_cluster_identity(&state, device);
    if (device->has_root)
        crypto_generichash_update(&state, (const uint8_t *)&device->root, sizeof device->root);
    crypto_generichash_final(&state, message.configuration_digest, FG_HASH_SIZE);
    return message;
}

static int open_address(const struct sockaddr_un *address, bool is_listener) {
    const struct sockaddr *name = (const struct sockaddr *)address;
    int descriptor = socket(AF_UNIX, SOCK_STREAM, 0);
    mode_t previous_mask = umask(0177);
    bool is_open =
        descriptor >= 0 && fcntl(descriptor, F_SETFL, O_NONBLOCK) == 0 &&
        (is_listener ? !bind(descriptor, name, sizeof *address) && !listen(descriptor, LISTEN_BACKLOG)
                     : !connect(descriptor, name, sizeof *address));
    int error_number = errno;
    umask(previous_mask);
    if (!is_open && descriptor >= 0)
        close(descriptor);
    errno = error_number;
    return is_open ? descriptor : -1;
}

static int open_socket(const char *directory, bool is_listener) {
    struct sockaddr_un address = {.sun_family = AF_UNIX};
    int directory_descriptor = -1;
    if (strlen(directory) + sizeof SOCKET_NAME <= sizeof address.sun_path)
        snprintf(address.sun_path, sizeof address.sun_path, "%s" SOCKET_NAME, directory);
    else
        snprintf(address.sun_path, sizeof address.sun_path, "/proc/self/fd/%d" SOCKET_NAME,
                 directory_descriptor = open(directory, O_RDONLY));
    int descriptor = open_address(&address, is_listener);
    int error_number = errno;
    if (directory_descriptor >= 0)
        close(directory_descriptor);
    errno = error_number;
    return descriptor;
}

#ifdef __linux__
static int open_abstract_socket(const char *state_directory, bool is_listener) {
    struct stat status;
    if (stat(state_directory, &status) != 0)
        return -1;
    struct sockaddr_un address = {.sun_family = AF_UNIX};
    snprintf(address.sun_path + 1, sizeof address.sun_path - 1, "fleetgrad-%llx-%llx",
             (unsigned long long)status.st_dev, (unsigned long long)status.st_ino);
    return open_address(&address, is_listener);
}

static bool is_trusted_peer(int descriptor, const char *state_directory) {
    struct ucred peer;
    socklen_t size = sizeof peer;
    struct stat status;
    return getsockopt(descriptor, SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 &&
           (peer.uid == 0 || peer.uid == geteuid() ||
            (stat(state_directory, &status) == 0 && peer.uid == status.st_uid));
}
#else
#define open_abstract_socket(state_directory, is_listener) ((void)(state_directory), errno = ENOSYS, -1)
#define is_trusted_peer(descriptor, state_directory) ((void)(state_directory), false)
#endif

/* Returns `descriptor`, or closes it and returns -1. */
static int check_peer(int descriptor, const char *state_directory) {
    if (descriptor < 0 || is_trusted_peer(descriptor, state_directory))
        return descriptor;
    close(descriptor);
    errno = EACCES;
    return -1;
}

int listen_on_abstract_socket(const char *state_directory) {
    return open_abstract_socket(state_directory, true);
}

int accept_on_abstract_socket(int listener, const char *state_directory) {
    return check_peer(accept(listener, NULL, NULL), state_directory);
}

int connect_to_abstract_socket(const char *state_directory) {
    return check_peer(open_abstract_socket(state_directory, false), state_directory);
}

int listen_in_directory(const char *directory) {
    delete_socket_file(directory);
    return open_socket(directory, true);
}

int connect_in_directory(const char *directory) {
    return open_socket(directory, false);
}

void delete_socket_file(const char *directory) {
    char *path = join_strings(directory, SOCKET_NAME);
    unlink(path);
    free(path);
}

void open_channel(message_channel *channel, int descriptor) {
    *channel = (message_channel){.descriptor = descriptor};
    fcntl(descriptor, F_SETFL, O_NONBLOCK);
}

void close_channel(message_channel *channel) {
    close(channel->descriptor);
    free(channel->input.data);
    free(channel->output.data);
    *channel = (message_channel){.descriptor = -1};
}

static void append_bytes(byte_buffer *buffer, const void *bytes, size_t size) {
    if (!size)
        return;
    if (!(buffer->data = realloc(buffer->data, buffer->size + size)))
        abort(); /* Reporting the error would allocate again. */
    memcpy(buffer->data + buffer->size, bytes, size);
    buffer->size += size;
}

static void remove_prefix(byte_buffer *buffer, size_t size) {
    memmove(buffer->data, buffer->data + size, buffer->size -= size);
    if (buffer->size)
        return;
    free(buffer->data);
    buffer->data = NULL;
}

void queue_array_message(message_channel *channel, message_type type, const void *fields, size_t fields_size,
                         const void *array, size_t array_size) {
    message_header header = {type, (uint32_t)(fields_size + array_size)};
    append_bytes(&channel->output, &header, sizeof header);
    append_bytes(&channel->output, fields, fields_size);
    append_bytes(&channel->output, array, array_size);
}

void queue_message(message_channel *channel, message_type type, const void *body, size_t size) {
    queue_array_message(channel, type, body, size, NULL, 0);
}

static bool is_transient_error(void) {
    return errno == EAGAIN || errno == EINTR;
}

void flush_channel(message_channel *channel) {
    byte_buffer *output = &channel->output;
    if (!output->size)
        return;
    ssize_t size = send(channel->descriptor, output->data, output->size, MSG_NOSIGNAL);
    if (size >= 0 || !is_transient_error())
        remove_prefix(output, size >= 0 ? (size_t)size : output->size);
}

static bool take_message(byte_buffer *input, channel_message *message) {
    message_header header;
    if (input->size < sizeof header)
        return false;
    memcpy(&header, input->data, sizeof header);
    if (input->size - sizeof header < header.size)
        return false;
    *message = (channel_message){header.type, header.size, allocate_zeroed((size_t)header.size + 1, 1)};
    memcpy(message->body, input->data + sizeof header, header.size);
    remove_prefix(input, sizeof header + header.size);
    return true;
}

bool receive_message(message_channel *channel, channel_message *message) {
    while (!take_message(&channel->input, message)) {
        uint8_t bytes[READ_SIZE];
        ssize_t size = recv(channel->descriptor, bytes, sizeof bytes, 0);
        if (size <= 0) {
            channel->has_input_ended |= size == 0 || !is_transient_error();
            return false;
        }
        append_bytes(&channel->input, bytes, (size_t)size);
    }
    return true;
}

struct pollfd get_channel_events(const message_channel *channel) {
    return (struct pollfd){.fd = channel->has_input_ended ? -1 : channel->descriptor,
                           .events = channel->output.size ? POLLIN | POLLOUT : POLLIN};
}
