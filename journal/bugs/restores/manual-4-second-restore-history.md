# manual-4: A second restore forgot the stop of the first

Found by a model tester on a live cluster. After a second restore of one backup, `rollout report` included the days on which the first had stopped all devices.

**Cause.** A restore's share of 0 had no receipt.

**Fix.** A restore adds a receipt of itself to its bundle, and later restores also read it from the user's copies of any path. The replay starts each later epoch
with a stop. Its time is the epoch's first version in milliseconds, so this also works for a restore by 0.6.0, if that cluster left any receipt.

**Test.** tests/server/test_restored_epochs.py::test_second_restore_repeats_the_stop_of_the_first

**Cost.** A restore that was never started also counts as a stop, unless the original committed something later. That can only shorten a report's period.
