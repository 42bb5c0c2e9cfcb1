# storage-6: one flipped bit in the archive's header was never repaired

**Found by.** The model tester of the `storage` area.

**How it showed.** A bit in `user_version` made the replica ask for a release with format 262147. A bit in byte 18 made every
write fail as read-only.

**Cause.** The header has no checksum, and the archiver retried every `OperationalError`.

**Fix.** A writer stores the format in `application_id` too. An unknown format without that copy is damage if it is outside 0 to
255, or one bit from a known format. `SQLITE_READONLY` on an append is damage.

**Test.** `tests/cluster/test_archive_repair.py::test_flipped_bit_in_the_header_is_repaired`. It fails on 0.6.0. The tester's
script now passes.

**Cost.** Later releases must keep writing both fields. Byte 18 is noticed at the next append, not by a verification, and several
changed bits in the format's lowest byte still look like a later release.

**Attempts and alternatives.** `verify_archive` does not read byte 18 itself, because closing a descriptor of the file would
release the process's SQLite locks.
