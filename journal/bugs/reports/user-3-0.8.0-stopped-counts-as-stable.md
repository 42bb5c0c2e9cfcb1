# user-3 (0.8.0): `--canary` counted stopped devices as stable

A model tester found it on a live cluster: with a quarter of the stable group stopped, the worse canary was a reliable `lower`.

**Cause.** `may_act=False` meant both "stable" and "stopped".

**Fix.** `is_stopped` is outside both groups, so over 5% of a group's time makes the result `unreliable`. Below that, a stopped device lacks the whole policy's effect, which can exceed the difference between two policies.
So the interval widens by 40% of such devices' use, the bound that already applies to control devices that act.

**Cost.** With 1% of each group stopped, an interval widens by about 0.8% of the mean use on each side.

**Test.** `test_stopped_device_is_in_neither_the_canary_nor_the_stable_group` in tests/reports/test_ramped_pilots.py.
