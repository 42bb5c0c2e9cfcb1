"""Reading the log that a restore continues, from each repository that it names in turn."""

import contextlib
import sys
from collections.abc import Iterator

from fleetgrad.coordinator.entries import RestoreKind
from fleetgrad.deployment.restore.earlier_forks import read_earlier_forks
from fleetgrad.deployment.restore.request import RestoreRequest
from fleetgrad.deployment.restore.server_keys import RestoreKeys
from fleetgrad.errors import InputError
from fleetgrad.repository.errors import DamagedRepositoryError, ReplacedRepositoryError, RepositoryError
from fleetgrad.repository.forks import ForkRecord, read_fork_records
from fleetgrad.repository.log import Repository, check_repository_id
from fleetgrad.repository.objects import Deployment, LogObject
from fleetgrad.repository.stores import open_store
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.repository_download import download_log, verify_log_prefix
from fleetgrad.storage.repository_history import attach_history, list_repository_links
from fleetgrad.storage.repository_move import Closure, find_required_closure


class _UnfilledRepositoryError(RepositoryError):
    """The repository of an interrupted move has only a prefix of the log."""


def _download_intact_prefix(repository: Repository, archive: Archive) -> None:
    """If the log up to the last intact object is damaged too, read from the start.

    A search for the archive's head may then fail at a later object.
    """
    with contextlib.suppress(DamagedRepositoryError):
        download_log(repository, archive, repository.find_intact_head())
        return
    head = None
    with contextlib.suppress(DamagedRepositoryError):
        for log_object in repository.iterate_objects(last_sequence=sys.maxsize):
            head = log_object
    if head:
        download_log(repository, archive, head)


