# lease-6: The C `submit` on 0.6.0's state erases the device's report

Found by a model tester of the device fixes. If `submit` is the first command after the upgrade, `agents list` shows `unknown` until the next `fetch`.

**Cause.** Since firmware-11, `submit` fetches the head. Each fetch replaces the cluster's copy of the activity and the fault, and 0.6.0 saved neither.

**Fix.** The client lacks the values, and a fetch without a report replaces them too, so the protocol changed: a gateway does not record a fetch whose `activity` is 255.
`submit` sends that value if it has no saved report. It grants no lease, so the recorded permission stays that of the last `fetch`.
Repeating the gateway's own copy with a new time was rejected without a trial: another gateway may have a newer one.

**Test.** `test_submit_on_released_state_keeps_the_report` in tests/c_client/test_program.py.

**Cost.** Such a `submit` does not advance `last_fetch_time`. A replica of 0.6.0 reads 255 as unknown, so it still erases the report: upgrade the replicas first.
