"""Private networks and disks for the replicas, in Linux namespaces that need no privileges.

Each replica has its own network namespace. The caller's namespace routes between them and holds the clients.
"""

import contextlib
import shutil
import subprocess
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

from benchmarks.testbed.namespaces import is_in_sandbox
from fleetgrad.errors import FleetgradError

_NETWORK = "192.0.2"
"""It is reserved for documentation, and the namespaces have no route to the outside."""
_DISK_SIZE = "1g"


def _run_command(*command: str) -> None:
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode:
        raise FleetgradError(f"`{' '.join(command)}` failed: {result.stderr.strip()}")


class Sandbox:
    def __init__(self, names: Sequence[str]) -> None:
        if not is_in_sandbox():
            raise FleetgradError("call enter_sandbox() first: a Sandbox changes routes and mounts")
        self.hosts = {name: f"{_NETWORK}.{4 * index + 2}" for index, name in enumerate(names)}
        _run_command("mount", "-t", "tmpfs", "tmpfs", "/run")
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        # The rule for local delivery moves behind the blackhole rules, so that these apply to clients too.
        for command in ("link set lo up", "rule add priority 100 lookup local", "rule delete priority 0"):
            _run_command("ip", *command.split())
        for index, (name, host) in enumerate(self.hosts.items()):
            router = f"{_NETWORK}.{4 * index + 1}"
            for command in (
                f"netns add {name}",
                f"link add name {name} type veth peer name uplink netns {name}",
                f"address add {router}/30 dev {name}",
                f"link set dev {name} up",
            ):
                _run_command("ip", *command.split())
            for command in (
                "link set lo up",
                f"address add {host}/30 dev uplink",
                "link set uplink up",
                f"route add default via {router}",
            ):
                _run_command(*self.build_command_prefix(name), "ip", *command.split())

    def build_command_prefix(self, name: str) -> list[str]:
        return ["nsenter", f"--net=/run/netns/{name}"]

    @contextlib.contextmanager
    def drop_packets(self, host_pairs: Iterable[tuple[str, str]], selector: str = "") -> Iterator[None]:
        """Silently drop what each pair's first host sends to its second. `selector` is as in `ip rule`."""
        with contextlib.ExitStack() as rules:
            for source, destination in host_pairs:
                rule = f"priority 10 from {source} to {destination} {selector} blackhole".split()
                _run_command("ip", "rule", "add", *rule)
                rules.callback(_run_command, "ip", "rule", "delete", *rule)
            yield

    def mount_disk(self, directory: Path) -> None:
        """Move the contents of `directory` to a file system of their own, which a fault can fill."""
        original_directory = directory.rename(directory.with_name(f"{directory.name}-original"))
        directory.mkdir()
        _run_command("mount", "-t", "tmpfs", "-o", f"size={_DISK_SIZE}", "tmpfs", str(directory))
        shutil.copytree(original_directory, directory, dirs_exist_ok=True)
        shutil.rmtree(original_directory)

    @contextlib.contextmanager
    def fill_disk(self, directory: Path) -> Iterator[None]:
        """Leave no free byte in a directory of `mount_disk`."""
        used_bytes = shutil.disk_usage(directory).used
        # The kernel refuses a size below the use, which may have grown. The filler takes the difference.
        _run_command("mount", "-o", f"remount,size={used_bytes + 2**27}", str(directory))
        with contextlib.suppress(OSError), (directory / "filler").open("wb", buffering=0) as file:
            while file.write(bytes(2**20)):
                pass
        try:
            yield
        finally:
            (directory / "filler").unlink()
            _run_command("mount", "-o", f"remount,size={_DISK_SIZE}", str(directory))
