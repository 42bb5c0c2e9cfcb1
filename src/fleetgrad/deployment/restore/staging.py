"""The steps that every restore shares: from a staged archive to a new cluster directory."""

import contextlib
import secrets
import shutil
import sqlite3
import tempfile
import time
from collections.abc import Iterator, Mapping
from pathlib import Path

from msgspec.structs import replace
from nacl.public import PrivateKey

from fleetgrad.config.replica import is_loopback_host
from fleetgrad.coordinator.entries import RepositoryLink, Restore, RestoreKind
from fleetgrad.coordinator.job import read_job, read_job_entry
from fleetgrad.coordinator.restore import MIN_RESTORED_VERSION, create_restore_entries
from fleetgrad.deployment.addresses import plan_addresses
from fleetgrad.deployment.backup import ARCHIVE_FILE
from fleetgrad.deployment.creation import create_cluster, read_repository_url
from fleetgrad.deployment.restore.history import list_earlier_restores, record_restore
from fleetgrad.deployment.restore.original_cluster import find_running_replica
from fleetgrad.deployment.restore.request import RestoreReport, RestoreRequest
from fleetgrad.deployment.restore.server_keys import RestoreKeys
from fleetgrad.deployment.restore.source_log import SourceLog
from fleetgrad.deployment.restore.takeover import fence_repository, start_epoch
from fleetgrad.errors import InputError
from fleetgrad.protocol.envelope import derive_public_key
from fleetgrad.repository.errors import RepositoryError
from fleetgrad.repository.forks import ForkRecord, write_fork_record
from fleetgrad.repository.keys import rewrap_link, unwrap_data_key
from fleetgrad.repository.objects import Deployment, Secrets
from fleetgrad.repository.stores import normalize_url, open_store
from fleetgrad.server.admin.queries.log_queries import format_time
from fleetgrad.server.files import create_directory_durably, try_lock_directory
from fleetgrad.server.repository_setup import get_owner_directory
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.entry_store import GENESIS_INDEX
from fleetgrad.storage.repository_history import list_repository_links
from fleetgrad.storage.snapshot_parts import create_uploader

_CLOCK_ORIGIN_UNIX_TIME = 1_735_689_600
_CLOCK_VERSIONS_PER_SECOND = 1 << 22
"""Versions stay below 2**53, and so exact in every JSON reader, until the year 2093."""
_MAX_RANDOM_GAP = 1 << 36


def _estimate_unknown_version(known_version: int) -> int:
    """Return a version above those of earlier forks of this log that left no record within reach.

    Two machines that restore identical copies without a repository share nothing but the time. This only
    raises the version, and no other restore uses it. A clock that is too early would give both the same
    version, so a random gap replaces it.
    """
    clock_version = int((time.time() - _CLOCK_ORIGIN_UNIX_TIME) * _CLOCK_VERSIONS_PER_SECOND)
    min_version = max(known_version, MIN_RESTORED_VERSION)
    return clock_version if clock_version > min_version else min_version + secrets.randbelow(_MAX_RANDOM_GAP)


def _select_new_forks(archive: Archive, forks: list[ForkRecord]) -> list[ForkRecord]:
    """Return the `forks` that no restore of this log has abandoned.

    A fork's version follows its machine's clock, so a takeover lists those that it abandons. A restore
    without that list abandons all up to its own version: it is itself a fork, or is from release 0.8.0.
    """
    for entry in archive.iterate_admin_entries(Restore):
        if isinstance(body := entry.body, Restore):
            if body.abandoned_fork_versions is None:
                return [fork for fork in forks if fork.version > body.step.version]
            forks = [fork for fork in forks if fork.version not in body.abandoned_fork_versions]
    return forks


