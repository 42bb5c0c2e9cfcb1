# field-8: A C gradient is stale without a second fetch

Found by the model tester who retested the devices' fixes. With default settings, a gradient of version 22 that was submitted at head 60 was
`STALE`, although `max_version_lag` is 60.

**Cause.** `submit` selected its blocks from the last fetched version. It is the remainder of [firmware-11](firmware-11-c-gradient-lacks-active-block.md).

**Fix, test and cost.** `submit` now fetches the head; see that file.
