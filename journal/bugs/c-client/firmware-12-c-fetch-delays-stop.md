# firmware-12: C `fetch` holds back a stop until it exits

Found by a model tester of the clients, on 0.6.0.

## How it showed

A fetch whose link failed after the reply with the stop printed nothing in 30 s, and nothing after SIGTERM.

## Cause

Only `exit_with_error` printed the line.

## Fix

`state/permission` is deleted on arrival. The line is also printed 10 s later if the fetch is still waiting, and on SIGINT or SIGTERM.

## Test

`tests/c_client/test_program.py::test_fetch_reports_a_stop_although_it_cannot_complete`.

## Failed or rejected attempts

Printing at once was rejected, since every caller that parses one line would fail at every stop.

## Cost

A long fetch can print more than one line.
