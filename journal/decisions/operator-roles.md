# An operator is a self-signed certificate in the log, and every endpoint declares its role

## The problem

All operators shared one certificate. It never expired, the audit named nobody, and revoking it took two rolling
restarts. It could also get the server's private key in two ways: `GetServerKey(includes_private_key=True)`, which
`backup create` used, and `repository init --recovery-key`, which sealed the key to any public key that the caller chose.

## Where an operator's identity comes from

None of these was a matter of speed, so only the chosen one was built.

| Option | Why not, or why |
|---|---|
| The administrator authority signs a certificate with the name and role | Only the holder of `authority/` could add operators, although the role says that any administrator can. Worse, a replica of 0.7.0 trusts that authority without looking at roles: during a rolling upgrade, a viewer would be an administrator and could export the key |
| Replicas hold an authority for operators | Another secret on every replica, with its own rotation |
| A bearer token over server-only TLS | The admin port would have to accept handshakes without a certificate |
| The client generates a self-signed certificate, and the log records it | Chosen. No key travels, 0.7.0 fails the handshake, and etcd and the internal ports never trust it |

Python's `ssl` has no verification callback, so the admin process adds each certificate to its context's trust anchors
when it reads the entry. Anchors cannot be removed, so the handshake only proves possession of the key. The decision is
made for each request from the log, after a confirmed head. A write is authorized again in `plan_write`, against the head
that its compare-and-swap extends, so no entry of an operator follows the entry that revokes them.

An anchor could issue certificates, or shadow the replica authority by its name. So a replica accepts only a certificate
that is self-signed, is no authority, is for clients only, and has a subject of the form `operator HEX NAME`. A chain that
ends at such a subject is never taken for a replica's.

`State` has only the index of the last `OperatorChange`, which holds all operators. 100 certificates in `State` would
have added about 45 KB to what the archiver writes, and every process decodes, at each entry.

## Restores, rotations and expiry

A takeover has every confirmed revocation, but a backup without its repository may not. Each record therefore names the
administrator authority under which it was added, and is valid only under that one. Restores and rotations already
replace that authority, and already required giving every operator a new directory. So neither can bring back a revoked
certificate, and a rotation also removes the operators that a thief of the old certificate added.

Certificates themselves stay valid for ever, because a wrong clock must not partition a cluster. The record has the expiry,
365 days by default, so the error can say what happened. The built-in administrator does not expire, and nobody can revoke
themselves, so neither a clock nor a revocation locks everyone out. A rotation is the way back in from any state.

Two reads need no quorum: the status and the dashboard. A replica that is cut off serves them by the last operators that
it knows. Refusing them would blind everyone during an outage.

## Authorization by construction

`access._REQUEST_TYPES` lists each request type under its least level, and the module fails to import unless that covers
the union that the decoder accepts. A route is an `AdminRoute`, whose level has no default. Three requests need more for
some values of a field, and `find_required_access` has all three. Five `isinstance` checks for reserved requests became
the level `INTERNAL`. The matrix test lists the expected roles separately, and fails for a request type that it lacks.

The device pages, which replicas exchange on the admin port, were open to any administrator. They now need a replica.

## The server key

| Caller | `backup create` | A new recovery key |
|---|---|---|
| Has the cluster directory | The client presents a replica's certificate from it, and gets the plain key. That directory already holds the key, or could join the cluster to get it | The same certificate |
| Any role | The key sealed to the current recovery key | Refused |

Keeping the plain key for every administrator was the only fully compatible option, and is what the change removes. A new
backup from a separate backup machine therefore needs `--recovery-key` at its restore. An existing one keeps its key.

## Tests that changed

| Test | Before | Now |
|---|---|---|
| `test_administrator_cannot_send_a_migration` | Called the service's dispatch | Calls the access check. The matrix test sends the same request to a live replica under every role |
| The check of the replicas' logs for keys, in `test_commands.py` | Exported the key as the administrator | Exports it with a replica's certificate |
