# lease-5: A return to the original state directory undoes a stop

Found by a model tester of the device fixes. A firmware update copied the state to a second slot, which received the stop. An offline start of the first slot acted.

**Cause.** The original directory has a valid lease with the right change time.

**Why there is no fix.** That directory, its metadata and the clock equal those of a device that was switched off at the time of the copy, which must keep its lease.
It is a further case of [recorded-8](recorded-8-disk-refuses-a-stop.md), and lasts until the next exchange or the end of the lease. Slots that share one state directory avoid it.

**Test.** `test_return_to_the_original_state_directory_does_not_undo_a_stop` in tests/known_issues/test_clients.py is expected to fail.

**0.8.0** closes this bug: see [boot-bound-lease](../../decisions/boot-bound-lease.md).

## A snapshot of the memory (open)

A machine that resumes from a snapshot has the lease of the snapshot's time. Online, its next poll brings the stop within 200 s. Offline, only a value that the snapshot does not preserve could end the lease.

| Value | Why not |
|---|---|
| The boot ID, `CLOCK_BOOTTIME`, the tmpfs and the disk | The snapshot restores them |
| The wall clock or the RTC, against `CLOCK_BOOTTIME` | They jump after a resume, but equally at the first NTP synchronization, which also sets the RTC. The manual promises that a change of the wall clock keeps the lease |
| A hypervisor's generation ID | Only some hypervisors and kernels expose it, and not to a container's checkpoint. It could not be tested here, and was not built |

So without that ID, the resumed device equals one that was never stopped and whose clock was corrected, and no fix is possible.

**Test.** The expected failure `test_memory_snapshot_does_not_undo_a_stop` in `tests/known_issues/test_clients.py`.
