# margin-4: a small honest fleet pauses a quarter of its rounds (open)

**Found by** the model tester of the fixes of learning. With 400 of 2,666 devices online, a live cluster paused 24 of 100 rounds, and release 0.6.0 paused 2.

**Cause.** The default windows are sized for the bound without the surplus. This is a cost of [learning-1](learning-1-chosen-slots.md).

**Not fixed.** Windows of half the length avoid it, but double each device's submissions. The paused rows are applied in the next version.

**Test.** `test_small_honest_fleet_rarely_pauses` in `tests/known_issues/test_learning.py` is expected to fail: 42 of its 120 rounds pause.
