# learning-6: thirty devices stalled a gateway with `RECOVERS_SEQUENCE`

**Found by.** The model tester of the `learning` area.

**How it showed.** After five requests from each of 30 devices with 6,000 high sequence numbers, an honest fetch took 7 to 27 s.

**Cause.** Each request read the device's whole history, but was answered at once and charged at most 2 ms.

**Fix.** A recovery for a device with a number in the upper half waits in the fair queue, which charges its real time. The check
of the bitmaps visits only set bits.

**Test.** `tests/server/test_sequence_recovery.py`. It fails on 0.6.0. The tester's script now passes. The honest fetch takes 0.01
s.

**Cost.** One more query per recovery. One such answer still holds the worker for a time proportional to that device's history.

**Attempts and alternatives.** Skipping 2**20 numbers per query was not built: a device that leaves no such gap would still force
the whole search.
