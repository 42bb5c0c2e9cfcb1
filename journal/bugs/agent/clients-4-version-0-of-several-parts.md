# clients-4: a version 0 of several parts cannot be completed

Found by the model tester of the `clients` area, on 0.6.0.

## How it showed

After one lost reply, C `fetch` timed out. Python devices that held such a version 0 sent no gradient after `max_version_lag` rounds or a restart.

## Cause

Target 0 also means the latest version, so the gateway ignored `first_part`. Version 0 cannot be a base, so each fetch repeats it, and the agent dropped those parts without renewing `head_round`.

## Fix

The gateway serves any part of target 0 while that is the head. The agent takes any part with its verified digest as confirmation of the head.
The C library also refused jobs of 17 to 64 hidden layers, which a cluster accepts; its limit is now 64.

## Test

`tests/c_client/test_downloads.py`.

## Cost

`fg_model` grows by 2,112 bytes on a 64-bit system (computed).
