# firmware-13: a stop takes over an hour on a slow link

Found by a model tester of the clients, on 0.6.0.

## How it showed

With windows of many hours and a delay of 600 s, a stop arrived more than an hour after its commit.

## Cause

The hourly fetch was timed from the last reply's arrival, which adds one and a half round trips.

## Fix

It is timed so that its reply arrives an hour after the last one was served.

## Test

`tests/agent/test_lease.py::test_stop_arrives_within_an_hour_on_a_slow_link_with_long_windows`.

## Cost

Such a device fetches every 50 minutes instead of 80.
