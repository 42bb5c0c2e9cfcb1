"""Running a test in its own network namespace, with its own host names and no route to a DNS server."""

import asyncio
import functools
import os
import subprocess
import sys
from pathlib import Path

from fleetgrad.storage.etcd_binary import find_etcd_binary

_HOSTS_VARIABLE = "FLEETGRAD_TEST_HOSTS"


def run_in_private_network(test):
    """Decorate a test that has a `tmp_path` parameter."""

    @functools.wraps(test)
    def run_test(**arguments):
        if _HOSTS_VARIABLE in os.environ:
            test(**arguments)
            return
        asyncio.run(find_etcd_binary())  # Its installation needs the network.
        hosts_path = arguments["tmp_path"] / "hosts"
        hosts_path.touch()
        script = f'ip link set lo up && mount --bind "${_HOSTS_VARIABLE}" /etc/hosts && exec "$@"'
        node_id = os.environ["PYTEST_CURRENT_TEST"].removesuffix(" (call)")
        command = ["unshare", "--map-root-user", "--mount", "--net", "sh", "-c", script, "sh", sys.executable]
        command += ["-m", "pytest", "-m", "", f"--basetemp={hosts_path.with_name('inner')}", node_id]
        command += ["--runxfail"]  # The outer run evaluates an xfail mark.
        assert subprocess.run(command, env={**os.environ, _HOSTS_VARIABLE: str(hosts_path)}).returncode == 0

    return run_test


def set_host_addresses(pairs):
    """Make exactly the (host name, address) `pairs` resolve."""
    lines = [f"{address} {name}\n" for name, address in [("localhost", "127.0.0.1"), *pairs]]
    Path(os.environ[_HOSTS_VARIABLE]).write_text("".join(lines))
