# Rollout entries of bounded size

**Problem.** Each `rollout set` and each ramp step was a whole `Rollout`, in which every ramp had a copy of all shares. With 565 exclusions and 32 ramps an entry reached 1 MB, and a stop was refused (limits-7 of 0.8.0).

| Option | Result |
|---|---|
| Refuse a ramp that leaves no room | Exclusions alone still fill the entry, at about 19,000 |
| A structural difference from the previous rollout | Keeps the rules of `change_rollout` out of the state machine, but origins must then be differences too, and each command rewrites all of them. Not built |
| Always a command and a step | The smallest entries. But the audit's independent checker would have to repeat `change_rollout`, and could no longer read a share from the log |
| **The whole rollout up to 4 KB, and else the command or the step** | Chosen. Readers need both forms anyway, for earlier logs, and use one function, `apply_rollout_entry` |

With 700 exclusions and 32 ramps, an entry has under 200 bytes. The cost is log format 3, and that `apply_command` is now part of the state machine: a later change of its results needs a new format.

## The state

A ramp's origin omits the shares whose devices it cannot select, and a command stays only while a share depends on it: it runs, a needed ramp began during it, or it overrides a needed ramp.
Release 0.8.0 evaluates such a state in the same way, so this needs no new format. A differential test compares it with a reference that keeps everything.

**Limits.** A ramp to 0 still copies the exclusions that it overlaps into the state, though not into the log. Ramps that each begin during an earlier one for the same devices form a chain, which is limited to 256.

**Wrong guess.** Over 750 further seeds the differential test failed ten times. The shares were equal: the reference always has ramps, and `find_current_share` then drops `exclusion_labels`. It now compares fractions.

## Readers

Reports, waits and counts take a step for a part of its command through `get_ramp_id`, which also works on the whole entries of 0.8.0.
