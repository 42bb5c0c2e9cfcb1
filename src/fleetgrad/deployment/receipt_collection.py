"""Finding the receipts for a restore, and keeping them for the next one."""

import contextlib
import glob
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec

from fleetgrad.config.replica import load_administrator_config
from fleetgrad.deployment.backup import BackupSource
from fleetgrad.deployment.receipt_order import order_receipts, split_abandoned_epochs
from fleetgrad.errors import InputError
from fleetgrad.server.admin.client.receipts import (
    BUNDLE_PATTERN,
    RECEIPTS_DIRECTORY,
    TRIAL_FILE,
    Receipt,
    create_receipt_name,
    describe_unlistable_copies,
    is_copy_directory,
    list_copy_directories,
    parse_bundle_version,
    read_all_receipts,
    read_receipts,
    write_bundle,
    write_copy,
)
from fleetgrad.server.files import write_file_durably
from fleetgrad.server.tls import REPLICA_AUTHORITY_FILE
from fleetgrad.storage.archive import Archive


class ReceiptFiles(NamedTuple):
    receipts: dict[Path, Receipt]
    failures: list[str]
    replayed_names: frozenset[str] = frozenset()
    """The receipts that a restore in the backup's history has applied, or has listed as skipped."""
    omitted_receipts: Mapping[Path, Receipt] = {}
    """This user's copies that are not applied, because they were not passed or are in `skipped_names`."""
    skipped_names: frozenset[str] = frozenset()
    """The receipts that a restore in the backup's history, or the newest passed one, has skipped."""
    bundled_names: frozenset[tuple[int, str]] = frozenset()
    """The first version of each restored cluster, with each receipt that its restore applied."""
    omitted_names: frozenset[str] = frozenset()
    """See `RestoreRecord`."""


def _is_source_present(source: BackupSource) -> bool:
    """Return False if the directory that took the backup is missing, or is now another cluster's."""
    with contextlib.suppress(InputError, OSError):
        config = load_administrator_config(Path(source.receipts_directory).parent)
        return (config.credentials_path / REPLICA_AUTHORITY_FILE).read_text() == source.replica_authority_pem
    return False


def _is_unrelated_cluster(directory: Path, public_keys: Sequence[bytes]) -> bool:
    """A cluster with another server key is unrelated unless it was restored, which skips version numbers."""
    receipts, failures = read_all_receipts(directory)
    is_restored = any(receipt.version > receipt.head_index for receipt in receipts.values())
    return not (failures or is_restored or read_receipts(directory, public_keys)[0])


def _list_renamed_directories(path: Path) -> list[Path]:
    """Return the directories whose path differs from `path` in at most one component."""
    parts = [glob.escape(part) for part in path.parts[1:]]
    patterns = ["/".join([*parts[:index], "*", *parts[index + 1 :]]) for index in range(len(parts) - 1)]
    return sorted({match for pattern in patterns for match in Path(path.parts[0]).glob(pattern)})


def _list_later_epochs(archive: Archive, receipts: dict[Path, Receipt]) -> list[list[Receipt]]:
    files = remove_trial_receipts(archive, ReceiptFiles(receipts, []))
    return order_receipts(files.receipts.values(), archive.state)[1]


def _remove_abandoned_copies(
    archive: Archive, copies: dict[Path, Receipt], receipts: dict[Path, Receipt]
) -> dict[Path, Receipt]:
    """Return `copies` without the epochs that `archive` or `receipts` show to be abandoned."""
    epochs = split_abandoned_epochs(archive, _list_later_epochs(archive, receipts | copies))[1]
    abandoned_ids = {id(receipt) for epoch in epochs for receipt in epoch}
    return {path: receipt for path, receipt in copies.items() if id(receipt) not in abandoned_ids}


def _has_unread_changes(
    archive: Archive,
    receipts: dict[Path, Receipt],
    read_items: dict[str, tuple[Path, Receipt]],
    includes_restored_clusters: bool,
) -> bool:
    epochs = _list_later_epochs(archive, {p: r for p, r in receipts.items() if p.name not in read_items})
    read_epochs = _list_later_epochs(archive, dict(read_items.values()))
    devices = {d.name: d for epoch in read_epochs for receipt in epoch for d in receipt.enrolled_devices}
    # A repeated enrolment has a receipt, but changes nothing.
    return bool(epochs[0]) or any(
        not receipt.enrolled_devices or any(devices.get(d.name) != d for d in receipt.enrolled_devices)
        for epoch in (epochs[1:] if includes_restored_clusters else ())
        for receipt in epoch
    )


