# reading-3: only the etcd leader's archiver trimmed

**Found by.** The model tester of the code review, by reading.

**How it showed.** As [scale-1](scale-1-hung-archiver-stops-trimming.md), but also for an archiver that crashes in a loop.

**Cause.** The same.

**Fix.** Every archiver trims and compacts.

**Test.** That of scale-1, which also stops the supervisor, so that no restart helps.

**Cost.** See scale-1.
