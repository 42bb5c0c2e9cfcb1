# A copy from a peer masked the corrupt value in a recovery test

`test_corrupt_value_in_etcd_is_never_archived` timed out once in CI, on a loaded machine with etcd 3.5: the member with the corrupt value was not replaced. That run's replica logs were not kept, so the cause comes from a reproduction with the same symptom.

**Cause.** The test assumed that the paused archiver would read the corrupt value from its etcd member after it resumed. If a request to etcd times out first, as one that spans the pause can, the archiver copies the intact entries from a peer's archive. Then no process reads the corrupt value, and the member stays. That is safe: the archive is correct, and every read of the value verifies its checksum.

**Reproduction.** Pause the etcd member for 3 s when its archiver resumes. The earlier test then failed in 3 of 3 runs, and the present one passed in 3 of 3.

**Fix.** The test pauses the peers' archivers too, until the replica reports the corrupt read. It also confirms that etcd serves the corrupt value before the archiver resumes, since a concurrent bbolt commit could write an intact copy to a new page. That second race was not observed.

**Test.** tests/cluster/test_recovery.py

**Review.** A model reviewer that did not write the change (bb21a979) read it and ran the test once: it is at least as strict as before.
It corrupts the same entry, keeps its limits and workload, and still requires the member's replacement and that every archive equals the committed log.
It now also requires that etcd serves the corrupt value and that the archiver reads and refuses it, so a replacement for another reason no longer suffices.
The peers' archivers now resume after the corrupt read, so the first attempt to copy from them can time out before one succeeds.