def _is_bundled(path: Path) -> bool:
    return path.parent.match(BUNDLE_PATTERN)


def get_containing_directory(path: Path) -> Path:
    """Return the directory that has the file of the receipt at `path`, or its bundle."""
    return path.parent.parent if _is_bundled(path) else path.parent


def _read_directories(
    archive: Archive,
    directories: Sequence[Path],
    public_keys: Sequence[bytes],
    read_paths: Iterable[Path] = (),
) -> ReceiptFiles:
    """Return each receipt once. Its own file has priority over a bundle, and then the last directory.

    A damaged file is no failure if an intact one has its name, here or in `read_paths`.
    """
    results = [read_receipts(path, public_keys) for path in directories]
    receipts = {
        path: receipt
        for receipts, _ in results
        for path, receipt in receipts.items()
        if not (receipt.restore and receipt.restore.is_trial) or archive.has_version(receipt.version)
    }
    unique_paths = {path.name: path for path in sorted(receipts, key=lambda path: not _is_bundled(path))}
    versions = {path: parse_bundle_version(path) for path in {path.parent for path in receipts}}
    replayed_paths = {path for path, version in versions.items() if version and archive.has_version(version)}
    intact_paths = [*receipts, *read_paths]
    intact_names = {path.name for path in intact_paths} | {
        p.parent.name for p in intact_paths if _is_bundled(p)
    }
    failures = {path: text for _, texts in results for path, text in texts.items()}
    return ReceiptFiles(
        {path: receipts[path] for path in unique_paths.values()},
        [text for path, text in failures.items() if path.name not in intact_names],
        frozenset(path.name for path in receipts if path.parent in replayed_paths),
        bundled_names=frozenset((version, p.name) for p in receipts if (version := versions[p.parent])),
    )


def _split_later_paths(archive: Archive, receipts: dict[Path, Receipt]) -> tuple[set[Path], set[Path]]:
    """Return the paths of the receipts after `archive`: those of its own cluster, and of restored ones."""
    paths = {id(receipt): path for path, receipt in receipts.items()}
    own_epoch, *epochs = order_receipts(receipts.values(), archive.state)[1]
    return {paths[id(r)] for r in own_epoch}, {paths[id(r)] for epoch in epochs for r in epoch}


def add_later_public_keys(
    archive: Archive, directories: Sequence[Path], public_keys: Sequence[bytes]
) -> tuple[bytes, ...]:
    """Return `public_keys`, followed by the server keys with which restores have replaced them."""
    files = _read_directories(archive, [*directories, *list_copy_directories(public_keys)], public_keys)
    new_keys = {r.restore.server_public_key for r in files.receipts.values() if r.restore} - set(public_keys)
    all_keys = (*public_keys, *sorted(new_keys))
    return add_later_public_keys(archive, directories, all_keys) if new_keys else all_keys


def _describe_source_omissions(
    archive: Archive,
    source: BackupSource,
    directories: Sequence[Path],
    public_keys: Sequence[bytes],
    receipts: dict[Path, Receipt],
) -> list[str]:
    """Describe the evidence that `receipts` lack some of the directory that took the backup.

    Copies lack other users' receipts, so they do not excuse an outdated copy in `directories`, or a renamed
    directory.
    """
    source_path = Path(source.receipts_directory)
    copy_paths = list_copy_directories(public_keys, source_path)
    read_items, failures = {path.name: (path, r) for path, r in receipts.items()}, []
    if directories and source.receipt_name and source.receipt_name not in read_items:
        failures.append(
            f"the receipt {source.receipt_name} of {source_path}, which took the backup, is missing, "
            "and so may be later ones" + "".join(f" (there are copies in {path})" for path in copy_paths)
        )
    if _is_source_present(source):
        return failures
    passed_items = {
        name: item for name, item in read_items.items() if directories or item[0].is_relative_to(source_path)
    }
    failures += describe_unlistable_copies(public_keys)
    expected_items = dict.fromkeys(_list_renamed_directories(source_path), passed_items)
    expected_items |= dict.fromkeys(list_copy_directories(public_keys), read_items)
    for path, items in expected_items.items():
        files = read_receipts(path, public_keys)[0]
        if is_copy_directory(path):  # the replay names each of their changes that the result lacks
            files = _remove_abandoned_copies(archive, files, receipts)
        own_files = {p: r for p, r in files.items() if not (_is_bundled(p) or r.restore)}
        if _has_unread_changes(archive, own_files, items, bool(directories)):
            failures.append(
                f"{source_path}, which took the backup, has changed, and {path} has later receipts"
            )
    return failures


