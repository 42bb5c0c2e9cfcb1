# storage-1 (0.8.0): Reads of a hung repository blocked every stop (also review-1 and outside-2)

Found by a model tester. With a suspended bucket or a hung mount, a few `versions show 2` or `training rollback 5` made `rollout set 0` exit with 1 after 47 s. Three testers found it.

**Cause.** A download held a shared reader thread, a read transaction and one lock, without a deadline.

**Fix.** A query first runs without the repository, and starts again on a separate thread if it needs pruned history. The download has its own daemon thread, so a cancelled query frees its thread and transaction. A rollback or promotion downloads before it takes the write lock.

**Cost.** A query of pruned history repeats its local reads. At most 8 partitions and 8 policies are downloaded at once, and a hung mount keeps those threads until it returns.

**Test.** `test_hung_repository_delays_only_the_queries_that_need_it` in tests/server/test_stop_isolation.py. In the testers' scripts the stop exits with 3, as documented.
