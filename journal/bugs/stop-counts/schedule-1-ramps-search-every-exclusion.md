# schedule-1: With many ramps and exclusions, the counts were unavailable for over 30 s

Found by rerunning the script of limits-7 (0.8.0), which ended with an error twice. Its 60 stops committed at once, but no replica could count the devices afterwards.

**Cause.** For each command, the device table computes each group's share at each of a ramp's 200 steps, and each computation searched all 600 exclusions twice.

**Fix.** A group's share is found once in each list, and the steps search only that one.
With 32 ramps and 565 exclusions, a stop costs the table 0.22 CPU seconds instead of 1.75, in one run of each. The script now passes.

**Test.** tests/server/devices/test_share_cost.py counts the searched shares: 20,300 without the fix, against a limit of 1,000. test_replay.py compares the table with the rollout's own rule.