@contextlib.contextmanager
def reserve_archive_path(directory: Path) -> Iterator[Path]:
    """Yield an absent path beside the cluster's `directory`. Remove what a killed restore left there."""
    directory = directory.absolute()
    staging_directory = directory.with_name(f".{directory.name}.restore")
    try:
        create_directory_durably(directory.parent, 0o777)
        staging_directory.mkdir(0o700, exist_ok=True)
        with try_lock_directory(staging_directory) as lock:
            if lock is None:
                raise InputError(f"another restore is writing directory={directory}")
            try:
                if directory.exists() and any(directory.iterdir()):
                    raise InputError(f"directory={directory} is not empty; a cluster is never overwritten")
                for path in staging_directory.iterdir():
                    shutil.rmtree(path)
                yield Path(tempfile.mkdtemp(dir=staging_directory), ARCHIVE_FILE)
            finally:
                shutil.rmtree(staging_directory)
    except (OSError, sqlite3.OperationalError) as error:
        raise InputError(f"cannot restore into directory={directory}: {error}") from error


def _check_environment_is_trusted(archive: Archive, trusted_name: str | None) -> None:
    """Before release 0.7.0, any administrator could make the replicas call code that reads the new key."""
    name = read_job(archive).config.environment.name
    first_name = read_job_entry(archive.entries.read_entry, GENESIS_INDEX).config.environment.name
    if name not in (first_name, trusted_name):
        raise InputError(
            f"an update changed environment.name from {first_name!r} to {name!r}, and that code could read "
            "the new server key; undo it with `training update` and take another backup, or, if the "
            "update is yours, pass --trust-environment with that name"
        )


def create_replaced_key_error(version: int) -> InputError:
    return InputError(
        f"a restore up to {version=} replaced this server key, which may have leaked; restore from that "
        "cluster's repository or backup, or pass --replace-server-key"
    )


