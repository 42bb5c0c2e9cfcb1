# serving-2: a reinstated member could not get its URL back

**Found by** a model tester of the fixes in the core.

**How it showed.** A rejoin added its non-voter but lost the reply. When the old disk was reinstated, it never served, and blocked every other rejoin.

**Cause.** The abandoned non-voter held the replica's URL.

**Fix.** A voter removes a non-voter that has its URL.

**Test.** `tests/cluster/test_membership.py`, `test_reinstated_member_removes_the_non_voter_of_its_abandoned_rejoin`.

**Cost.** None.
