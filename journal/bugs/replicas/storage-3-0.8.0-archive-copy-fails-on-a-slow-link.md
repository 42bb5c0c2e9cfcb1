# storage-3 (0.8.0): Over a slow link, a copy of the archive never finishes

Found by a model tester. At 100 KB/s each copy ended after 5 MB, and the replica reported `unhandled errors in a TaskGroup`.

**Cause.** The sender allowed 30 s for each write of 4 MiB. A batch of entries also had 30 s in all. The message came from a nested exception group.

**Fix.** The sender sets `TCP_USER_TIMEOUT`, so only 30 s without progress end a copy. Smaller writes would not do: one still waits until much of the TLS and socket buffers has drained.
A batch of entries has a timeout for each read. The reported problem is the innermost error.

**Cost.** A slow copy holds the sender's read transaction for longer, and its write-ahead log grows meanwhile.

**Tests.** `test_copy_ends_early_only_if_the_receiver_makes_no_progress` in tests/server/test_peer_copy.py, and the message in tests/server/test_archiver_repair.py.
