# reports-7: `fleetgrad check` passed histories that break promises

Found by the model tester of the `reports` area. The check passed an agent that installed version 9 after it was served 10, and agents that ended their
permission 49 hours after a stop, or 200 hours into a 96-hour lease.

**Cause.** Installations were compared only with each other. The event that ends a permission was not tested, because a restart looked the same.

**Fix.** An installation is compared with every version that the agent was served or stated since its start. The end of a permission is tested against
the expiry, or the first stop. The recorder marks a start (`AgentListener.record_start`), and an agent's first event in a file is one too.

**Test.** tests/history/test_checker.py, which also asserts that every promise has a violating case.

**Cost.** A `permission` event has a fifth, optional field. An agent that is suspended past its lease while it records is reported, although it did not act.
