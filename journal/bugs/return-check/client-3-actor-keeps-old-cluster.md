# client-3: An `Actor` mixes up the versions of two clusters

Found by a model tester of the clients. Firmware opened a new `AgentRuntime` for another cluster, and kept its `Actor`. That acted on the old cluster's policy, and the new cluster applied the old one's gradient.

**Cause.** Only version numbers were compared.

**Fix.** A policy with another `server_public_key` discards the actor's parameters, batch and gradient. `AgentRuntime` discards any source's gradient of another cluster.

**Test.** `test_same_version_of_another_cluster_replaces_the_policy_and_its_gradient` in tests/agent/test_actor.py.

**Cost.** A new server key discards one batch.
