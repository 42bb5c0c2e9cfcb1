"""`fleetgrad repository`: give a running cluster a repository, and verify one."""

from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Annotated

import typer

from fleetgrad.cli.admin_options import DEFAULT_DIRECTORY, DirectoryOption, print_recovery_key_note
from fleetgrad.cli.output import JsonOption, create_application, print_result
from fleetgrad.config.replica import ClusterLayout
from fleetgrad.coordinator.entries import Genesis, RepositoryChange, RepositoryLink, Restore, decode_entry
from fleetgrad.errors import InputError, UnconfirmedChangeError
from fleetgrad.repository.forks import read_fork_records
from fleetgrad.repository.keys import read_recovery_key
from fleetgrad.repository.log import open_repository
from fleetgrad.repository.snapshots import verify_snapshots
from fleetgrad.repository.stores import normalize_url, open_store
from fleetgrad.server.admin.api import GetFirstIndex
from fleetgrad.server.admin.changes.barriers import Subject
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.server.repository_setup import ensure_recovery_key

UrlArgument = Annotated[str, typer.Argument(help="A directory, or s3://BUCKET/PREFIX.")]

application = create_application("Create and verify the repository that holds the log.")


@application.command("init")
def initialize_repository(
    url: UrlArgument,
    recovery_key_path: Annotated[
        Path | None,
        typer.Option(
            "--recovery-key", help="Created if absent. Default: the current key, or authority/recovery.key."
        ),
    ] = None,
    abandons_current: Annotated[
        bool,
        typer.Option("--abandon-current", help="The current repository is lost, or is another cluster's."),
    ] = False,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Create a repository for a running cluster, and upload its log. It replaces the current one."""
    url, client = normalize_url(url), AdminClient(directory)
    read_index, current = client.get_head_index(), client.get_repository()
    if current is None and recovery_key_path is None:
        recovery_key_path = ClusterLayout(client.credentials_path.parent.parent).recovery_key_path
        if not recovery_key_path.parent.is_dir():
            raise InputError(f"{recovery_key_path.parent} does not exist; pass --recovery-key FILE")
    if current and not abandons_current:
        try:
            client.confirm_log()
        except UnconfirmedChangeError as error:
            if current.url == url:
                raise InputError(
                    f"repository={url} lacks part of the log: {error.cause}. Repeat the command later, or "
                    "with --abandon-current if a repository is lost"
                ) from error
            raise InputError(
                f"{error.cause}. A restore from repository={current.url} could not fence this cluster "
                "afterwards; repair it, or pass --abandon-current and never restore from it"
            ) from error
    public_key = ensure_recovery_key(recovery_key_path) if recovery_key_path else None
    if (
        not current
        or abandons_current
        or current.url != url
        or public_key not in (None, current.recovery_public_key)
    ):
        client.create_repository(url, current, public_key, abandons_current)
        if current and current.url != url and (first_index := client.send_request(GetFirstIndex(), int)) > 1:
            typer.echo(
                f"warning: the rounds before index={first_index} are copied in the background; keep "
                f"repository={current.url} until `fleetgrad repository verify` shows has_whole_history",
                err=True,
            )
        if recovery_key_path:
            print_recovery_key_note(recovery_key_path, url)
        client.confirm_log(closes_previous=not abandons_current)
    else:
        client.commit_barrier(Subject.REPOSITORY, read_index)
    print_result(client.get_status().repository, as_json)


def _iterate_links(entries: Iterable[bytes]) -> Iterator[RepositoryLink]:
    for entry in map(decode_entry, entries):
        if isinstance(entry.body, Genesis | RepositoryChange | Restore) and entry.body.repository:
            yield entry.body.repository


@application.command("verify")
def verify_repository(
    url: UrlArgument,
    recovery_key_path: Annotated[Path, typer.Option("--recovery-key", help="The cluster's recovery.key.")],
    as_json: JsonOption = False,
) -> None:
    """Read every object, and name the first that is damaged or missing. This needs no cluster."""
    from fleetgrad.storage.history_copy import verify_pruned_history

    repository, skip_index = open_repository(open_store(url), read_recovery_key(recovery_key_path)), 0
    is_restorable, successor_url, is_closed = False, "", repository.has_successor()
    repository.verify_copies()
    for head in repository.iterate_objects():
        skip_index = head.head_index if head.is_skip else skip_index
        for link in _iterate_links(head.entries):
            is_own = link.repository_id == repository.repository_id
            is_restorable |= is_own
            successor_url = link.url if is_restorable and not is_own else ""
    if is_closed and is_restorable and not successor_url:
        raise repository.create_closure_error(head)
    result = {"object_count": head.sequence + 1, "head_index": head.head_index, "version": head.version}
    result |= {"epoch": head.epoch, "snapshot_count": verify_snapshots(repository)}
    has_whole_history = verify_pruned_history(repository, skip_index, head.head_index) and is_restorable
    result |= {"is_restorable": is_restorable, "has_whole_history": has_whole_history}
    forks = [record.repository for record in read_fork_records(repository.store, accepts_damage=False)]
    print_result({"url": repository.url, **result, "replaced_by": successor_url, "forks": forks}, as_json)
