# recorded-19: restarts can keep an agent silent for over an hour

Found by the project's earlier work.

## How it showed

After 60 restarts in five minutes of an outage, an agent with the default budget had no gradient applied in the next hour.

## Cause

A restart counts the reservations of lost requests as used for 85 minutes, and they added up to the whole budget. Each restart also rounded the meter's times up, by up to 10 s.

## Fix

After a restart, current reservations and those restored in the last 42.5 minutes may take 85% of a request's limit. That cap ends 42.5 minutes after the last restart, and by then all older reservations have expired. Restored times are no longer rounded.
A budget of a few fetches, or a round trip of 20 minutes, can still need more than the hour, as the promise says.

## Test

`tests/agent/test_budget.py::test_agent_contributes_within_an_hour_after_a_restart_loop_in_an_outage`.

## Failed or rejected attempts

The cap alone failed with 200 restarts a second apart, which revealed the rounding.

## Cost

The session has a new optional field, `restored_ages`.
