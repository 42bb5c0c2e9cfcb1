# margin-5: short pauses froze the reference rounds

**Found by** the model tester of the fixes of learning, by reading. A unit test confirmed it; no live cluster was run.

**Cause.** `reference_rounds` identifies the agents that remain from the full fleet at night. It advanced only if a window's last round but one had committed, and adversaries that choose their slots can pause that round in every window.

**Fix.** It also advances if an earlier round of the window closed its slots.

**Test.** `test_pause_at_the_end_of_each_window_does_not_freeze_the_reference_rounds` in `tests/coordinator/test_hostile_participation.py`.

**Cost.** None is known.
