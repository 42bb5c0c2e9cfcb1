# The C client is one state machine, run by a daemon that the commands start

Closes trial-3, signal-2, signal-3, thermostat-2, linger-1 and marker-2.

## Problem

`fetch` and `submit` were two processes, each with its own socket, retry loop and lease. They shared the counter, the report and the permission through files.
A paused or signalled process could leave a stop unread, and each waited for the reply to its last retry, because the cluster counted that reply as delivered. Each fix caused the next bug.

## Decision

`fg_client` owns all of that, without I/O. One daemon runs it, and a command asks for the permission immediately before it prints. Acknowledged stops make the wait unnecessary.

| Question | Chosen | Rejected, without a trial |
|---|---|---|
| The daemon's lifetime | It exits with its last command, which waits up to 1 s for that. `daemon` is an optional service | A required service breaks existing firmware. A resident one that starts itself keeps the disk mounted and spends bytes unasked |
| The socket | In `state`, with a socket pair for the first command, so a read-only disk works | The runtime directory may differ between commands |
| `state/permission` | A link into a tmpfs | A regular file survives a reboot, a snapshot and a read-only disk. The link costs containers a shared tmpfs |
| The report of a `submit` | Activity 255, whose reply grants no lease | The saved report, which caused trial-3 |
| A rollback | The Python agent's rule: a flagged reply that names the head may renew | A second round trip, which caused thermostat-2 |

The link's target is named by the boot, the device, the server key and the replicas' addresses. The addresses keep tests with one identity apart.
If the file cannot end the permission, the daemon withholds the token and the raised `highest_version_seen` until a command has printed the stop.
A review of the first version found that two fetches on a read-only disk each started a daemon, so the directory itself is now locked too.

## Measurements

Seconds for one `fetch` against the scripted gateway, alternating both programs on two busy cores:

| Case | 0.7.0 | Now |
|---|---|---|
| 1 part | 0.011, 0.011, 0.009 | 0.011, 0.011, 0.011 |
| 464 parts | 0.99, 1.04, 1.00 | 0.89, 0.94, 0.95 |
| A round trip of 4 s, with lost retries | 12.2, 12.7, 12.5 | 4.0, 4.0, 4.0 |

The library's code grew from 15.2 to 26.1 KB, including the new return check. Both programs were alternated on one state directory, with an undecided submission and an unprinted rollback, and lost neither.

## Remaining cost

On a slow link, a late flagged reply with a newer head raises `min_valid_version` after the fetch has printed. The permission then ends until the next fetch. The reply cannot be told from a second rollback.

## Tests

`test_state_machine.py` gives both clients the same requests, replies, reboots and operator commands, and compares permission, version, expiry, token and `highest_version_seen`.
Its updates are single parts from version 0, because the C client keeps one base and the agent several. A second test runs the C machine alone through long downloads.
The first mismatch was the test's own: it had not saved the agent's counter before a reboot.

| Before | Now |
|---|---|
| `test_retries_in_flight.py` | `test_daemon.py`. Tests that deliver two replies together pause the receiver, since nothing waits for the second |
| `test_fetch_reads_the_queued_replies_when_its_wait_ends` | `test_fetch_that_is_paused_beyond_its_timeout_prints_the_current_permission`, and both `test_terminated_fetch_*` |
| `test_sigterm_during_the_wait_*`, marker-2's test | `test_fetch_prints_its_result_with_a_retry_in_flight_and_then_ignores_sigterm`, `test_terminated_fetch_leaves_a_rollback_for_the_next_fetch` |
| The tests of linger-1 and signal-3 | `test_long_round_trip_or_pause_does_not_delay_the_exit` |
| The tests of thermostat-2, `test_repeated_fetch_needs_one_reply_after_a_timeout` | `test_fetch_gets_a_lease_from_the_reply_that_reports_the_rollback`, `test_repeated_fetch_needs_one_reply_during_a_submit` |
| `test_submit_does_not_repeat_an_outdated_report`, `test_submit_on_released_state_keeps_the_report` | `test_submit_on_an_earlier_session_keeps_the_report` |
| Both `*_records_the_stop_that_it_receives` | `test_stop_is_acknowledged_after_the_permission_file_is_deleted` |
| Two tests of an incomplete fetch after a rollback | The same, with a download of several requests, because one reply now completes a short one |
| `test_hedged_fetch.py` timed the last reply | It times the last reply with a part, because an acknowledgement follows |
