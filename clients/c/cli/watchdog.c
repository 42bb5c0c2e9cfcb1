#include "watchdog.h"

#include "permission_file.h"
#include "system.h"

#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <string.h>
#include <unistd.h>

enum {
    CHECK_INTERVAL_SECONDS = 5,
    MAX_BLOCKED_CHECK_COUNT = 6
};

/* The checks since arm_watchdog, including that call, or 0 while the watchdog is disarmed. */
static atomic_int check_count;
static char *target_path, *link_path; /* The first is NULL without a runtime directory. */

void arm_watchdog(void) {
    check_count = 1;
}

void disarm_watchdog(void) {
    check_count = 0;
}

/* A signal handler would not run during an uninterruptible write. The target is on a tmpfs.
 * The deletion from the state directory can block too, so it comes last. It is visible without fsync. */
static void *run_watchdog(void *unused) {
    (void)unused;
    for (;;) {
        sleep(CHECK_INTERVAL_SECONDS);
        int count = check_count;
        if (count > MAX_BLOCKED_CHECK_COUNT) {
            if (target_path)
                unlink(target_path);
            unlink(link_path);
        } else if (count > 0) {
            atomic_compare_exchange_strong(&check_count, &count, count + 1);
        }
    }
    return NULL;
}

void start_watchdog(const provisioning *device, const char *state_directory) {
    target_path = create_permission_target_path(device);
    link_path = join_strings(state_directory, "/permission");
    sigset_t all_signals, previous_signals;
    sigfillset(&all_signals);
    pthread_sigmask(SIG_BLOCK, &all_signals, &previous_signals);
    pthread_t thread;
    int error_number = pthread_create(&thread, NULL, run_watchdog, NULL);
    pthread_sigmask(SIG_SETMASK, &previous_signals, NULL);
    if (error_number)
        report_warning("cannot start the watchdog of the disk: %s", strerror(error_number));
}
