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

RESULTS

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
