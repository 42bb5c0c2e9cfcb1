# A seeded campaign of operators' commands, checked by the audit's checker

## Problem

Release 0.8.0 passed over 5,000 tests, and testers then found about a hundred bugs. Most need two features at once, such as a job update during a promotion.
The audit ran a fixed schedule of 43 sequential commands, and modelled no label, restore or membership change.

## Design

`tests/faults/audit/campaign` records, and the existing checker judges. A step runs up to three operators' commands at once, perhaps one procedure of the manual, and perhaps a fault.

| Question | Choice | Rejected |
|---|---|---|
| In which order did concurrent commands take effect? | The log says. Each command has a unique `--reason`, which identifies its entry | A search over all orders, as in a linearizability checker. It would be a second checker, and the log is checked against every reply anyway |
| What is a device's share? | `shares.py` computes it from the command lines, by the manual's rules | The entries' lists of shares, which are the product's own result |
| How is a restore checked? | Each cluster's log explains one period. Every earlier command that exited with 0 must be in each later log | One timeline with branches, in which an index no longer names one state |
| How do devices reach their timeouts? | The real `Agent`, with its stores and UDP transport, runs on a clock 60 times as fast, like the cluster. The C program runs in real time | `AgentRuntime` in real time, whose backoff after an outage takes minutes. So its threads are not tested here |
| How do rare combinations occur? | Each seed favours two of eight features, and the others have a twentieth of their weight (swarm testing: Groce et al., 2012) | Uniform weights, not tried: storage-7 needs about five procedures of one feature |
| How does a verdict avoid timing? | A safety check uses only the order of recorded times, and accepts any state that can have existed between a request and its reply. A Python device and its events share one clock reading. Liveness waits for 240 s | `stop_timely`, which the campaign omits, and limits on a command's duration |

The check of `--wait` counts a device as awaited only if it was served in the 5 minutes before the command. On a slow machine it therefore finds less, but nothing false.

## On release 0.8.0

`--checkout` runs that release's replicas, commands, agent and C client. These are all runs that ended. Each names its features, and the draws changed between some of them, so a seed here does not repeat its steps.
I previewed the seeds' procedures to choose some of those of `restores` and `membership`, so an arbitrary seed finds restore-6 and storage-7 less often.

| Bug | Promise | Features, and steps | Seeds that found it | Seeds that did not |
|---|---|---|---|---|
| record-1 | `promotion_restores` | `promotion`, 12 | 11, 13 | 12, 14; 1 with `stops`, 20 |
| devices-1 | `acting_policy` | `promotion`, 12 | 11, 12, 13; also 8 of `membership` | 14; 1 with `stops`, 20 |
| limits-2 | `wait_complete` | `stops`, 10 | 22; 1 with `promotion`, 20; also 2 of `membership` | 21, 23 |
| restore-6 | `device_converges` | `restores`, 5 | 1, 2; also 14 of `promotion` | 2 in the first version, whose takeovers kept their hosts |
| storage-7 | `replica_recovers` | `membership`, 7 to 12 | 6, 8 | 2, 3 |

- For devices-1, I traced one violation: a rebooted device began to act on a replaced stable policy. The others have the same promise, and may have other causes.
- For restore-6, devices did not learn a host that the takeover had changed. The original report's devices were offline during a replacement.
- Each false `--wait` reported an earlier stop's index, and both stalled replicas logged `repairing the archive`.
- Seed 12 also had a wrong `acting_count` during a ramp, whose cause I did not find.

## On this release

15 runs of 5 to 14 steps, with every feature among them, and 29 runs of CI's two seeds found one bug: [campaign-1](../bugs/restores/campaign-1-upload-recreates-the-repository.md), which loses nothing.
That is a small sample. In the same hours, testers found wrong results of `--wait` that no seed hit.

CI's seeds passed ten times each, three at once on four cores of a saturated machine, in 86 to 274 s. They also passed while the host took 44% of the CPU time, in 639 and 206 s.
One later run ended at campaign-1, because the fault could not return the repository. It now hides whatever is at the mount point.
Beside one other campaign they took 90 and 145 s. `make campaign-test` has three workers, so they should add 80 to 145 s to it. I did not time the whole of `.ci/run` with them.

## Failures and wrong guesses

- **Rounds as a clock.** To delete old entries from etcd, the first version ran 256 short rounds. With devices online, that took 80 s on a loaded machine. `retained_entry_count = 16` needs none.
  Pruning needs 2,100 rounds, which take 75 s without devices, so only seeds that favour it prune.
- **Polling with `cluster status`** was 30% of all commands, each of which starts Python. The campaign now asks `/readyz` and the devices.
- **Device faults once a step** did not show devices-1 in 20 steps. They cost nothing, so half of the commands now have one.
- **Two false alarms were the campaign's.** Its devices were named `device-N`, for which the audit assumes a lease of 30 s. And an erased C device, whose provisioned replicas had all been removed, was expected to reconnect.
- **The model of shares found nothing.** It agreed with the product in 5,701 random sequences of 14 commands and ramp steps, for 12 sets of labels.

## Limits

A seed does not fix the timing, the rollout's key or the devices' gradients. The record stays in the directory, and can be checked again.
The campaign draws no `cluster move`, `keys init`, report, S3 repository, mixed release, power loss or slow link, and its fleet is too small for sampling or for selections of several pages.
A refusal is excused if its message names an outage or the repository, so the campaign does not measure availability. The C client's stops between two commands need its service, which does not run.

## Review

A model reviewer found the extended checker looser than before in two places, which now apply only to the campaign's records.
An acting period ends at its lease's expiry only if the record has each action, and an earlier equal entry is preferred only if the command has no `repository_index`.
It also noted that `version_durable` excuses every version in a restore's gap, even one that is seen after the restore. That remains; the earlier checker accepted no restore at all.
