# members-4 (0.8.0): Over a slow link, `backup create` from an operator's directory loses its download

A model tester of the fix of storage-3 found it. At 128 kbit/s, the download of 14 MB was aborted in 3 of 3 runs. Release 0.8.0 has it too.

**Cause.** The admin process forwards the archive only as fast as the client reads. Its connection from the archiver then has a zero window, and ends at that one's timeout of 30 s.

**Open.** No fix was attempted. The fix to try is to set the timeout on the connection to the client instead.

**Test.** None: it needs a live slow link for over 30 s.
