# members-4 (0.8.0): Over a slow link, `backup create` from an operator's directory loses its download

A model tester of the fix of storage-3 found it. At 128 kbit/s, the download of 14 MB was aborted in 3 of 3 runs. Release 0.8.0 has it too.

**Cause.** The admin process forwards the archive only as fast as the client reads. Its connection from the archiver then has a zero window, and ends at that one's timeout of 30 s.

**Fix.** The timeout is on the connection to the client, where the kernel sees real progress. The archiver sets none towards its own admin process, whose exit closes that socket.

**Test.** The forwarded cases of `test_copy_ends_early_only_if_the_receiver_makes_no_progress` in tests/server/test_peer_copy.py. Without the fix, the slow receiver got 7 of 12 MB.
