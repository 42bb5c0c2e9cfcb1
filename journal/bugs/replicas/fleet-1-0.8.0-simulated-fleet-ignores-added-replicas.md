# fleet-1 (0.8.0): `fleetgrad fleet` never uses an added replica

Found by a model that read the code. A simulated device that had learned a new address list sent to the wrong replica, or ended its process with an `IndexError`.

**Cause.** The device's index refers to its own list, and the shared transport had only the provisioned one.

**Fix.** The worker translates the index through the address, and the transport adds addresses that are new to it.

**Cost.** A lookup among a few addresses for each request.

**Test.** tests/simulation/test_added_replica.py.
