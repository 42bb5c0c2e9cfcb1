#include "daemon_connection.h"

#include "daemon.h"
#include "permission_file.h"
#include "system.h"

#include <fcntl.h>
#include <inttypes.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

enum {
    /* A fetch that ends this soon after a stop prints only its result. */
    FETCH_STOP_DELAY_MILLISECONDS = 10000,
    /* For how long after its timeout or a signal a command waits for the daemon's status. */
    STATUS_TIMEOUT_MILLISECONDS = 3000,
    DAEMON_EXIT_TIMEOUT_MILLISECONDS = 1000,
    CONNECT_RETRY_MILLISECONDS = 50,
    DAEMON_CHANNEL_DESCRIPTOR = 3,
    MAX_INHERITED_DESCRIPTOR = 1024,
};

static struct {
    command_request request;
    message_channel channel;
    pid_t daemon_pid; /* 0 unless this command has started the daemon. */
    bool is_daemon_exiting, is_result_printed;
    uint32_t sent_count, printed_stop_count;
    int64_t deadline, stop_line_time;
    status_message status;
    void *result;
} connection;

static void send_message(message_type type, const void *body, size_t size) {
    queue_message(&connection.channel, type, body, size);
    flush_channel(&connection.channel);
    connection.sent_count++;
}

void print_stop_line(void) {
    const status_message *status = &connection.status;
    printf("{%s\"may_act\": false, \"lease_seconds\": 0}\n",
           status->is_rolled_back ? "\"is_rolled_back\": true, " : "");
    connection.printed_stop_count = status->stop_line_count;
    connection.stop_line_time = INT64_MAX;
    if (fflush(stdout) == 0 && !ferror(stdout))
        send_message(MESSAGE_STOP_PRINTED, &status->stop_line_count, sizeof status->stop_line_count);
}

static void record_status(const status_message *status) {
    connection.status = *status;
    if (status->stop_line_count == connection.printed_stop_count || connection.is_result_printed)
        return;
    if (connection.request.gradient)
        print_stop_line();
    else if (connection.stop_line_time == INT64_MAX)
        connection.stop_line_time = get_monotonic_milliseconds() + FETCH_STOP_DELAY_MILLISECONDS;
}

/* Handles one message, or else waits for one until `end_time`. Returns false once no more can arrive. */
static bool handle_next_message(int64_t end_time, int signal_descriptor) {
    channel_message message;
    flush_channel(&connection.channel);
    if (!receive_message(&connection.channel, &message)) {
        if (connection.channel.has_input_ended || get_monotonic_milliseconds() >= end_time)
            return false;
        struct pollfd descriptors[] = {get_channel_events(&connection.channel),
                                       {signal_descriptor, POLLIN, 0}};
        poll(descriptors, 2, compute_poll_timeout(end_time));
        return true;
    }
    if (message.type == MESSAGE_POLICY || message.type == MESSAGE_OUTCOME) {
        free(connection.result);
        connection.result = message.body;
        return true;
    }
    if (message.type == MESSAGE_ERROR && !connection.is_result_printed)
        exit_with_error("%s", (const char *)message.body);
    if (message.type == MESSAGE_WARNING || message.type == MESSAGE_ERROR)
        report_warning("%s", (const char *)message.body);
    if (message.type == MESSAGE_STATUS)
        record_status(message.body);
    connection.is_daemon_exiting |= message.type == MESSAGE_EXIT;
    free(message.body);
    return true;
}

void mark_result_printed(void) {
    connection.is_result_printed = true;
}

void disconnect_from_daemon(void) {
    mark_result_printed();
    shutdown(connection.channel.descriptor, SHUT_WR);
    int64_t end_time = get_monotonic_milliseconds() + DAEMON_EXIT_TIMEOUT_MILLISECONDS;
    while (handle_next_message(end_time, -1))
        continue;
    if (connection.daemon_pid && connection.is_daemon_exiting)
        waitpid(connection.daemon_pid, NULL, 0);
}

static void report_stop_before_exit(void) {
    if (!connection.request.gradient && connection.status.has_stop && !connection.is_result_printed)
        print_stop_line();
    disconnect_from_daemon();
}

static void handle_diagnostic(bool is_error, const char *text) {
    (void)text;
    if (is_error)
        report_stop_before_exit();
}

static const char *describe_delay(const status_message *status) {
    if (!status->handled_count)
        return "the state directory is in use by another process";
    if (!status->progress.has_reply)
        return "no reply: the replicas are unreachable or the device is not enrolled";
    switch (status->progress.refusal_reason) {
    case FG_REFUSAL_NO_QUORUM:
        return "refused as NO_QUORUM";
    case FG_REFUSAL_CATCHING_UP:
        return "refused as CATCHING_UP";
    case FG_REFUSAL_OVERLOADED:
        return "refused as OVERLOADED";
    default:
        return connection.request.gradient ? "the outcome is not terminal yet" : "the download is incomplete";
    }
}

