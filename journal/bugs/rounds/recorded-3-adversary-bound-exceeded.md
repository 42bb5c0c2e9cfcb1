# recorded-3: Rounds commit although the adversary bound is exceeded (open)

Found by the project's earlier work. Cutting honest agents off over five hours exceeded the bound in 17% of versions, and adversaries that
connect only at night did so in 32%. The design allows 1%. See [the population estimate](../../decisions/population.md) and [carrier outages](../../decisions/carrier-outages.md).

**Cause.** The population estimate cannot tell either case from an honest night. In both, over 20% of the online devices are adversaries, which is
outside the stated assumption.

**Status.** Not fixed. The figures predate 0.7.0, and no test was added.

**Why no rule fixes it.** It is the other side of [listed-11](listed-11-0.8.0-shrunken-sampled-fleet-pauses.md), whose test has both fleets. A fleet that shrinks and one whose honest devices are cut off send the same requests.
Pausing both for good would pause every honest night, so the population follows a fall at a limited rate. An operator who prefers the pause has no setting for that.
