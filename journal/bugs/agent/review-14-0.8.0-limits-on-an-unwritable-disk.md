# review-14 (0.8.0): the tests of unwritable disks lost their original limits (open)

- **Found by** a model's review of the changed tests.
- **Symptom:** on a read-only disk, a device acts 125 s after its boot, or 3,905 s with a budget of 10,000. Release 0.7.0 took under 60 s.
- **Cause:** [a boot has no credit](../../decisions/budget-across-restarts.md), because 0.7.0's credit exceeded the budget in a loop of reboots.
- **Why it stays:** such a device cannot tell its boots apart. If it acts within 60 s, a reboot every minute repeats that exchange 60 times an hour,
  which leaves 166 bytes each of a budget of 10,000. The smallest fetch and its reply exceed that. For larger budgets a fix is possible, but none was tried.
- **Test:** the original limits of two tests are strict expected failures in `tests/known_issues/test_clients.py`.

## Fixed for a full disk

A full disk can still overwrite a file. After its first saved session, the agent preallocates `session-overlay`, and writes the meter and the counter there when the session is refused.
Such a device needs no allowance, so this also fixes followup-5, outlier-4 and recorded-18a for it. It costs 64 KB, and a write of 32 KB for each save while the disk is full.
Test: `tests/agent/test_session_overlay.py`.

## Halved for a read-only disk

A refused fetch was repeated only after 60 s, and left room for a poll that was not due for 180 s. It is now repeated after 2 s, and the room is only what the bucket will not refill by then.
The device acts after 66 s instead of 122 s, and after 875 s instead of 1,083 s with a budget of 30,000.

The rest follows from the budget. A poll for the cookie and a fetch commit 2,988 bytes, and the bucket refills by 47 bytes a second. A smaller bucket refills faster, but holds fewer requests in flight:
with 15% of the budget instead of 20%, a 600 s link had 39 to 48 applied gradients in six hours instead of 72 to 74. With a budget of 30,000, even no bucket gives only 500 bytes in 60 s, and outlier-4's padded fetch has 1,260.