def _list_source_paths(
    source: BackupSource | None, directories: Sequence[Path], public_keys: Sequence[bytes]
) -> list[Path]:
    if source is None:
        return []
    path = Path(source.receipts_directory)
    is_replaced = directories and not _is_source_present(source) and _is_unrelated_cluster(path, public_keys)
    return [] if is_replaced else [path]


def _list_skipped_names(receipts: Iterable[Receipt]) -> frozenset[str]:
    """Return those of the newest restore among `receipts`, which include the ones that it inherited."""
    records = {receipt.version: receipt.restore for receipt in receipts if receipt.restore}
    return frozenset(records[max(records)].skipped_names if records else ())


def _read_skipped_names(archive: Archive, directory: Path, public_keys: Sequence[bytes]) -> frozenset[str]:
    """A bundle is inside a directory of copies, but beside an operator's, which overrides `omitted_names`."""
    receipts = _read_directories(archive, [directory], public_keys).receipts
    records = [r.restore for path, r in receipts.items() if r.restore and not path.is_relative_to(directory)]
    return _list_skipped_names(receipts.values()) - {name for r in records for name in r.omitted_names}


def _list_skipped_copies(archive: Archive, paths: Sequence[Path], public_keys: Sequence[bytes]) -> list[Path]:
    """Return those of the skipped `paths` that are copies. A cluster's own directory overrides a skip.

    A renamed directory of copies is identified by the `RestoreRecord` in it that skipped the receipt.
    """
    names = {
        directory: _read_skipped_names(archive, directory, public_keys)
        for directory in set(map(get_containing_directory, paths))
        if not is_copy_directory(directory)
    }
    return [
        path
        for path in paths
        if (directory := get_containing_directory(path)) not in names or path.name in names[directory]
    ]


def _list_later_applied_names(archive: Archive, bundled_names: frozenset[tuple[int, str]]) -> set[str]:
    """Return the receipts that the newest restore in `bundled_names` applied, if it follows `archive`."""
    max_version = max((version for version, _ in bundled_names), default=0)
    return {name for version, name in bundled_names if version == max_version > archive.state.version}


