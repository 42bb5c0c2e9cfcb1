# recorded-8: a disk that refuses every write hides a stop from the next start

Found by the project's earlier work.

## How it showed

See [lease.md](../../decisions/lease.md#restarts).

## Cause

The saved lease survives, and the deletion was repeated only at the next poll, up to an hour later.

## Fix

**Partly fixed.** The deletion is repeated every 5 s, and when `AgentRuntime` exits.

The session also records the `st_ctime_ns` of the file `lease`, which no copy preserves. A start that finds another value ignores the saved lease. We had wrongly called this case undecidable.
A copy of 0.6.0's state has no such value, and is accepted, because it looks like an upgrade.

The rest has no fix. If no write succeeds before the process ends, or a snapshot of the file system is restored, the disk equals byte for byte that of a device that was never stopped.
An offline start must treat both alike, and the manual promises the second its lease. A clock that stops without power hides time in the same way. The C program saves no lease.

## Test

`tests/agent/test_lease.py::test_stop_is_saved_soon_after_a_read_only_disk_recovers` and `test_old_copy_of_the_state_does_not_undo_a_stop`. `tests/known_issues/test_clients.py` shows the rest.

## Cost

Three failing writes every 5 s while the disk is read-only. After a move of the state to another disk, or a `chmod` or `chown` of `lease`, an offline device waits for its next fetch.
