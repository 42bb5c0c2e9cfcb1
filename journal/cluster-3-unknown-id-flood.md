# cluster-3 (open)

Found by a model tester on a live cluster. A flood of unknown IDs delays the first reply to a newly enrolled device.

**Cause, by reading.** Both share a queue of 256 requests.

**Fix and test.** None yet.
