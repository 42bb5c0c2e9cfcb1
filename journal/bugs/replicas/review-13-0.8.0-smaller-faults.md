# review-13 (0.8.0): A slow first lookup, and two faults that nothing would notice

A model reviewer measured 1.0 s for a gateway's first lookup after 1,000 rounds of 3,000 rows, and found the other two in the code. Its fourth fault was storage-2 (0.8.0), which is fixed.

**Cause.** `get_highest_sequences` reads two partitions on the event loop. `datagrams.c` states its own `BUFFER_SIZE`, which nothing compares with `MAX_DATAGRAM_SIZE`. Nothing observes the accept task of `server/connections.py`.

**Fix.** A gateway loads the sequences before it binds its port. A failed accept task ends the body of `serve_routes` with its error, and thus the process. Both buffer sizes are constants of one release, so a test compares them.

**Cost.** A gateway starts up to 1 s later. The load with 3,000,000 rows was not measured again.

**Test.** `test_gateway_loads_the_sequences_before_it_binds_its_port` in tests/server/test_gateway_start.py, `test_failed_accept_task_ends_its_server_with_the_error` in tests/cluster/test_shutdown.py, and
`test_native_buffer_is_one_byte_larger_than_max_datagram_size` in tests/native/test_datagrams.py, which is a guard and passed before.
