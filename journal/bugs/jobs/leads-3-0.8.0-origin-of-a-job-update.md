# leads-3 (0.8.0): The version of a job update had the wrong origin

A model tester found it with real devices. After a rollback to version 2 and a job update, the stable group acted on the weights of version 6.

**Cause.** `find_origin_version` followed rollbacks, promotions and resumptions, but not job updates. Automatic rollbacks did not call it at all, which the new property test also showed.

**Fix.** It now treats every step that is not a round's as a repetition of earlier weights, and `create_rollback` calls it for every rollback. The entry names the origin only if that replaces the stable policy,
so a rollback to a retained promotion no longer reads its pruned origin.

**Limit.** The learner cannot read the repository. An automatic rollback to a repetition of pruned weights therefore keeps the stable policy, as before. Entries that 0.8.0 wrote keep their origins.

**Tests.** tests/server/test_version_origins.py.
