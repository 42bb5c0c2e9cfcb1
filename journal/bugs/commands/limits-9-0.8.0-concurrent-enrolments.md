# limits-9 (0.8.0): Two concurrent enrolments took quadratic time

Found by a model tester. With 250,000 devices each, the quarters cost the admin processes 28, 42, 63 and 73 CPU seconds.

**Cause.** Each batch decoded every entry of the other command.

**Fix.** A replica keeps the sorted agent IDs of each concurrent enrolment, and decodes it again only for a batch that shares a device with it.

**Cost.** 8 bytes for each concurrently enrolled device, up to 128 MiB.

**Test.** `test_entry_of_a_concurrent_enrolment_is_read_once` in tests/server/test_bulk_enrolment.py.
