# stop-3 (0.8.0): `--wait` needed its share in each spelling

A model tester stopped 100 `hospital` and one `Hospital`. The wait failed at "0 of 1", although 100 had acknowledged.

**Cause.** The command waited for each spelling's entry in turn.

**Fix.** One wait covers the range of entries, and matches labels in any spelling.

**Cost.** None.

**Test.** tests/server/devices/test_stop_wait.py::test_spellings_of_a_label_are_one_stop, and the property in test_wait_invariant.py
