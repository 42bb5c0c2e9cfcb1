"""Ordering receipts. An epoch is the log between two restores: a restore reuses indexes, but no version."""

from collections.abc import Iterable

from fleetgrad.coordinator.entries import Rollback
from fleetgrad.coordinator.rollback import RESTORE_REASON
from fleetgrad.coordinator.state import State
from fleetgrad.server.admin.client.receipts import Receipt
from fleetgrad.storage.archive import Archive

_MAX_VERSION_ERROR = 1000
"""A replica before release 0.7.0 gave a retried write the version at the time of the retry."""


def split_into_epochs(receipts: Iterable[Receipt]) -> list[list[Receipt]]:
    """An entry raises the version by at most 1, except a restore, which takes the time in milliseconds."""
    epochs: list[list[Receipt]] = []
    previous = None
    for receipt in sorted(receipts, key=lambda r: (r.version, r.head_index, not r.restore)):
        if (
            previous is None
            or receipt.restore
            or receipt.version - previous.version
            > (max(receipt.head_index - previous.head_index, 0) + _MAX_VERSION_ERROR)
        ):
            epochs.append([])
        epochs[-1].append(previous := receipt)
    return epochs


def order_receipts(receipts: Iterable[Receipt], state: State) -> tuple[list[Receipt], list[list[Receipt]]]:
    """Return the receipts up to `state`, and the later ones by epoch, all oldest first."""
    boundary = Receipt(state.version, state.head_index)
    epochs = [
        sorted(epoch, key=lambda r: (not r.restore, r.head_index, r is boundary, r.unix_time))
        for epoch in split_into_epochs([*receipts, boundary])
    ]
    epoch_index, index = next(
        (i, j) for i, epoch in enumerate(epochs) for j, receipt in enumerate(epoch) if receipt is boundary
    )
    earlier_receipts = [receipt for epoch in epochs[:epoch_index] for receipt in epoch]
    epoch = epochs[epoch_index]
    return earlier_receipts + epoch[:index], [epoch[index + 1 :], *epochs[epoch_index + 1 :]]


def list_restores(archive: Archive) -> list[Receipt]:
    """Return the version and index of each restore in the history of `archive`, oldest first."""
    return [
        Receipt(entry.body.step.version, entry.index)
        for entry in archive.iterate_admin_entries()
        if isinstance(entry.body, Rollback) and entry.body.reason == RESTORE_REASON
    ][::-1]


def is_ancestor_epoch(archive: Archive, epoch: list[Receipt]) -> bool:
    """Return True if `archive` has entries of the cluster that wrote `epoch`."""
    if epoch[0].restore:
        return archive.has_version(epoch[0].version)
    starts = [Receipt(0, 0), *list_restores(archive)]
    return any(len(split_into_epochs([start, epoch[0]])) == 1 for start in starts)


def _get_restore_time(epoch: list[Receipt]) -> float:
    """The `RestoreRecord` is absent if it was skipped or not passed, and before release 0.7.0."""
    return epoch[0].unix_time if epoch[0].restore else epoch[0].version / 1000


def split_abandoned_epochs(
    archive: Archive, epochs: list[list[Receipt]]
) -> tuple[list[list[Receipt]], list[list[Receipt]]]:
    """Return the epochs that continue `archive`, and the abandoned ones. `epochs` is from `order_receipts`.

    An epoch is abandoned if an earlier cluster committed after its restore, as after a test or a failback.
    Its versions are the higher ones, but its changes are not the later ones.
    """
    continuing_epochs, abandoned_epochs = list[list[Receipt]](), list[list[Receipt]]()
    last_unix_time = archive.entries.read_entry(archive.head_index).unix_time
    for epoch_index, epoch in enumerate(epochs):
        if epoch_index and _get_restore_time(epoch) < last_unix_time:
            abandoned_epochs.append(epoch)
        else:
            continuing_epochs.append(epoch)
            last_unix_time = max([last_unix_time, *(r.unix_time for r in epoch if not r.restore)])
    return continuing_epochs, abandoned_epochs


def find_rollback_source(archive: Archive, receipts: list[Receipt]) -> int | None:
    """Return the version of `archive` from which rollbacks made the weights after `receipts` descend."""
    version = None
    for receipt in reversed(receipts):
        if receipt.rollback_source_version is not None and (version is None or receipt.version <= version):
            version = receipt.rollback_source_version
            if archive.has_version(version):
                return version
    return None
