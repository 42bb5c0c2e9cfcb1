# scale-2: A rollback had to fit one entry

Found by the model tester of the `scale` area. With 265,217 parameters, `training rollback` was refused for an entry of 1,098,612 bytes.

**Cause.** The entry held the whole difference of the weights.

**Fix.** An entry whose difference would not fit sets `omits_update`, and each archive takes the weights of `source_version`. The digest
still checks them. Smaller rollbacks keep their difference, so that they work during an upgrade. Uploading in parts was rejected, because
the learner's automatic rollback would need several entries that survive a failover.

**Test.** tests/server/test_large_rollback.py

**Cost.** A format change: 0.6.0 cannot apply such an entry. An operator's large rollback is refused while a replica reports 0.6.0. An automatic
one is committed, and an old replica then stops serving until it is upgraded. `versions verify` reads the log again for each large rollback.