static _Noreturn void abort_command(void) {
    int signal_number = get_pending_signal();
    if (signal_number) {
        report_stop_before_exit();
        signal(signal_number, SIG_DFL);
        raise(signal_number);
        _Exit(128 + signal_number); /* The kernel discards signals with the default action for PID 1. */
    }
    if (get_monotonic_milliseconds() < connection.deadline)
        exit_with_error("the daemon of state_directory=%s has exited; it is safe to repeat the command",
                        connection.request.state_directory);
    exit_with_error("timeout_seconds=%" PRIu32 " expired (%s); it is safe to repeat the command",
                    connection.request.timeout_seconds, describe_delay(&connection.status));
}

/* Returns true once the daemon has handled every message so far. */
static bool wait_for_status(void) {
    uint32_t expected_count = connection.sent_count;
    while (connection.status.handled_count < expected_count && !get_pending_signal() &&
           handle_next_message(connection.deadline, get_signal_descriptor()))
        continue;
    int64_t end_time = get_monotonic_milliseconds() + STATUS_TIMEOUT_MILLISECONDS;
    while (connection.status.handled_count < expected_count && handle_next_message(end_time, -1))
        continue;
    return connection.status.handled_count >= expected_count;
}

status_message call_daemon(message_type type, const void *body, size_t size) {
    send_message(type, body, size);
    if (!wait_for_status() || (get_pending_signal() && !connection.is_result_printed))
        abort_command();
    return connection.status;
}

void *wait_for_result(void) {
    while (!connection.result) {
        bool is_stop_line_next = connection.stop_line_time < connection.deadline;
        int64_t end_time = is_stop_line_next ? connection.stop_line_time : connection.deadline;
        if (!get_pending_signal() && handle_next_message(end_time, get_signal_descriptor()))
            continue;
        if (is_stop_line_next && !get_pending_signal() && !connection.channel.has_input_ended) {
            print_stop_line();
            continue;
        }
        call_daemon(MESSAGE_QUERY_STATUS, NULL, 0);
        abort_command();
    }
    void *result = connection.result;
    connection.result = NULL;
    return result;
}

/* The daemon may outlive the command, so it must not hold the caller's pipes or be in its process group. */
static void detach_from_caller(int channel_descriptor) {
    setsid();
    dup2(channel_descriptor, DAEMON_CHANNEL_DESCRIPTOR);
    int null_descriptor = open("/dev/null", O_RDWR);
    for (int descriptor = 0; descriptor < DAEMON_CHANNEL_DESCRIPTOR; descriptor++)
        dup2(null_descriptor, descriptor);
    for (int descriptor = DAEMON_CHANNEL_DESCRIPTOR + 1; descriptor < MAX_INHERITED_DESCRIPTOR; descriptor++)
        close(descriptor);
}

/* Returns the command's end of a socket pair, which also works if the state directory is read-only. */
static int start_daemon(void) {
    int descriptors[2];
    if (socketpair(AF_UNIX, SOCK_STREAM, 0, descriptors) != 0 || (connection.daemon_pid = fork()) < 0)
        report_file_error("start", "the daemon", true);
    close(descriptors[connection.daemon_pid ? 1 : 0]);
    if (connection.daemon_pid)
        return descriptors[0];
    detach_from_caller(descriptors[1]);
    run_on_demand_daemon(connection.request.device, connection.request.state_directory,
                         DAEMON_CHANNEL_DESCRIPTOR);
}

/* Returns true if the connection has ended because another daemon was starting or exiting. */
static bool may_reconnect(void) {
    int status = 0;
    if (!connection.channel.has_input_ended || get_pending_signal() ||
        get_monotonic_milliseconds() >= connection.deadline)
        return false;
    if (connection.daemon_pid)
        waitpid(connection.daemon_pid, &status, 0);
    return WIFEXITED(status) && (WEXITSTATUS(status) == EXIT_STATE_LOCKED || WEXITSTATUS(status) == 0);
}

/* Returns -1 if no daemon listens. */
static int connect_to_listener(const char *state_directory) {
    int descriptor = connect_in_directory(state_directory);
    char *directory = descriptor < 0 ? get_runtime_socket_directory(state_directory) : NULL;
    if (directory)
        descriptor = connect_in_directory(directory);
    free(directory);
    return descriptor >= 0 ? descriptor : connect_to_abstract_socket(state_directory);
}

void connect_to_daemon(const command_request *request) {
    connection.request = *request;
    connection.channel.descriptor = -1;
    connection.deadline = get_monotonic_milliseconds() + 1000 * (int64_t)request->timeout_seconds;
    connection.stop_line_time = INT64_MAX;
    connection.sent_count = 1;
    defer_termination_signals();
    set_diagnostic_handler(handle_diagnostic);
    size_t gradient_size = request->gradient ? request->device->model.parameter_count * sizeof(float) : 0;
    for (;; poll(NULL, 0, CONNECT_RETRY_MILLISECONDS)) {
        connection.daemon_pid = 0;
        connection.is_daemon_exiting = false;
        int descriptor = connect_to_listener(request->state_directory);
        open_channel(&connection.channel, descriptor >= 0 ? descriptor : start_daemon());
        queue_array_message(&connection.channel, gradient_size ? MESSAGE_START_SUBMIT : MESSAGE_START_FETCH,
                            &request->start, sizeof request->start, request->gradient, gradient_size);
        if (wait_for_status())
            return;
        if (!may_reconnect())
            abort_command();
        close_channel(&connection.channel);
    }
}
