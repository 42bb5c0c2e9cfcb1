# operator-10: An update was accepted while the old replica was down

Found by the model tester of the `operator` area. The replica of 0.4.0 returned, could not read the entry, and set its archive aside in a
loop.

**Cause.** An unknown release passed, and releases were remembered only in memory and only at guarded writes.

**Fix.** The admin process polls its peers until all have its release, and saves what they report in `data/releases.json`. A job update
needs a record of every replica. A stop or quarantine is never refused for an absent replica, so it can still make one of 0.4.0 unable to
serve until it is upgraded.

**Test.** tests/server/test_release_record.py; the bug's script fails without the fix

**Cost.** A replica that died before its upgrade must be replaced before the next `training update`.
