# dashboard-1: The suspects were the attack's victims

Found by the model tester of the `dashboard` area. Under `subgroup_minority`, a live cluster named 14 honest devices and no attacker at
version 163.

**Cause.** `simulator_agreement` was computed through the round's other rows, so a coalition controlled it. A victim is also far from the
bulk, because it opposes the coalition, and any honest minority opposes the simulator's mean. A misfit of 1.3 deviations confirmed that
distance.

**Fix.** The agreement uses only the row and the simulator. Opposition must reach 2.2 deviations, and come with evidence that an attack
cannot impose: four deviations in norm, or membership in a coalition. While a coalition exists, opposition never counts against a device
that opposes the fleet's mean.

An honest `homes.toml` had 57 suspects of its own, which mostly sent zero gradients. Such rows now have neutral statistics.

Failed attempts, on recorded rounds: the new agreement alone still named up to 8 honest devices, and the skewness of the simulator's cosines
up to 12. Three deviations in norm named three honest homes. Similarity without a coalition named one device of an honest `year.toml`.

Three live runs of over 130 versions (`subgroup_minority` with seeds 0 and 21, `optimal_minority` with 22) named no honest device in any of
17 queries each. They preceded the last of these changes, and their recorded rounds gave the same result after it. Seed 0 was also used for
tuning.

**Test.** tests/server/test_suspects.py: `test_coalition_makes_no_honest_device_a_suspect` and the two after it.

**Cost.** Fewer attackers reach a score of 4: 49 instead of 89 under `mixed`, and 125 instead of 148 under `optimal_minority`, in one
simulated run each. docs/operations.md has the other figures. No run exceeded 1.5 fleet hours.
