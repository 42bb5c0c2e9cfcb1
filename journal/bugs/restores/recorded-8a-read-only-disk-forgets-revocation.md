# recorded-8a: A read-only disk and a restore undo a revocation (an assumption)

Found by reading both clients. A device with a read-only disk receives its revocation, and its process ends. A restore from an earlier backup loses the revocation, and the next fetch lets the device act.
Each command of the C program is a new process.

**Cause.** The only remaining record was in the memory of the ended process.

**Why there is no fix.** The disk and the cluster then equal those of a device that was never revoked, which must keep following the policy on a read-only disk.
Refusing the lease on such a disk would break that promise, and would still fail if the disk recovers at the restart. The operator must revoke the device again.

**Settled.** A takeover now has every revocation whose command exited with 0, and the device remembers any other until a reboot. What remains needs an unconfirmed command or a lost repository, which docs/promises.md states as an assumption.

**Test.** `test_confirmed_revocation_outlasts_a_read_only_disk_a_reboot_and_a_takeover` replaces the expected failure.

**0.9.0.** The space that the agent now reserves helps only on a full disk, where the revocation was already saved. A read-only disk takes no write, so the argument above stands.