class SourceLog:
    """Changes no repository. Without an `omission`, `archive` then has every confirmed change."""

    repository: Repository
    """The one in which the log ends. It is valid only without an `omission`."""

    def __init__(self, archive: Archive, keys: RestoreKeys) -> None:
        self._accepts_omission = False
        self._archive = archive
        self._keys = keys
        self._repositories: dict[str, Repository] = {}
        self._closed_ids: set[str] = set()
        self.omission = ""
        """Why later changes could not be read."""
        self.prefix_error = ""
        """Why `repository` alone cannot supply the entries that a takeover has from another source."""
        self._prefix_index = 0
        self.deployment: Deployment | None = None
        """That of the last repository that could be read."""
        self.forks: list[ForkRecord] = []
        self.earlier_fork_errors: list[str] = []
        self.open_predecessor: tuple[Repository, Closure] | None = None
        """The repository that an interrupted move has yet to close."""

    def _download_repository(self, repository: Repository) -> LogObject:
        archive = self._archive
        self._prefix_index = archive.head_index
        self._repositories[repository.repository_id] = repository
        if repository.has_successor():  # before the log is read, because a running cluster may close it
            self._closed_ids.add(repository.repository_id)
        attach_history(archive, repository, *self._keys.list_keys(archive.entries.state))
        try:
            head = download_log(repository, archive)
        except DamagedRepositoryError:
            if self._accepts_omission:
                _download_intact_prefix(repository, archive)
            raise
        if archive.head_index:
            attach_history(archive, repository, *self._keys.list_keys(archive.state))
        self.deployment = head.deployment
        self.forks += read_fork_records(repository.store)
        return head

    def _follow_links(self, first_repository: Repository | None) -> None:
        archive, keys = self._archive, self._keys
        if repository := first_repository:
            head = self._download_repository(repository)
            links = list_repository_links(archive) if archive.head_index else []
            if repository.repository_id not in [link.repository_id for link in links]:
                raise _UnfilledRepositoryError(
                    f"repository={repository.url} ends at index={archive.head_index}, because its first "
                    "upload did not finish; restore from the cluster's previous repository, or from a backup"
                )
        if archive.state.repository is None:
            raise RepositoryError("the backup's cluster had no repository")
        while (link := archive.state.repository) and not (
            repository and repository.repository_id == link.repository_id
        ):
            head = self._download_repository(repository := keys.open_repository(link, archive.state))
        assert repository is not None
        if repository.repository_id in self._closed_ids:
            raise repository.create_closure_error(head)
        self.repository = repository
        closure = find_required_closure(archive, head.head_index)
        if closure and closure.link.repository_id not in self._repositories:
            previous = keys.open_repository(closure.link, archive.state)
            download_log(previous, archive)  # it refuses the log of a cluster that a takeover has replaced
            self.open_predecessor = previous, closure

    def _iterate_predecessors(self, repository: Repository) -> Iterator[Repository]:
        """Yield them newest first. Each may be unfilled too, if its move was abandoned."""
        with contextlib.suppress(RepositoryError):
            while link := repository.read_predecessor():
                yield (repository := self._keys.open_repository(link, self._archive.state))

    def _extend_unfilled_log(self, repository: Repository) -> None:
        """Give a fork what the earlier repositories still have. Refuse it if that is all.

        Release 0.8.0 recorded no predecessor, so the last attempt follows the link that the prefix has.
        """
        for predecessor in (*self._iterate_predecessors(repository), None):
            try:
                self._follow_links(predecessor)
            except RepositoryError:
                continue
            if not self._find_write_error():
                raise InputError(
                    "this repository's first upload did not finish, and the previous repository="
                    f"{self.repository.url} is readable; pass that URL and --take-over instead of --fork"
                )
            return

    def _has_later_entries(self, repository: Repository) -> bool:
        """Raise `RepositoryError` if a restore from `repository` could not reach the first of them."""
        if (head := repository.find_intact_head()).head_index <= self._archive.head_index:
            return False
        verify_log_prefix(repository, self._archive.head_index + 1, head)
        return True

    def _refuse_moved_log(self, error: DamagedRepositoryError) -> None:
        """Refuse a damaged repository whose successor has more of the log, and so more confirmed changes."""
        with contextlib.suppress(RepositoryError):
            for repository in self._repositories.values():
                if (link := repository.read_successor()) and link.repository_id not in self._repositories:
                    successor = self._keys.open_repository(link, self._archive.entries.state)
                    if self._has_later_entries(successor):
                        raise InputError(
                            f"{error}, but the cluster moved to repository={link.url}, which is readable; "
                            "restore from that URL"
                        )

    def _refuse_recreated_repository(self, error: ReplacedRepositoryError) -> None:
        """`repository init` at the URL of a lost repository leaves no link from the log to the new one."""
        if not (link := self._archive.state.repository):
            return
        with contextlib.suppress(RepositoryError):
            if (repository := self._keys.open_url(link.url)) is None:
                error.args = (
                    f"{error}; if `repository init` created it again, it has the later changes, so restore "
                    "from that URL with its recovery key",
                )
            elif repository.repository_id != link.repository_id and self._has_later_entries(repository):
                raise InputError(
                    f"{error}, because the cluster created it again, and it has later changes; restore from "
                    "that URL"
                )

    def download_entries(self, request: RestoreRequest, first_repository: Repository | None = None) -> None:
        """Refuse a `request.kind` that does not fit what could be read.

        Args:
            first_repository: The repository that the operator named. `archive` is then empty.
        """
        is_rehearsed_backup = request.kind is RestoreKind.TEST and first_repository is None
        self._accepts_omission = request.kind is RestoreKind.COPY or is_rehearsed_backup
        try:
            self._follow_links(first_repository)
        except RepositoryError as error:
            is_unfilled = isinstance(error, _UnfilledRepositoryError)
            is_damaged = isinstance(error, DamagedRepositoryError)
            if isinstance(error, DamagedRepositoryError) and not is_rehearsed_backup:
                self._refuse_moved_log(error)
            if (
                isinstance(error, ReplacedRepositoryError)
                and self._archive.head_index
                and not is_rehearsed_backup
            ):
                self._refuse_recreated_repository(error)
            if is_damaged and first_repository and request.kind is RestoreKind.TAKEOVER:
                error.args = (f"{error}; a takeover from a backup that is later than it keeps every change",)
            if not self._accepts_omission and (self._archive.head_index or is_damaged):
                condition = "Only if those are lost" if is_unfilled else "If that is permanent"
                error.args = (f"{error}. {condition}, --fork continues without the later changes",)
            if not (self._accepts_omission and self._archive.head_index):
                raise
            if is_unfilled and first_repository:
                self._extend_unfilled_log(first_repository)
            self.omission = str(error)
            if link := self._archive.state.repository:
                with contextlib.suppress(RepositoryError):
                    check_repository_id(store := open_store(link.url), link.repository_id)
                    self.forks += read_fork_records(store)
        if request.kind is RestoreKind.TAKEOVER and self._prefix_index:
            try:
                verify_log_prefix(self.repository, self._prefix_index)
            except RepositoryError as error:  # a refusal would leave only a fork, which fences nothing
                self.prefix_error = str(error)
        if request.kind is not RestoreKind.TEST:
            link = self._archive.state.repository
            skipped_ids = {*self._repositories, *([link.repository_id] if link else [])}
            forks, self.earlier_fork_errors = read_earlier_forks(self._archive, skipped_ids)
            self.forks += forks

    def _find_write_error(self) -> str:
        """Probe each repository that a takeover would write. That changes no object."""
        try:
            self.repository.check_conditional_writes()
            if self.open_predecessor:
                self.open_predecessor[0].check_conditional_writes()
        except RepositoryError as error:
            return str(error)
        return ""

    def check_fork_is_needed(self) -> str:
        """Return why a log without an `omission` cannot be taken over."""
        if self.omission:
            return ""
        if write_error := self._find_write_error():
            return write_error
        raise InputError(
            f"repository={self.repository.url} is readable and has every confirmed change, so a fork "
            "would only split the history; pass --take-over instead of --fork"
        )
