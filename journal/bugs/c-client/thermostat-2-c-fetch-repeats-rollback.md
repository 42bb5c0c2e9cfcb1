# thermostat-2: after a rollback, a C `fetch` with a short timeout never completes

Found by a model tester of devices, on a93f61d. A regression of [clients-1](clients-1-c-fetch-returns-rolled-back-version.md) and [clients-2](clients-2-c-fetch-forgets-rollback.md).

## How it showed

With a round trip of 10 s and `--timeout-seconds 28`, 15 of 15 fetches after a rollback timed out. 0.6.0's program took 10 s.

## Cause

A fetch after a rollback takes two round trips, or three if flagged replies to its retries arrive during the second download.
The downloaded version was only in memory, so each repeat sent the old `highest_version_seen` and needed all of them again.

## Fix

After a download that follows a flagged reply, `fetch` creates the empty file `state/rollback`, and `complete_fetch` deletes it.
A fetch that finds it, and a policy above the saved `highest_version_seen`, starts as if it had just received the flag and downloaded that policy.

The lease rule is unchanged: it still takes a download without any flagged reply, and a later rollback flags the new requests too.
The saved `highest_version_seen` still rises only after the result is printed, so a lost marker costs round trips and hides no rollback. No record changed its format.

The Python agent does not have the mistake. It saves `min_valid_version` with `highest_version_seen`, and takes a lease from a flagged reply that names the head.
With a round trip of 4 s and processes killed after 7 s, 3 of 3 had the new version and a lease in their first process after the rollback.

## Test

`tests/c_client/test_rollback_progress.py`; both `test_repeated_fetch_needs_one_reply_*` fail without the fix.
In the tester's case, the first fetch still times out, and the second prints `is_rolled_back` and a lease (3 of 3 devices).
With 4 s and 7 s, so does a fetch after a SIGKILL, and one on state from 0.6.0. 0.6.0's program fetches from a directory with the marker, but prints `is_rolled_back: false`, which is its bug clients-2.

## Rejected without an attempt

- Saving the raised `highest_version_seen` with the marker: `submit` would no longer report the rollback after a killed fetch, and a lost marker would hide it.
- The Python agent's rule: it would also fix the first open case below, but changes the rule that keeps a rolled-back version from a lease, with little time left to test it.

## Still open

Each of these timed out 5 of 5 times with 4 s and 7 s. The device has no lease meanwhile. Their tests are in `tests/known_issues/test_clients.py`.

- The policy cannot be saved, as on a full disk. 0.6.0's program succeeded 5 of 5 times.
- A `submit` of a new gradient runs beside every fetch. Its flagged replies are stops, which restart the download. Repeating one `submit` delayed the lease by only one fetch.
  Before the fix, the tester also reached the default timeout this way, with 600 s each way on a scaled clock.

## Cost

Two directory syncs for each rollback. Until a fetch completes, each one prints the stop line, even without a reply.
