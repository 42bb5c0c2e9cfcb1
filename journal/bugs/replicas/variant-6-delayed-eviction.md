# variant-6: a delayed eviction removed a promoted voter

**Found by** a second model tester of the fixes, independently of [serving-6](serving-6-delayed-eviction.md).

**How it showed.** As there, but a third replica's rejoin removed the other voter. Two of five replicas acknowledged 200 submissions.

**Cause, fix, tests and cost.** Those of serving-6.
