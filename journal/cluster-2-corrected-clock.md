# cluster-2 (open)

Found by a model tester on a live cluster. After a replica's clock is set back, `rolled_back_count` can omit offline devices.

**Cause, by reading.** `DeviceReports.read_rows` compares wall times.

**Fix and test.** None yet.
