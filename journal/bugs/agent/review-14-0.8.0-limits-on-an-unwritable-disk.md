# review-14 (0.8.0): the tests of unwritable disks lost their original limits (open)

- **Found by** a model's review of the changed tests.
- **Symptom:** on a read-only disk, a device acts 125 s after its boot, or 3,905 s with a budget of 10,000. Release 0.7.0 took under 60 s.
- **Cause:** [a boot has no credit](../../decisions/budget-across-restarts.md), because 0.7.0's credit exceeded the budget in a loop of reboots.
- **Why it stays:** such a device cannot tell its boots apart. If it acts within 60 s, a reboot every minute repeats that exchange 60 times an hour,
  which leaves 166 bytes each of a budget of 10,000. The smallest fetch and its reply exceed that. For larger budgets a fix is possible, but none was tried.
- **Test:** the original limits of two tests are strict expected failures in `tests/known_issues/test_clients.py`.
