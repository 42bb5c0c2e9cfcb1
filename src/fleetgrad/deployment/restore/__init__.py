"""Writing a new cluster that continues a repository, or a backup directory. See docs/recovery.md.

Invariant: a restore invents no history. The restored log is a verified prefix of one cluster's log, followed
by the entries of `coordinator.restore`. After a takeover, that prefix is all that the repository ever got.
Every restore that devices accept is a takeover, unless the operator asks for a fork (`repository.forks`).
"""

from fleetgrad.deployment.restore.address_options import AddressOptions
from fleetgrad.deployment.restore.from_backup import restore_backup
from fleetgrad.deployment.restore.from_repository import restore_repository
from fleetgrad.deployment.restore.request import RestoreReport, RestoreRequest

__all__ = ["AddressOptions", "RestoreReport", "RestoreRequest", "restore_backup", "restore_repository"]
