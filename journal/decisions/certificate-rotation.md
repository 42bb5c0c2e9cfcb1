# Revoking certificates

**Problem.** A leaked administrator or replica key could be revoked only by restoring a backup into a new cluster.

| Option | Outcome |
|---|---|
| Short lifetimes | Not built. A wrong clock would partition the cluster |
| A revocation list | Not built. etcd and Python each need their own configuration for it, OpenSSL checks the list's dates, and it cannot replace a leaked authority |
| A deny list in the log | Not built. etcd's ports cannot consult it, and a replica certificate can write to etcd |
| New authorities in three steps: trust, issue, distrust | Three rolling restarts |
| New authorities, the replicas' one cross-signed by its predecessor | Chosen. Two rolling restarts |

With the cross-signed certificate in its chain, a restarted replica is accepted by peers that trust only the old
authority, so the first two steps merge. I first gave the administrators' authority no overlap, so no command worked before the
first restart (tools-10). It is now cross-signed too, but a restarted replica trusts only the new one. An administrator's certificate is therefore revoked by the first rolling restart.

Finishing too early loses no data, but cuts a restarted replica off from those that are not rotated. `--finish`
therefore first connects to each admin port while trusting only the new authority.

The server key of the agent protocol is not covered. See [server-key.md](server-key.md).
