# full-4 (0.8.0): the archive's verification stalled the archiver

A model tester saw stalls of 1 to 4 s, and refused devices, after 17 of 17 starts with 11,000,000 devices.

**Cause.** Two dictionaries had an entry for each device, and resizing or freeing them holds the GIL.

**Fix.** The expected rows are three arrays of integers. With 6,000,000 devices in one idle process, the longest stall of another thread fell from 0.45 to 0.10 s, and the memory from 1.7 to 0.6 GB. Beside other load, it fell from 2.5 to 0.6 s. It was not rerun on a cluster of that size.

**Cost.** Names are compared by a 64-bit hash.

**Test.** tests/server/test_expected_agents.py
