# counter-1: The upper bound of `lacks_rollback` changes the reported activity (open)

Found by a model tester on a live cluster. After a rollback and an upgrade, or a restart of the request counter, current devices show as `older_version` and leave the online counts until a fetch 25 minutes later. It is a regression of the fix of followup-1, which stays because that bug hid acting devices.

**Cause.** `read_rows` and `_add_devices` use the bound for the activity too.

**Fix to try.** Use the bound only for `rolled_back_count`, and the last report's own order for the rest.

**Test.** The expected failure with this ID is in tests/known_issues/test_delayed_fetch_in_gap.py.
