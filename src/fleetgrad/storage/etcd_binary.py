"""Locating the etcd executable, and installing it on first use."""

import fcntl
import logging
import os
import re
import shutil
import subprocess
from pathlib import Path

from fleetgrad.config.replica import is_loopback_host
from fleetgrad.errors import FleetgradError

SUPPORTED_MINOR_VERSIONS = (4, 5, 6)
"""Earlier versions have no non-voting members, and 3.7 removed a flag that the supervisor passes."""

_PACKAGE_SPECIFICATION = "etcd >=3.4,<3.7"

logger = logging.getLogger(__name__)


def get_default_etcd_prefix() -> Path:
    return Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "fleetgrad" / "etcd"


async def find_etcd_binary(listen_host: str = "localhost") -> Path:
    """Return the etcd on `PATH`, otherwise conda-forge's, installed into the user's cache directory.

    Concurrent first calls from several processes install it once; the others block until it is done.
    conda-forge's etcd is unmaintained, so it is used only if `listen_host` is a loopback address.
    """
    if executable := shutil.which("etcd"):
        read_minor_version(Path(executable))
        return Path(executable)
    prefix = get_default_etcd_prefix()
    if not is_loopback_host(listen_host):
        raise FleetgradError(
            f"etcd is not on PATH, and listen_host={listen_host} would expose the default one, which gets no "
            "security fixes; install etcd 3.5 with deploy/install-etcd.sh (docs/deployment.md)"
        )
    if not prefix.exists():
        try:
            await install_conda_package(_PACKAGE_SPECIFICATION, prefix)
        except Exception as error:  # py-rattler's exceptions have no common base class.
            raise FleetgradError(
                f"etcd is not on PATH, and installing it from conda-forge into {prefix} failed: {error}. "
                "Install etcd 3.4 to 3.6 (on Debian: apt-get install etcd-server)."
            ) from error
    return prefix / "bin" / "etcd"


def read_minor_version(executable: Path) -> int:
    """Raises FleetgradError unless the version is supported."""
    try:
        output = subprocess.run([executable, "--version"], capture_output=True, text=True)
    except OSError as error:
        raise FleetgradError(f"cannot run {executable}: {error}") from error
    match = re.search(r"etcd Version: 3\.(\d+)\.", output.stdout)
    if match is None or int(match[1]) not in SUPPORTED_MINOR_VERSIONS:
        first_line = (output.stdout or output.stderr).partition("\n")[0]
        raise FleetgradError(
            f"{executable} --version prints {first_line!r}; expected version 3.4 to 3.6. "
            "Replace it, or remove it from PATH to use conda-forge's."
        )
    return int(match[1])


async def install_conda_package(specification: str, prefix: Path) -> None:
    """Install a package of conda-forge into `prefix`, unless that exists."""
    import rattler

    prefix.parent.mkdir(parents=True, exist_ok=True)
    with prefix.with_suffix(".lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if prefix.exists():
            return
        logger.info("installing %s from conda-forge into %s", specification, prefix)
        staging_prefix = prefix.with_suffix(".partial")
        shutil.rmtree(staging_prefix, ignore_errors=True)
        records = await rattler.solve(
            ["conda-forge"], [specification], virtual_packages=rattler.VirtualPackage.detect()
        )
        await rattler.install(records, staging_prefix, show_progress=False)
        staging_prefix.rename(prefix)
