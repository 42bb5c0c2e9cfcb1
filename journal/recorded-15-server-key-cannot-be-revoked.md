# recorded-15: A leaked server key cannot be revoked at the devices (open)

Found by the project's earlier work. Its holder can forge policies and gradients, and decrypt recorded traffic, until each device is provisioned again.
Every backup holds the key, any administrator certificate can export it, and certificates never expire. The metrics token and customer labels cross
the monitoring network in clear text.

**Cause.** A device trusts that one key. An offline root key [was not built](server-key.md).

**Status.** A limit of the design, whose removal is a new feature. Not fixed, and no test was added.
