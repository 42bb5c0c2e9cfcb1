# leads-9 (0.8.0): `keys replace --min-generation G` stranded the devices with generation G

Found by a model tester. The new key had generation G, which devices do not follow.

**Cause.** The option was an inclusive bound.

**Fix.** The new generation exceeds it.

**Cost.** None.

**Test.** tests/server/test_key_generation.py.
