# firmware-10: `Actor` sends a gradient of faulty days

Found by a model tester of the clients, on 0.6.0.

## How it showed

A batch of eight days, four of them in Fahrenheit, was applied.

## Cause

Only the last check, of 96 steps, counted.

## Fix

A batch with a fault is discarded once it is longer than the check's window.

## Test

`tests/agent/test_actor.py::test_fault_discards_the_batch_even_if_it_ends_before_the_batch`.

## Cost

None known. Discarding at every fault was tried first, and failed seven existing tests of short batches.
