# firmware-4: a revocation on a full disk is forgotten

Found by a model tester of the clients, on 0.6.0.

## How it showed

After a restore that had lost the revocation, the device acted again.

## Cause

Saving a revocation needed free space.

## Fix

The C program also creates the empty file `revoked`. The Python agent deletes its saved policy and writes again.

## Test

`test_revocation_on_a_full_disk_outlasts_a_cluster_that_lost_it` in `tests/c_client/test_program.py`, and `test_revocation_of_a_stopped_device_is_saved_on_a_full_disk` in `tests/agent/test_lease.py`.

## Cost

Neither helps if the disk refuses those writes too.
