"""Storage that survives a restart of the process, but not a reboot."""

import hashlib
import os
import stat
from pathlib import Path

from fleetgrad.agent.identity import Identity
from fleetgrad.agent.loggers import get_logger
from fleetgrad.agent.store import Document, FileStore

RUNTIME_DIRECTORY_VARIABLE = "FLEETGRAD_RUNTIME_DIRECTORY"
_DEFAULT_RUNTIME_DIRECTORY = "/dev/shm"
_BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")
_INIT_STATUS_PATH, _START_TIME_FIELD_INDEX = Path("/proc/1/stat"), 19

logger = get_logger(__name__)


class BootStore:
    """The documents of one device and boot, whichever state directory the device uses. Raises OSError."""

    def __init__(self, runtime_directory: Path, identity: Identity) -> None:
        key = _BOOT_ID_PATH.read_bytes() + identity.server_public_key + identity.name.encode()
        self._prefix = hashlib.blake2b(key, digest_size=16).hexdigest()
        directory = runtime_directory / f"fleetgrad-{os.geteuid()}"
        directory.mkdir(mode=0o700, exist_ok=True)
        status = directory.lstat()  # every user can create entries in /dev/shm
        if not stat.S_ISDIR(status.st_mode) or status.st_uid != os.geteuid() or status.st_mode & 0o022:
            raise PermissionError(f"{directory} is not a directory that only uid={os.geteuid()} can write")
        self._files = FileStore(directory)

    def write(self, name: str, document: Document) -> None:
        self._files.write(f"{self._prefix}-{name}", document)

    def read(self, name: str) -> Document | None:
        return self._files.read(f"{self._prefix}-{name}")


def read_boot_time() -> float | None:
    """Return when the system or the container started, on `CLOCK_BOOTTIME`, or None if that is hidden."""
    try:
        fields = _INIT_STATUS_PATH.read_text().rpartition(")")[2].split()
    except OSError:
        return None
    return int(fields[_START_TIME_FIELD_INDEX]) / os.sysconf("SC_CLK_TCK")


def open_boot_store(runtime_directory: Path | None, identity: Identity) -> BootStore | None:
    """Return None if the system has no boot ID, or the directory is unusable."""
    default_directory = Path(os.environ.get(RUNTIME_DIRECTORY_VARIABLE) or _DEFAULT_RUNTIME_DIRECTORY)
    try:
        return BootStore(runtime_directory or default_directory, identity)
    except OSError as error:
        logger.warning("cannot use the runtime directory, so a restart ends the lease: %s", error)
        return None
