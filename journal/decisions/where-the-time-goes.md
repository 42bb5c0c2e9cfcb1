# Measure where the time goes at full size, and load the cluster until it breaks

## The question for separate machines

The full size is five replicas of 8 cores and 3,000,000 online devices, whose generator needs more cores. That does not fit 32 cores, and one machine has no distance between sites.

1. At that size, how long does each phase of a round take on each machine, against the limit, and what do the machines wait for?
2. Does a replacement of the server key work with 3,000,000 online and a replica killed part-way? One machine reached 100,000.
3. What breaks first at two and three times the target, also while a site is lost?

The smallest cluster for this is the five replicas, and three 8-core machines for 3,000,000 generated devices each.
