# manual-5 (open)

Found by a model tester on a live cluster. A command between a report's end and the file's last reading can make it `unreliable`.

**Cause, by reading.** `trim_to_days` keeps the untrimmed `departed_shares`.

**Fix and test.** None yet.
