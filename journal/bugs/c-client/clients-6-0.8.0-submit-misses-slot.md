# clients-6 (0.8.0): The C `submit` misses its slot if a round trip exceeds a round

A model tester found it. With rounds of 3 s and a one-way delay of 4 s, 11 of 12 submissions left 1 to 3 rounds late.

**Cause.** `submit` completes a probe before it sends, which `slot_seconds` does not include.

**Open.** No fix was attempted. The client's README now adds a round trip to its margin. The fix to try is to let a fetch recover the sequence number, so that `submit` sends at once.

**Test.** None: it needs the program on a live slow link.
