# recorded-15: A leaked server key cannot be revoked at the devices (fixed)

Found by the project's earlier work. Its holder can forge policies and gradients, and decrypt recorded traffic, until each device is provisioned again.
Every backup holds the key, any administrator certificate can export it, and certificates never expire. The metrics token and customer labels cross
the monitoring network in clear text.

**Cause.** A device trusts that one key. An offline root key [was not built](../../decisions/server-key.md).

**Fix.** [An offline root key](../../decisions/offline-root-key.md) signs each server key. `tests/agent/test_key_follower.py`,
`tests/c_client/test_certificates.py` and `tests/cluster/test_key_replacement.py` test it. The metrics port still has no TLS.

**Review for 0.9.0: the remainder is outside the fault model,** whose adversaries are agents, and not holders of the coordinator's key.

- A device whose every packet passes an attacker with the old key sees exactly what it saw before the replacement. Only an expiry ends that. It needs a trusted clock on each device,
  and regular signatures by the offline root, without which the whole fleet would stop.
- A device that has lost its state has only its provisioning file, and so equals a new device. Provisioning it again gives it the current key.

Both cases are expected failures in tests/known_issues/test_leaked_server_key.py.
