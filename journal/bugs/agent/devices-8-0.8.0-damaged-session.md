# devices-8 (0.8.0): a damaged `session` file renews the byte budget

- **Found by** a model tester, who flipped one bit before each restart of the process.
- **Symptom:** 22,411 bytes within a minute, with a budget of 20,000.
- **Cause:** a damaged or absent session counted as an empty meter.
- **Fix:** the runtime directory has a copy of the meter and the counter, which replaces a lost session. An empty state directory still starts a new device.
- **Cost:** one write to a tmpfs with each save of the session.
- **Test:** `test_budget_holds_if_the_session_is_lost_before_each_restart` in `tests/agent/test_budget.py`.

**After a reboot** that copy is gone too. A second copy of every session would double the agent's most frequent write, so the file `meter` reserves a tenth of the budget for later traffic.
It is written at each start, when that margin is used up, and when the meter has fallen by two margins. A device that falls back on it counts the margin as used for 85 minutes.
The test is `test_budget_holds_if_the_session_is_lost_before_each_reboot`.
