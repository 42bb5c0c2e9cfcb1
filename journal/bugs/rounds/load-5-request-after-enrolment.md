# load-5: a request just after its enrolment was dropped

**Found by** a model tester of the cluster under load.

**How it showed.** One or two of the first three agents that started as soon as their enrolment was acknowledged needed 3 to 11 s for a policy, instead of 0.1 s.

**Cause.** A gateway dropped an unknown agent ID by its own archive, which can be behind the log.

**Fix.** Up to 256 such requests wait for the next confirmation of the head, and are looked up again if the archive has changed. Further ones are dropped at once, and
none causes a confirmation, so a flood costs no more than before.

**Test.** `tests/server/test_gateway_service.py`, `test_first_request_is_served_if_the_archive_gets_its_enrolment_only_afterwards`.
In five trials of the tester's script, the slowest agent needed 0.1 s.

**Cost.** On an idle gateway, that request and the 403 for an unknown ID over HTTP take up to 0.7 s.
