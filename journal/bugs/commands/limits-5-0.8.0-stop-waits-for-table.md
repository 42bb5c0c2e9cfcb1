# limits-5 (0.8.0): A label's stop timed out while the device table was behind the log

Found by a model tester. During a ramp with 600,000 devices, `rollout set 0 --label type=hospital` exited with 1 after 50 s.

**Cause.** As in full-1 (0.8.0): the label's check preceded the commit, and waited for the table three times.

**Fix.** As for full-1 (0.8.0). The counts that follow the commit wait 1 s for each replica's table instead of 5 s.

**Cost.** `rollout set` omits its counts sooner.

**Test.** The same test, and `test_stop_is_committed_although_its_label_cannot_be_checked` in tests/server/test_selections.py. The tester's command ended after 1.2 s.
