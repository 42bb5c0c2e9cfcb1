# t-clients-4: after a restart on an unwritable disk, a device acts on an older version

- **Found by** a model tester. The disk filled at version 2, the device acted on version 8, and a restarted process acted on version 2.
- **Cause:** the lease in the runtime directory was resumed with whatever policy the disk had.
- **Fix:** when the disk refuses a policy, its version goes to the runtime directory. A later process keeps a lower saved version only as the base of an update.
  Refusing only the resumed lease was rejected, because the first reply renews it before the download has ended.
- **Cost:** such a device runs its fallback until it has fetched. After a reboot it has no record of the later version, and acts on the saved one from its first reply until the download ends.
- **Test:** `test_restart_on_an_unwritable_disk_never_acts_on_an_older_version` in `tests/agent/test_lease.py`.
