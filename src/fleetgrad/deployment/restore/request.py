"""What an operator asks of a restore, and what it reports."""

from pathlib import Path

import msgspec

from fleetgrad.config.replica import ReplicaEndpoints
from fleetgrad.coordinator.entries import RestoreKind
from fleetgrad.deployment.addresses import plan_addresses
from fleetgrad.deployment.restore.address_options import AddressOptions
from fleetgrad.errors import InputError


class RestoreRequest(msgspec.Struct, frozen=True):
    directory: Path
    """Of the new cluster. It must be absent or empty."""
    kind: RestoreKind
    addresses: tuple[ReplicaEndpoints, ...] = ()
    """By default a takeover keeps the old cluster's, and any other restore takes free loopback ports."""
    replaces_server_key: bool = False
    trusted_environment_name: str | None = None
    new_repository_url: str | None = None
    min_version: int = 0
    """A version that devices may have seen from a cluster of which the source has no record."""
    abandons_forks: bool = False
    """Permits a takeover although a fork of the log has later confirmed changes."""
    address_options: AddressOptions = AddressOptions()
    """They change the defaults of `addresses`."""

    def __post_init__(self) -> None:
        if self.kind is RestoreKind.TAKEOVER and self.new_repository_url is not None:
            raise InputError("--take-over continues the old cluster's repository; omit --repository")

    def plan_new_addresses(self) -> tuple[ReplicaEndpoints, ...]:
        """For any restore but a takeover."""
        return self.addresses or tuple(plan_addresses(*self.address_options))


class UnappliedChange(msgspec.Struct, frozen=True):
    """A change that a receipt records, and that the restored log may lack."""

    description: str
    command: str
    """Repeats the change, in the cluster directory. Empty if no command can."""
    caution: str
    """Why the script has `command` only as a comment, if it does."""
    time: str | None
    receipt: str


class RestoreReport(msgspec.Struct, frozen=True):
    directory: str
    kind: RestoreKind
    backup_version: int
    """The last version of the backup directory or repository that was named."""
    source_version: int
    version: int
    """Has the weights of `source_version`, and a number that the lost cluster cannot have used."""
    backup_time: str
    """Of the last entry before the restore."""
    rollout_fraction: float = 0.0
    """Always 0, because a stop that was never confirmed may be lost."""
    repository: str = ""
    """That of the new cluster."""
    receipt_count: int = 0
    skipped_receipts: list[str] = []
    """Describes each receipt that could not be read."""
    unapplied_changes: list[UnappliedChange] = []
    warning: str = ""