class StagedRestore:
    """Call `continue_log`, and then `write_cluster`.

    Args:
        public_keys: The server keys that restores have replaced, and that of the log's first cluster.
        source: It has extended `archive`.
    """

    def __init__(
        self,
        request: RestoreRequest,
        archive: Archive,
        keys: RestoreKeys,
        public_keys: tuple[bytes, ...],
        source: SourceLog,
    ) -> None:
        self.warnings = ["no device acts on the policy until `fleetgrad rollout set`"]
        if request.kind is RestoreKind.COPY and (write_error := source.check_fork_is_needed()):
            self.warnings.append(f"the old cluster is not fenced, because a write failed: {write_error}")
        if source.prefix_error:
            self.warnings.append(
                f"the repository alone cannot restore the new cluster, because {source.prefix_error}; run "
                "`fleetgrad repository init NEW_URL` once it is up, and keep this restore's source until then"
            )
        self._request = request
        self._archive = archive
        self._source = source
        self._last_state = archive.state
        self._deployment = Deployment(request.addresses)
        keeps_key = not (request.replaces_server_key or request.kind is RestoreKind.TEST)
        self._derives_server_key = not keeps_key and request.kind is not RestoreKind.TAKEOVER
        self._keys, self._keeps_key = keys, keeps_key
        public_keys = tuple(
            dict.fromkeys((*public_keys, *map(derive_public_key, keys.list_keys(archive.state))))
        )
        if not keeps_key:
            self._secrets = Secrets(bytes(PrivateKey.generate()), public_keys)
        else:
            private_key = keys.get_current_key(archive.state)
            if link := archive.state.repository:
                try:
                    unwrap_data_key(link.wrapped_data_key, keys.list_keys(archive.state), link.url)
                except InputError as error:
                    raise create_replaced_key_error(archive.state.version) from error
            public_key = derive_public_key(private_key)
            self._secrets = Secrets(private_key, tuple(key for key in public_keys if key != public_key))
        if request.replaces_server_key and request.kind is not RestoreKind.TEST and archive.state.keys:
            self.warnings.append(
                "no device follows to the new server key until `fleetgrad keys replace --strand-devices`"
            )
        self._known_version = request.min_version
        self.warnings += (
            f"a fork that only an earlier repository records would be missed, because {error}"
            for error in source.earlier_fork_errors
        )
        new_forks = _select_new_forks(archive, [*list_earlier_restores(public_keys), *source.forks])
        self._new_fork_versions = tuple(sorted({fork.version for fork in new_forks}))
        for fork in {fork.version: fork for fork in (*new_forks, *source.forks)}.values():
            is_new = fork.version in self._new_fork_versions
            if fork.replaces_server_key and keeps_key and is_new:
                raise create_replaced_key_error(fork.version)
            if request.kind is RestoreKind.TAKEOVER and is_new and not request.abandons_forks:
                raise InputError(
                    f"a fork continues this log from version={fork.version}, and its confirmed changes "
                    f"are only in repository={fork.repository}; restore from that, or stop the fork and "
                    "pass --abandon-forks"
                )
            self._known_version = max(self._known_version, fork.version)
            self.warnings.append(
                f"the result lacks the changes of the cluster that was restored as version="
                f"{fork.version}, which are in repository={fork.repository}"
            )

    def _check_environment(self) -> None:
        if self._request.replaces_server_key:
            _check_environment_is_trusted(self._archive, self._request.trusted_environment_name)

    def continue_log(self) -> None:
        """Append the restore's entries. A takeover also fences the repository, and uploads them."""
        if self._request.kind is RestoreKind.TAKEOVER:
            self._take_over()
        else:
            self._start_new_log()
        if self._source.omission:
            backup_time = self.create_report().backup_time
            missing_changes = f"every change after {backup_time}"
            if fence_reason := self._last_state.fence_reason:
                missing_changes = (
                    f"this log is that of a fenced cluster ({fence_reason}), which another replaced at an "
                    f"unknown time before {backup_time}, and every change of that other cluster"
                )
            self.warnings.append(
                f"{missing_changes} is missing, because "
                f"{self._source.omission}; repeat later revocations, enrolments, key rotations, quarantines, "
                "exclusions, rollbacks, pauses, settings, job updates and replacements of the server key"
            )
            if (first_index := self._archive.first_index) > 1:
                self.warnings.append(
                    f"the rounds before index={first_index} were pruned, and are only in the earlier "
                    "repositories; if those are lost, `versions list` and `versions verify` fail"
                )

    def _take_over(self) -> None:
        """The repository never records substitute ports, which no device knows, for the next takeover."""
        repository, old_deployment = self._source.repository, self._source.deployment
        assert old_deployment is not None
        options = self._request.address_options
        addresses = self._request.addresses or options.change_addresses(old_deployment.replicas)
        recorded_deployment = replace(old_deployment, replicas=addresses)
        if replica := find_running_replica(
            old_deployment.replicas, old_deployment.replica_authority_pem, addresses
        ):
            self.warnings.append(
                f"{replica}; stop the old cluster, which is fenced only once it reads "
                f"repository={repository.url}"
            )
            is_chosen = self._request.addresses or options.hosts or options.base_port
            if not is_chosen and all(is_loopback_host(a.host) for a in addresses):
                replica_count = 3 if len(addresses) < 5 else 5  # the old cluster may have been growing
                addresses = tuple(plan_addresses(None, replica_count, None, len(addresses[0].gateway_ports)))
                self.warnings.append(
                    "the new cluster has other loopback ports, listed in endpoints.json; for the ports that "
                    "devices know, stop the old cluster, delete this directory, and repeat the restore"
                )
        self._deployment = replace(old_deployment, replicas=addresses)
        self._check_environment()
        if self._source.open_predecessor:
            previous, closure = self._source.open_predecessor
            uploader = create_uploader(self._archive, previous, closure.link.epoch, old_deployment)
            uploader.close_repository(self._archive, closure.change_index, closure.successor)
        fence = fence_repository(repository, self._archive, self._secrets, recorded_deployment)
        self._check_environment()
        self._last_state = self._archive.state
        if self._keeps_key:  # the old cluster may have replaced its key just before the fence
            self._secrets = replace(
                self._secrets, server_private_key=self._keys.get_current_key(self._last_state)
            )
        private_key = self._secrets.server_private_key
        directory = get_owner_directory(self._request.directory, addresses)
        start_epoch(
            repository,
            self._archive,
            fence,
            private_key,
            self._known_version,
            directory,
            addresses,
            self._rewrap_links(),
            self._new_fork_versions,
        )

    def _rewrap_links(self) -> tuple[RepositoryLink, ...]:
        """An earlier repository may have the only copy of pruned rounds, so the new key must open it."""
        if self._keeps_key or self._last_state.keys:
            return ()
        links, old_keys = [], self._keys.list_keys(self._last_state)
        for link in list_repository_links(self._archive):
            with contextlib.suppress(InputError):  # the old cluster could not open it either
                links.append(rewrap_link(link, old_keys, self._secrets.server_private_key))
        return tuple(links)

    def _start_new_log(self) -> None:
        """Detach the log from its repository, so that the cluster gets a new one."""
        self._check_environment()
        link, url = self._archive.state.repository, self._request.new_repository_url
        if link and url and normalize_url(url).startswith(f"{link.url}/"):
            raise InputError(f"repository={url} is inside the original's repository={link.url}")
        self._deployment = Deployment(self._request.plan_new_addresses())
        known_version = self._known_version
        if self._request.kind is RestoreKind.COPY:
            known_version = _estimate_unknown_version(max(known_version, self._archive.state.version))
        links = self._rewrap_links() if self._request.kind is RestoreKind.COPY else ()
        if links:  # they are wrapped by the key of `_secrets`
            self._derives_server_key = False
        self._archive.append_entries(
            create_restore_entries(
                self._archive,
                self._request.kind,
                time.time(),
                known_version,
                None,
                self._request.replaces_server_key,
                self._deployment.replicas,
                earlier_repositories=links,
            )
        )
        if self._request.kind is RestoreKind.TEST:
            self.warnings = ["this test cluster has a new server key, so real devices reject it"]
        else:
            self.warnings.append("the cluster has a new repository; keep its authority/recovery.key offline")
        if url is None and not all(is_loopback_host(a.host) for a in self._deployment.replicas):
            self.warnings.append(
                "the new repository is a directory of this machine; unless the hosts share it, run "
                "`fleetgrad repository init URL` once the cluster is up"
            )

    def create_report(self) -> RestoreReport:
        read_entry = self._archive.entries.read_entry
        body = read_entry(self._archive.head_index).body
        assert isinstance(body, Restore)
        return RestoreReport(
            str(self._request.directory.absolute()),
            body.kind,
            self._last_state.version,
            body.source_version,
            body.step.version,
            format_time(read_entry(self._last_state.head_index).unix_time),
            repository=body.repository.url if body.repository else "",
            warning="; ".join(self.warnings),
        )

    def write_cluster(
        self, archive_path: Path, extra_files: Mapping[str, bytes], public_key: bytes
    ) -> RestoreReport:
        """Close the archive, and move it into the directory, which appears atomically.

        This account records a fork under the old `public_key`.
        """
        report = self.create_report()
        self._archive.close()
        layout = create_cluster(
            self._request.directory,
            archive_path,
            self._deployment.replicas,
            None if self._derives_server_key else self._secrets.server_private_key,
            self._deployment.election_timeout_ms,
            self._secrets.earlier_public_keys,
            extra_files=extra_files,
            earlier_private_keys=tuple(self._keys.list_keys(self._last_state)),
            repository_url=self._request.new_repository_url,
            moves_source=True,
            replica_settings={
                "retention_days": self._deployment.retention_days,
                "trusts_directory_repository": self._deployment.trusts_directory_repository,
            },
        )
        report = replace(report, repository=read_repository_url(layout))
        for fork in self._archive.state.forks:
            with contextlib.suppress(RepositoryError):  # the cluster's archivers keep trying
                write_fork_record(open_store(fork.url), fork, report.repository)
        if report.kind is RestoreKind.COPY:
            record_restore(
                public_key, ForkRecord(report.version, report.repository, self._request.replaces_server_key)
            )
        return report
