# Where the time goes in 0.9.0, before and after the speed work

## The question for separate machines

Five 8-core replicas and 3,000,000 online devices do not fit 32 cores, and one machine has no distance between sites.

1. How long do a round, a fetch, an enrolment, a mass revocation, a restart and a takeover take at that size, before and after the speed work?
2. Do full-1 to full-5 (0.8.0) still show there?
3. What breaks first with every enrolled device online, and in a storm while a site is lost?

The smallest cluster for this is the five replicas, one machine for the operator and the repository, and one for the generator. The last question needs two more generators.
