# listed-6: after a gateway's crash, devices that never connected count as presumed unstopped

Open. Found by reading. The count is too high, never too low, and `--wait` does not await these devices.

**Cause.** A gateway's ring of contacts is synced only at its start and its clean end. After any other end, it may lack grants, so every device of the rollout may have had one.

**Options, examined in the code and not built.**

| Option | Why not |
|---|---|
| Presume nothing for a device without a report | Its first request may be the lost one, and it would then act uncounted |
| Sync the ring before a device's first grant | A disk write on the path of a reconnection storm, and a lost disk still loses the record |
| Trust the ring if the machine's boot ID is unchanged | It covers only a crash of the process. A volume that is rolled back or remounted within one boot would hide acting devices. The header's sector has no free field, and release 0.8.0 reads any value of `is_closed` as a clean end |

Without a synced write before the first reply, a device that never connected and one whose only request was lost leave the same bytes on every disk.
After a power loss, an exact count is therefore impossible, and only the present one is safe.

**Test.** tests/known_issues/test_table_counts.py, as an expected failure.
