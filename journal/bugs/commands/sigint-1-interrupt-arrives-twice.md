# sigint-1: Under a memory limit, a program's SIGINT to the process group arrives twice

Found by a model tester of the fix of recorded-5, in one run. Open. `dashboard` and `rollout show --wait` then ended by the signal, instead of with 0 and 130.

**Cause.** Such a command runs in a child, and its parent forwards every signal that the kernel did not send. It cannot tell whether the sender named the process or the group. A terminal's Ctrl-C is not affected.

The fix of recorded-5 stays, because a segmentation fault without a message was worse.