def collect_receipts(
    archive: Archive, source: BackupSource | None, directories: Sequence[Path], public_keys: Sequence[bytes]
) -> ReceiptFiles:
    """Read `directories`, the directory that took the backup and this user's copies, and report omissions.

    A copy may be from a test or a clone. So it is applied without being passed only if it replaces the
    missing directory that took the backup, and is not from a later restored cluster.
    """
    for directory in directories:
        if not directory.is_dir():
            raise InputError(f"receipts={directory} is not a directory")
    source_paths = _list_source_paths(source, directories, public_keys)
    # The last directory has priority, and a receipt's own directory overrides the skip of its copy.
    receipts, failures, replayed_names, *_, bundled_names, _ = _read_directories(
        archive, [*sorted(directories, key=is_copy_directory, reverse=True), *source_paths], public_keys
    )
    all_keys = add_later_public_keys(archive, (), public_keys)
    copy_directories = list_copy_directories(all_keys)
    copies, copy_failures, replayed_copy_names, *_, bundled_copy_names, _ = _read_directories(
        archive, copy_directories, all_keys, receipts
    )
    history_skipped_names = _list_skipped_names(
        r for r in (*receipts.values(), *copies.values()) if r.restore and archive.has_version(r.version)
    )
    skipped_names = history_skipped_names | _list_skipped_names(receipts.values())
    records = [r.restore for r in (*receipts.values(), *copies.values()) if r.restore]
    own_paths, restored_paths = _split_later_paths(archive, copies)
    if source and not directories and not _is_source_present(source):
        source_copies = _read_directories(
            archive, list_copy_directories(public_keys, source_paths[0]), public_keys
        ).receipts
        excluded_names = {path.name for path in (*receipts, *restored_paths)} | skipped_names
        receipts |= {path: r for path, r in source_copies.items() if path.name not in excluded_names}
    if source:
        failures += _describe_source_omissions(archive, source, directories, public_keys, receipts)
    read_names, later_paths = {path.name for path in receipts}, own_paths | restored_paths
    copies = {path: r for path, r in copies.items() if path in later_paths and path.name not in read_names}
    # A restore's own receipt is only a stop, which is safe to apply.
    receipts |= {path: r for path, r in copies.items() if r.restore and path.name not in skipped_names}
    # One directory of copies has the receipts of every cluster that used its path.
    omitted_names = skipped_names & {name for record in records for name in record.omitted_names}
    unapplied_names = skipped_names - (omitted_names & _list_later_applied_names(archive, bundled_names))
    skipped_paths = [path for path in receipts if path.name in unapplied_names]
    omitted_receipts = {path: r for path, r in copies.items() if path not in receipts} | {
        path: receipts[path] for path in _list_skipped_copies(archive, skipped_paths, all_keys)
    }
    return ReceiptFiles(
        {path: receipt for path, receipt in receipts.items() if path not in omitted_receipts},
        list(dict.fromkeys(failures + copy_failures)),
        replayed_names | replayed_copy_names | history_skipped_names,
        omitted_receipts,
        skipped_names,
        bundled_names | bundled_copy_names,
        omitted_names,
    )


def _get_receipts_directory(cluster_directory: Path) -> Path:
    return load_administrator_config(cluster_directory).credentials_path.with_name(RECEIPTS_DIRECTORY)


def save_receipts(
    cluster_directory: Path,
    public_key: bytes,
    restore_receipt: Receipt,
    receipts: dict[Path, Receipt],
    is_trial: bool,
) -> None:
    """Keep `receipts` with the restored cluster: its own presuppose them, and an older backup lacks them."""
    directory = _get_receipts_directory(cluster_directory)
    if is_trial:
        write_file_durably(directory / TRIAL_FILE, restore_receipt.version.to_bytes(8))
        # In a bundle, the receipts of an earlier trial would lose their mark.
        receipts = {path: r for path, r in receipts.items() if not path.with_name(TRIAL_FILE).exists()}
    if not is_trial or (restore_receipt.restore and restore_receipt.restore.skipped_names):
        receipts = receipts | {Path(create_receipt_name(public_key, restore_receipt)): restore_receipt}
    if receipts:
        write_bundle(directory, public_key, restore_receipt.version, receipts)


def copy_saved_receipts(cluster_directory: Path, public_key: bytes) -> None:
    """Copies are stored by path, so `cluster_directory` must be the final one.

    Of a trial, only the `RestoreRecord` is copied, which the restore of the trial's backup needs.
    """
    directory = _get_receipts_directory(cluster_directory)
    for path in directory.parent.glob(BUNDLE_PATTERN):
        if not (directory / TRIAL_FILE).exists():
            write_copy(path.name, path.read_bytes(), directory, public_key)
            continue
        for receipt_path, receipt in read_all_receipts(directory)[0].items():
            if receipt.restore and receipt.version == parse_bundle_version(path):
                write_copy(receipt_path.name, msgspec.msgpack.encode(receipt), directory, public_key)


def remove_trial_receipts(archive: Archive, files: ReceiptFiles) -> ReceiptFiles:
    """A trial has the server key of its original and higher versions, so its receipts would apply last."""
    paths = sorted({path.with_name(TRIAL_FILE) for path in files.receipts})
    paths = [
        path for path in paths if path.exists() and not archive.has_version(int.from_bytes(path.read_bytes()))
    ]
    failures = [
        f"the receipts in {path.parent} are of a restore with --allow-running-original; "
        f"delete {path} only if that cluster served the devices"
        for path in paths
    ]
    receipts = {path: r for path, r in files.receipts.items() if path.with_name(TRIAL_FILE) not in paths}
    return files._replace(receipts=receipts, failures=files.failures + failures)
