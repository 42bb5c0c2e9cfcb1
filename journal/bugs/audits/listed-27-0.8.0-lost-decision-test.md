# listed-27 (0.8.0): The test of a lost decision did not require a refusal

A model found it in that release's records.

**Cause.** The live test also accepts the committed outcome once a repair has begun, because that repair can end before its query.

**Fix.** A second test runs the gateway without an archiver, and requires that it gives no answer. The live test is unchanged: pausing its archiver would cause a refusal by itself.

**Cost.** None.

**Test.** `test_lost_decision_ends_the_worker_without_an_answer` in tests/server/test_gateway_service.py.
