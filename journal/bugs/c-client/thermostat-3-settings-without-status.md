# thermostat-3: The changelog omitted a change of the fetch reply

Found by a model tester, with a client of its own that sends a report but no status, and does not parse `HAS_SETTINGS`. It misread every reply after the upgrade of the replicas.

**Cause.** Since the fix of devices-3, such a fetch gets the settings. The reply layout of 0.6.0 already has that section, and both shipped clients parse it.

**Fix.** The changelog gives the upgrade step. The behaviour stays, because devices-3 needs it, so there is no new test.
