# service-ro-2: With a read-only `state`, `fetch` timed out if it could not find the C service's socket

Found by a model tester, as a regression of service-ro-1. It took a service with its own user or runtime directory, or an emptied runtime directory.

**Cause.** The service holds the `flock` of `state`, so no other daemon starts. Its only socket had a path that depends on the user and the environment, and that can be deleted.
Also, the service created its subdirectory of the runtime directory only at its start. Once that was deleted, the permission became a regular file, which outlasts a reboot.

**Fix.** Such a service also listens on an abstract Unix socket, whose name depends only on the device and inode of `state`, as the lock does.
Both ends require the peer to be root, the same user or the owner of `state`. The subdirectory is created and checked before each file in it.

**Rejected.** Following the link `state/permission` fails if a stop has deleted it. Checking the socket file needs a timer.
Releasing the lock allows two daemons, and a delayed grant to one could undo a stop that the other has acknowledged.

**Open.** An abstract socket belongs to one network namespace, so a command in another one still needs the socket file. So does a command that does not trust the service's user, or if another process has bound the name.

**Tests.** `test_fetch_finds_a_read_only_service_*`, of which one case is expected to fail, and `test_reboot_ends_a_permission_granted_after_the_runtime_directory_was_emptied` in tests/c_client/test_daemon.py.
