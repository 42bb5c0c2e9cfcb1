# The job in the log

## Problem

Release 0.4.0 committed the scenario's tables, with input files named by path. An export over the initial weights lost the cluster and its
backups. An edited tariff made one replica evaluate a version at -3.69 and the others at -1.66. Edited observation bounds changed an ONNX
export under the same checksum. A new tariff needed a new cluster.

## What is stored

| Option | Verdict |
|---|---|
| Digests of the files only | Detects an edit, but a deleted file still loses the cluster |
| The files' bytes | A parser that changes between releases would change the job, and 0.5.0 does change the EPW reader. Every replica would need pvlib |
| **The parsed arrays** | Chosen. A year of weather and prices is 210 KB, ten years 2.1 MB, and the default network's weights 857 KB |

The genesis entry is written straight into the archives, so it has no size limit. An update passes through etcd, whose entries have at most
1 MiB. Compression cannot guarantee that limit, so inputs are cut into parts of 512 KB, and one last entry lists them with the digest of
the whole. Only that entry changes the state, so an interrupted update changes nothing. Each update is complete in itself. That repeats
imported weights, but a reader never follows a chain of updates.

## Detecting other environment code

A hash of the source changes with a comment and misses a dependency. A hash of the outputs changes with the CPU. The log therefore stores
outputs: for fixed actions, each step's reward, end flag and one projection of the observation, on all three populations.

| Environment | Probe, KB | CPU seconds | Largest relative difference with NumPy's AVX2 and AVX-512 kernels and glibc's FMA disabled |
|---|---|---|---|
| Buildings | 28 | 0.01 | 0 |
| CartPole, Pendulum, MountainCarContinuous | 72 | 0.01 to 0.19 | 0 |
| Acrobot | 72 | 0.51 | 1.3e-7, so an exact hash would have failed |

That is one CPU with features switched off; no second architecture was available. The tolerance is 1e-4 of each quantity's largest magnitude.
It detects a change of the discomfort weight by 0.1%, and not one by 0.01%.

Chaotic dynamics amplify rounding: a logistic map turns 1e-15 into more than 0.1 within 200 steps. Comparing only the first steps would miss a
changed terminal reward. So the first 16 steps use the plain tolerance, and a later error counts only if it is also 100 times the episode's
largest earlier error. Rounding grows gradually, and changed code jumps. Scaling a mass of Acrobot by 1 + 1e-7 ends in unrelated
trajectories and passes, as it should, but so does 1.001. A change that no probed episode reaches is missed too.

An environment that ignores its seed would fail on every replica. The probe runs twice at creation, and is left out, with a warning, if the runs differ.
Edited Gymnasium bounds are no mismatch, because the committed scaling replaces them.

A learner that fails the check records why and exits after 5 s, before it joins the election. Retrying inside the process would keep the
old module imported. At first `cluster up` still waited for an elected learner, so with the code edited on every replica it stopped the
cluster that `training update` needed. It now reports `degraded`.

## Gradients of the old job

An update commits the same weights as a new version and raises `min_base_version`. The existing `STALE` rule then refuses every earlier
gradient, and 0.4.0 devices see an ordinary version. A rollback entry would have done that too, but it sends every device to its fallback.

The reward and the exploration noise are applied on the device, and `action_std` is part of the fingerprint.

| Option | Verdict |
|---|---|
| Change the specification and accept both fingerprints | Devices tie their saved policy to the fingerprint, and each needs a new provisioning file |
| Append the values to every reply | A part's data runs to the end of the datagram, so 0.4.0 clients would misread it |
| A new message version | A new device would be refused for an hour by a replica that is not yet upgraded |
| **An optional request section, offered by a reply flag** | Chosen. The fingerprint never changes. A request grows by 5 bytes, and the 17 bytes of settings are sent only if the device's digest differs |

The flag is set only once the log holds the job, which implies that every replica is upgraded. After the values have changed, a gateway holds a
submission without the current digest as one without gradients, so its `STALE` outcome is committed like any other.

## Migration

Extra fields on an existing entry kind would be skipped by a 0.4.0 replica, whose stored state would then contradict the log after its upgrade.
New kinds stop it instead, so they are appended only when no replica reports an earlier release. The leader commits its own files, because those
are the ones that trained.

The first implementation took an unset `action_std` from the task, as at creation. When the building task's default fell from 0.15 to 0.07, the
migration changed the job, and made every gradient of 0.4.0 firmware stale. An unset value now means the provisioned one.
