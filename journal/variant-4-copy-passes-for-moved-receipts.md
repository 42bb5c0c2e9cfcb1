# variant-4: An old copy passes for the moved receipts directory

Found by the model tester of the `variant` area. The restore exited with 0, and a revoked device acted.

**Cause.** The fix of restore-4 recognizes the directory by one receipt, which every later copy has too. Without a receipt at the backup,
nothing is checked.

**Fix.** A directory that was only renamed is now found ([admin-1](admin-1-renamed-receipts-directory.md)). For any other move, no fix is possible
without refusing every restore after the loss of that machine. Take two histories that are equal up to the backup. In one,
the operator then revokes a device and moves the directory. In the other, nothing more happens and the machine is lost. The backup and the
copy have the same bytes in both, so the restore has one result for both, and the manual promises success in the second. This is recorded-14's
limit: a restore cannot know of a receipt that it is not given. Its output says so, with the backup's time.

We tried refusing whenever the directory is absent. That refused this case, but also both tests in which the operator passes the moved, complete
directory. Operators would then always need `--skip-failed-receipts`, which also hides real failures.

**Test.** tests/known_issues/test_operator.py, as an expected failure

**Cost.** None.
