# repeat-2: A log file on a frozen disk blocks `choose_setpoint`

Found by a model tester. With `logging.basicConfig(filename=...)` on the frozen disk, a call blocked for the whole freeze of 30 s.
With the log elsewhere, three calls took 10, 0 and 0 s.

**Cause.** The controller logs its faults in the caller's thread, and the firmware's handler blocks.

**Fix.** Open, and none was tried. Firmware can log through a `logging.handlers.QueueHandler`.

**Test.** tests/known_issues/test_blocked_logging.py, as an expected failure
