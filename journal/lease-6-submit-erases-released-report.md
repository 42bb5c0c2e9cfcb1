# lease-6: The C `submit` on 0.6.0's state erases the device's report (open)

Found by a model tester of the device fixes. If `submit` is the first command after the upgrade, `agents list` shows `unknown` until the next `fetch`.

**Cause.** Since firmware-11, `submit` fetches the head. Each fetch replaces the cluster's copy of the activity and the fault, and 0.6.0 saved neither.

**Why the client cannot fix it.** It lacks the values, and a fetch without a report replaces them too. Keeping them needs a protocol change, which was not tried.
The fix of firmware-11 stays: that bug lost gradients, and this one occurs once for each device.

**Test.** `test_c_submit_on_released_state_keeps_the_report` in tests/known_issues/test_clients.py is expected to fail.
