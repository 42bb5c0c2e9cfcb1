# recorded-15: A leaked server key cannot be revoked at the devices (fixed)

Found by the project's earlier work. Its holder can forge policies and gradients, and decrypt recorded traffic, until each device is provisioned again.
Every backup holds the key, any administrator certificate can export it, and certificates never expire. The metrics token and customer labels cross
the monitoring network in clear text.

**Cause.** A device trusts that one key. An offline root key [was not built](../../decisions/server-key.md).

**Fix.** [An offline root key](../../decisions/offline-root-key.md) signs each server key. `tests/agent/test_key_follower.py`,
`tests/c_client/test_certificates.py` and `tests/cluster/test_key_replacement.py` test it. The metrics port still has no TLS.
