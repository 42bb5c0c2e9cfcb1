# manual-4 (open)

Found by a model tester on a live cluster. After a second restore of one backup, `rollout report` includes the days on which the first had stopped all devices.

**Cause, by reading.** A restore's share of 0 has no receipt.

**Fix and test.** None yet.
