# scrub-child-1: A stopped verification child kept the archiver from repairing damage

A model tester sent SIGSTOP to the child that verifies a large archive, and then damaged a row. A reader reported it, but after 90 s nothing had been replaced, and the replica showed `serving`.
The child was new in this release (scale-4).

**Cause.** One loop awaits the child for up to 6 hours, polls the damage report and runs the scrub. A slow child delayed the report in the same way.

**Fix.** The poll for a cancellation also ends the child once a damage report exists, or once the child is stopped. A report is then verified at once in the archiver, and otherwise a new child starts 30 s later.
A child that hangs without being stopped still delays the scrub, and lets the write-ahead log grow, until its timeout or a report.

**Cost.** Two system calls every 0.05 s during the verification. A report discards the child's progress.

**Test.** `test_unfinished_child_does_not_delay_the_detection_of_damage` in tests/server/test_verification_cancellation.py.
