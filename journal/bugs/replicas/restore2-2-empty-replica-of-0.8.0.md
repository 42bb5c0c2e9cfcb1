# restore2-2: Release 0.8.0 with an empty disk does not refuse log format 3 at its start (open)

Found by a model developer, from the code, and not reproduced.

**Cause.** Release 0.8.0 checks only its own archive's format before it starts (t-restore-4), and an empty disk has no archive.

**Open.** The check is in released code. The operator must install 0.9.0 on a replacement machine.

**Test.** None.
