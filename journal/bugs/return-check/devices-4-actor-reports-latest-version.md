# devices-4: `Actor` reports `latest_version` while it acts on an older one

Found by the model tester of the `devices` area, on 0.6.0.

## How it showed

A device held version 42, acted on 13, and reported `latest_version`.

## Cause

`Actor` never compared its batch's version with the installed one.

## Fix

It reports `OLDER_VERSION`, and the return check counts both activities as the policy's.

## Test

`tests/agent/test_rollback.py::test_actor_reports_the_older_version_of_its_batch`.

## Cost

None known.
