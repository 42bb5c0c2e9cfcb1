# bound-1: a short cut-off committed a hostile majority

**Found by** a model tester. On a live cluster, 6/7 of the honest devices were cut off for a window's first 4 rounds. The fourth applied 400 hostile rows of 528, at a bound of 240.
The gap is older than the second fix of [learning-1](learning-1-chosen-slots.md).

**Cause.** Each adversary implies four honest agents in its window, and so some honest rows. That limit allowed for honest agents that had left, but not for those that return later in the window.

**Fix.** The unused slots count for the window's rounds both before and after the open ones. The tester's script now has 0 of 39 versions over the bound (before: 2 of 41).
The limit still cannot foresee honest agents that join later in the window and were not recently active.

**Test.** `test_chosen_slots_stay_within_the_bound_in_a_cut_off_at_the_start_of_a_window` in `tests/coordinator/test_hostile_participation.py`. One of its three cases fails without the fix.

**Cost.** Seeded runs change. The script's cut-offs pause 4 and 5 rounds instead of 3. Carrier outages still pause 2 and 4 rounds.
