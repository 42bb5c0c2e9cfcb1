# wait-1: devices that have just gone offline delay the default `--wait`, or make it fail (open)

A model auditor measured it once, [at full size](../../decisions/release-audit-third-round.md#waiting-for-a-stop). `rollout set 0 --wait` exited with 0 after 1,153 s, although 97% of the connected devices had stopped after 200 s. No success was false.

**Cause.** A device is online for 10 minutes after its last request, and `is_share_stopped` awaits all that were online at the command. Those that had already left never acknowledged. They were 4.3% of the count, which left 0.7% for the slow links.
The fleet had then run for only 5 minutes. With sessions of two hours and the full 10 minutes, I infer about 8%, so that 0.95 needs some of them to return.

**Not attempted,** because it was found after the last change of the servers. A shorter period would omit devices that lost a poll and still act, which is [a wrong answer](../../decisions/wait-needs-evidence.md). `--wait 0.93` succeeded after 384 s.

**Test.** None: the cluster cannot tell those devices from connected ones whose polls are lost.
