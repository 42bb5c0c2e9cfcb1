# restore-2: replacing a damaged key lost every receipt

**Found by** a model tester of the fixes to restores.

**How it showed.** With a damaged key, `--replace-server-key` applied no receipt, so a revoked device acted again.

**Cause.** The receipts' prefix was derived from the damaged key.

**Fix.** It comes from the archive's record or from `endpoints.json` ([review-3](../replicas/review-3-damaged-server-key.md)).

**Test.** `tests/cluster/test_damaged_server_key.py`. The tester's script passes.

**Cost.** None.
