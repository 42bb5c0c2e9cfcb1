"""Faults of replicas and of the repository. Each is a context manager that heals it on exit."""

import contextlib
import errno
import shutil
import signal


@contextlib.contextmanager
def kill_replicas(system, names):
    for name in names:
        system.kill_replica(name)
    try:
        yield
    finally:
        for name in names:
            system.start_replica(name)


@contextlib.contextmanager
def pause_replicas(system, names):
    process_ids = [process_id for name in names for process_id in system.list_process_ids(name)]
    system.send_signal(process_ids, signal.SIGSTOP)
    try:
        yield
    finally:
        system.send_signal(process_ids, signal.SIGCONT)


@contextlib.contextmanager
def isolate_replicas(system, names):
    """Devices and operators still reach every replica."""
    hosts = {system.replica_hosts[name] for name in names}
    pairs = [(host, other) for host in hosts for other in set(system.replica_hosts.values()) - hosts]
    with system.sandbox.drop_packets([*pairs, *(pair[::-1] for pair in pairs)]):
        yield


@contextlib.contextmanager
def kill_child_process(system, name, index):
    if process_ids := sorted(set(system.list_process_ids(name)) - {system.supervisors[name].pid}):
        system.send_signal([process_ids[index % len(process_ids)]], signal.SIGKILL)
    yield


@contextlib.contextmanager
def unmount_repository(path):
    """A mount that returns hides whatever was written to its mount point meanwhile."""
    hidden_path = path.rename(path.with_name(f"{path.name}-unmounted"))
    try:
        yield
    finally:
        while hidden_path.exists():
            shutil.rmtree(path, ignore_errors=True)
            try:
                hidden_path.rename(path)
            except OSError as error:
                if error.errno != errno.ENOTEMPTY:
                    raise


def draw_fault(system, rng, repository_path):
    """Return a description and a fault."""
    names = sorted(system.replica_hosts)
    name = rng.choice(names)
    return rng.choice(
        [
            (f"kill {name}", kill_replicas(system, [name])),
            (f"kill {name}", kill_replicas(system, [name])),
            ("kill every replica", kill_replicas(system, names)),
            (f"kill a process of {name}", kill_child_process(system, name, rng.randrange(100))),
            (f"pause {name}", pause_replicas(system, [name])),
            (f"pause {name}", pause_replicas(system, [name])),
            (f"isolate {name}", isolate_replicas(system, [name])),
            ("unmount the repository", unmount_repository(repository_path)),
        ]
    )
