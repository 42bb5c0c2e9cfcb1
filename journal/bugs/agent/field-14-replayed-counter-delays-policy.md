# field-14: On an unwritable disk with a small budget, `REPLAYED` withheld the policy for minutes

Found by a model tester on a live cluster. After a restart, the policy came after 301 s with a `byte_budget` of 60,000, and after more than 420 s with 30,000. 0.6.0 had no delay.

**Cause.** A process that cannot save starts with the budget of one padded fetch. Its counter repeats an earlier one, so that fetch was refused, and the second did not fit.

**Fix.** While it cannot afford two padded fetches, such a process sends no optional padding. The refusal then costs little, and its cookie validates the next fetch.

**Failed attempts.** A credit for the refused fetch fixed the delay, but broke the budget in further cases. The table has the highest bytes per hour on a full disk, in the simulated network.

| Budget, seconds between restarts | Before | Credit | Credit until the next reply | No padding |
|---|---|---|---|---|
| 60,000, 180 | 41,960 | 64,199 | 52,737 | 29,640 |
| 30,000, 180 | 41,960 | 64,199 | 52,737 | 29,640 |
| 30,000, 300 | 26,778 | Not run | 31,721 | 17,784 |
| 10,000, 900 | 9,026 | 10,311 | 10,311 | 5,928 |

**Test.** `test_replayed_counter_does_not_delay_the_policy_on_a_read_only_disk` in tests/agent/test_lease.py.

**Cost.** Such a process can need one more round trip for its first part. A budget under 30,000 is still exceeded by restarts every 3 minutes, as in recorded-18.
