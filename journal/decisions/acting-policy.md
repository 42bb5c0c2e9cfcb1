# One pure function selects the acting policy, and a replaced policy needs an uninterrupted lease

## Problem

`StableSync.held` meant two things: the stable policy, and the policy that acts until the next one has arrived. Each event had to remember to clear or confirm it.
A stop did not (devices-1 (0.8.0)), and a promotion lost the confirmation (devices-5 (0.8.0)).

## Options

The options were compared by reasoning. Only the chosen one was built.

| Option | Result |
|---|---|
| Clear `held` at each stop, and save the rollback up to which it is confirmed | Two more rules. A full disk keeps the old `stable` file, and a restart then returns to the replaced policy |
| Always run the fallback during a download | Moves the whole fleet's load at each promotion |
| **One flag, `continues_on_held`, that every interruption of the permission clears** | A rollback is an interruption, so the flag needs no version comparison. It is saved only with the lease, in the runtime directory, which a stop and a reboot both empty |

`select_acting_policy` reads an immutable `StableState`, the newest policy and `min_valid_version`. `held` is now never discarded, and also serves as the next download's base.

## Cost

A device that reboots during the download of a promotion runs its fallback until the download ends. It cannot know whether the operator stopped it meanwhile.
So does a device that is upgraded from 0.8.0 during such a download, because its saved lease lacks the flag.

## Test

`tests/agent/rollout_model.py` models docs/rollout.md by digests, and checks both directions after every step of an agent: no action on other weights, and no fallback without a cause.
Its first form was wrong about the second: on a slow link, a late reply delivers a stop that the operator has since lifted, and the protocol requires the device to obey it.
On 69 further seeds no device acted on other weights. Two ran their fallback after a late reply that repeated a rollback, which the model now allows too.

With `rotation_versions=1` and a one-way delay of 300 s, a device did not install any version in 9,600 s: each download ended after the head had moved, with 211,000 to 280,000 of its 300,000 bytes committed.
That is a limit of the budget, it is unchanged, and the random test uses the default rotation.
