# operator-8: a restore from a survivor ignored the running original

**Found by** the model tester of the operator's tools.

**How it showed.** The restore exited with 0 while two replicas went on committing.

**Cause.** The check needed `source.json`, which a survivor's files lack.

**Fix.** `deployment/original_cluster.py` takes addresses and authorities from the archive's `cluster_record`, `source.json` and every operator's directory, and also
probes the new cluster's addresses. It tries the supervisor's port too, which a storage-only replica has.

**Test.** `tests/cluster/test_running_original.py`. The tester's script passes.

**Cost.** A host that drops packets delays a restore by the handshake timeout of 3 s. The check follows the copy of the archive. A 0.6.0 survivor that is restored to other
addresses without `--receipts` still names no address of its original.
