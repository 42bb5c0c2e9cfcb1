# The manual states the learner's methods and proofs, and the journal keeps its constants

The two pages on the learner had 4,083 words, and a reader could not find the proofs among the thresholds. These are the passages that were shortened, as they stood before [the group's vote](group-dissent.md).

## One step

While the round is open, the leader and the standby compute the gradients of up to 256 members, with 4 new episodes each.
Half of the members are drawn anew, and the previous round chose the others.
After the close:

1. **Filter.** A gradient is refused if it is longer than a concentration bound that the members give. No other rule refuses anything.
   If too few pass, the round pauses.
2. **Whiten and normalize.** The learner estimates the Fisher matrix `F` on simulator states, a quarter of them with added noise. In the
   coordinates where the damped matrix is the identity, length measures the change in behaviour. A gradient in those coordinates,
   scaled to norm one, is a **row**.
3. **Coalition weights.** A search looks for rows that a gap separates from the others, from 3.5% to 28% of the round. With at most 64 rows, it reaches the adversary bound. Such a group counts only as the
   share of the new members that resemble it, plus 1.5% if the other rows do not oppose it.
   With ranges, the learner also finds five axes on which the rows vary most, relative to the members. A **tail** is the rows beyond 1.5 standard deviations on one side.
   Its rows lose weight with the fourth power of their distance, also in the calibration, unless the members lean to that side.
4. **Drift weights.** To keep a harmful change, adversaries must go on supporting it. Each row is projected on the policy's change over the last 2, 8, 32, ... versions,
   and on its change in the simulator episodes that have lost return. A row loses weight if any projection exceeds that of the median row and of 85% of the new members.
5. **Shrink.** Let `m` be the weighted mean and `S` the covariance of the rows, each scaled by its coalition weight only. The **fleet direction** is
   `d = P m`, with `P = ρ (S + ρ I)⁻¹` and `ρ = max(0.01, 2 / n)` for `n` rows. It is short wherever agents disagree.
6. **Bound the fleet.** `d` is clipped to a norm of 0.1, and multiplied by a matrix `K`. Along an eigenvector of `F` with a share `s` of the trace, the gain of `K` is about
   `0.01 + 4 s / (s + 0.25)`. Members oppose the fleet only with the part of their rows that lies where the gain is high. So if the new members' rows have a mean gain `k` below 0.4,
   `K` is multiplied by `k / 0.4`. That factor is about 0.1 on buildings, and 1 on `inventory.toml`.
7. **Add the trusted direction.** It is half of the members' mean row, shrunk as in stage 5 with `ρ` of at least 0.3. The more the fleet harms some members, the more
   their gradients agree, and the harder they correct it.
8. **Reduce the variance due to lag.** Agents computed at older versions. As in SVRG, the learner measures how the gradient of up to 32 members changes between
   the agents' median version and each part of the step, on the same episodes, and shortens the step accordingly. There are no importance weights.
   If the task has derivatives and the layers have at least 128 units, changes within one step come from replaying the episodes with the network linearized at the parent.
9. **Trust region.** The step is rounded to integers without bias, and halved until its measured KL divergences are within their bounds.
   Without ranges, its largest length also falls to zero as the parameters move away from the agents' median version.
10. **Choose members.** Each row divides one vote among the members that it resembles. A member's score is its weighted mean vote, minus its mean vote from
    the other members. The scores are shrunk as in stage 5, by the covariance of the votes. A member that was already retained gets a bonus, from 2 standard deviations
    of the scores for the first rank to 0 for the last. The better half, and at most one member per row, stays for the next step, so the simulator moves towards the buildings that exist.

Without ranges, stages 6, 7 and 10 are omitted. A step is a function of the committed state and the round's rows, so a failover changes nothing that is learned. A round with more
than 384 rows estimates `S` from a sample that depends on every row's norm. The cost is linear in the number of rows.

## The majority's vote

The **correction** `θ`, from 0 to 1, is how far the fleet overrules the calibrated simulator. The **probe** is a decaying sum of the majority's recent directions. The vote's state is committed with each version, and has nothing per device.

1. Rows are projected on the probe, and on the opposite of the trusted direction. The median row **dissents** if it favours the probe more than the members do, opposes the trusted direction, or supports it less than the median member does. The agents' lag does not count.
2. `θ` rises while a dissent exceeds half a standard deviation by more than its sampling noise, and falls while none reaches that half. The first and third kinds must also exceed 0.1, because a fleet is in one season.
   For the third, that limit falls to 0.04 as `θ` rises. While `θ` is at most 0.5, it needs a median row with no support at all, because noisy rows have less support for a right simulator too.
3. Stages 6 and 7 get the weight `(1 − θ)²`. The **majority's direction** gets `θ`, with at most half of `step_size`. It is the rows' shrunk mean, without the weights of stages 3 and 4.
4. In that mean, a tail loses weight only if the median row opposes it, or if the opposite tail does. The opposite tail does not count against one that the members lean towards, or that opposes the policy's change.
   If the round loses 8% to 18% of its weight, the majority's step falls to a quarter.

## The bounds

`B`, `μ` and `σ` are estimated from the round's members, and `p` omits the error of those estimates. `B²` is at least the largest mean squared score of the policy, and the second bound caps `p` at 1/6.
In rounds of `year.toml`, the medians are `E` = 0.033 and `|h|` = 0.13, so **the radius is 0.072**, where that of a plain mean is the adversaries' share of the rows.
A graded attack reaches 75% of that radius, and 85% in its best round. It also moves `h` by 0.034, and by 0.079 at most. `experiments/step_bound.py` measures those figures.
Before rounding, the step is `t (g + c K d)`. Here `g` is the trusted direction, `t` is at most the step size, and `c` is at most `fleet_weight`. For a given `t` and `h`, along an eigenvector of `F`, adversaries
therefore control an interval of at most `t c` times the gain of stage 6 times the ball's diameter. **At any adversary share**, the fleet's whole part is at most `0.1 t c` times that gain.
Nothing proved limits which of the others they can choose. The votes also affect the norm bound, and stage 8, which uses the members with the highest scores.
The allowance grows with the largest difference, and is zero for light tails. It is calibrated and not proved. On new seeds, **the bound held in at least 98.6% of checks** on `year.toml`, and 99.0% on `homes.toml`.
It includes the exploration noise. Buildings count per kW of capacity. It is stored with the next version.
An episode fails if its return is not finite, or if it is a Gymnasium episode that raises an exception, up to an eighth of its batch. If only the new version fails it, it gets the lowest return minus a typical one. After any other exception, a replica repeats the step with a seed that depends on the round.
A version becomes the trusted one when its `loss_bound` is below zero. If a few days have most of a gain, the trusted version can stay the same for many versions. The first is version 0, or the version that an operator last rolled back to.

## The learner's check

The **first** version is version 0, or the one to which an operator last rolled back.
The **tolerance** is half of the trusted version's gain over the first one, plus 2% of the return. A version is **safe** if its loss plus one standard error is within a quarter of the tolerance.
The simulator proposes a rollback to the last safe version if the lower confidence bound on the loss exceeds the tolerance after 8 unsafe versions, or half of it after 40.
The fleet confirms it if `θ` is below 0.25 and over 65% of recent rows favour the trusted version. Otherwise the current version becomes the trusted one, and an alert fires. Significantly more failed episodes need no confirmation.
The learner first runs the safe version on the same episodes. If the lower bound on its loss exceeds a quarter of the tolerance, it restores the trusted version instead. The count of unsafe versions then starts anew.

The cluster then pauses for 20 rounds, and an alert fires. **After a second rollback within 2,880 versions, it stays paused until `fleetgrad training resume`.**
That rollback restores the trusted version, or the first one if the simulator rates it higher.
If the simulator is at fault, `fleetgrad training rollback` to a version that you trust makes that version the new baseline. A job update keeps the baseline.

A simulator without ranges has a slope at the fleet's optimum, so its check is wider. The 2% becomes 9% to 18%, and what the opposite move would gain does not count as a loss.
Its secret episodes change every 8 versions.

## The calibration

1. **Draw.** A sixth of the new members are probes, with some parameters far from the calibration, mostly those that rows do not reveal. An eighth of the others come from the declared ranges, whatever the fleet sends.
2. **Decode.** Kernel regressions on the members, encoded like devices' gradients, map a row to the parameters. A parameter counts as much as rows have revealed it.
3. **Compare.** Rows far from the majority lose weight along the three directions in which the fleet has varied more than the members.
4. **Move** each distribution by the remaining difference.
5. **Regularize.** While no range is off, a parameter stays at its range unless the difference exceeds a threshold, and is pulled back the more strongly the less rows reveal of it.
   Once one is off, all parameters move freely.

It takes 84 bytes per range in each version, and nothing per device. A change of the ranges, or an operator's rollback, restarts it.
Your own `Task` runs as a shallow copy, in whose `simulator_ranges` both ends are a member's value. If a trial shows that it accepts NumPy arrays with one value per row there, as
`low + (high - low) * fractions` does, all members run as one batch. Otherwise each runs alone, and a step of a small task takes three times as long. A task is not calibrated if that attribute is a property, or if it fails on equal ends.
A move within the ranges raises no alert, whoever causes it. A fifth of the devices can shift a parameter by about 0.4 of the noise with which one row reveals it. So they can hide an error that is smaller than that noise,
and raise the alert for a fleet at a range's end if that noise exceeds half of the range's width. No rule on single rows prevents both: a fifth can make two fleets identical whose rows are 0.64 deviations apart.
