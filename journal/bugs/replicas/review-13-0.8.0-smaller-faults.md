# review-13 (0.8.0): A slow first lookup, and two faults that nothing would notice

A model reviewer measured 1.0 s for a gateway's first lookup after 1,000 rounds of 3,000 rows, and found the other two in the code. Its fourth fault was storage-2 (0.8.0), which is fixed.

**Cause.** `get_highest_sequences` reads two partitions on the event loop. `datagrams.c` states its own `BUFFER_SIZE`, which nothing compares with `MAX_DATAGRAM_SIZE`. Nothing observes the accept task of `server/connections.py`.

**Open.** No fix was attempted. The fixes to try are to load the sequences before a gateway serves, to compare the sizes at load time, and to end the process if that task ends.

**Test.** None: the first needs that many rows, and the others have no known trigger.
