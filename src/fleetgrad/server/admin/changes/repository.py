"""Creating a repository for a running cluster. A replica does it, since operators lack the credentials."""

import asyncio
import contextlib
import logging
import os
from collections.abc import Awaitable, Callable

from fleetgrad.config.replica import ClusterLayout, ReplicaConfig
from fleetgrad.coordinator.entries import COMMIT_ID_SIZE, RepositoryChange, RepositoryLink
from fleetgrad.coordinator.state import State
from fleetgrad.errors import FleetgradError, InputError
from fleetgrad.repository.errors import RepositoryError
from fleetgrad.repository.keys import rewrap_link
from fleetgrad.repository.log import open_linked_repository
from fleetgrad.repository.objects import Secrets
from fleetgrad.repository.stores import open_store
from fleetgrad.server.admin import api
from fleetgrad.server.follower import ArchiveFollower
from fleetgrad.server.repository_setup import (
    FIRST_REPOSITORY_VARIABLE,
    create_cluster_repository,
    describe_deployment,
    ensure_recovery_key,
    get_owner_directory,
    is_copied_cluster,
)
from fleetgrad.server.server_keys import list_repository_keys, load_current_key

_POLL_SECONDS = 0.1
_RETRY_SECONDS = 2.0

logger = logging.getLogger(__name__)


def _is_move_pending(config: ReplicaConfig, state: State) -> bool:
    """Return whether the current repository still lacks the entry that names it."""
    if (link := state.repository) is None:
        return False
    repository = open_linked_repository(open_store(link.url), link, *list_repository_keys(config, state))
    return repository.read_head().head_index < state.repository_change_index


def _create_link(config: ReplicaConfig, request: api.CreateRepository, state: State) -> RepositoryLink:
    current = state.repository
    if not (recovery_public_key := request.recovery_public_key or (current and current.recovery_public_key)):
        raise InputError("recovery_public_key is required for the cluster's first repository")
    if current and current.repository_id == request.parent_repository_id:
        if not request.abandons_current and _is_move_pending(config, state):
            raise InputError(
                f"the move to repository={current.url} has not finished; wait, or pass --abandon-current"
            )
        if (request.url, recovery_public_key) == (current.url, current.recovery_public_key):
            with contextlib.suppress(RepositoryError):  # a lost repository is created again
                if _is_move_pending(config, state):
                    return current  # the new entry abandons the repository for which the move waits
    private_key = load_current_key(config, state)
    link = create_cluster_repository(
        request.url,
        config.credentials_path.parent.parent,
        recovery_public_key,
        Secrets(private_key),
        describe_deployment(config.apply_membership(state.membership)),
        seed=f"{config.cluster_id} {request.parent_repository_id} {request.url}".encode(),
    )
    if current and current.url != link.url:
        predecessor = rewrap_link(current, list_repository_keys(config, state), private_key)
        open_linked_repository(open_store(link.url), link, private_key).write_predecessor(predecessor)
    return link


def create_repository_change(
    config: ReplicaConfig, request: api.CreateRepository, state: State
) -> RepositoryChange:
    """Every attempt of every replica derives the same repository, until `state.repository` changes."""
    if state.repository and not request.abandons_current and state.log_format < 3:
        # An archiver of release 0.8.0 would confirm changes before the previous repository is closed.
        raise api.UnavailableError("a repository's move needs log_format=3; upgrade every replica first")
    try:
        link = _create_link(config, request, state)
    except RepositoryError as error:
        raise api.UnavailableError(str(error)) from error
    if (current := state.repository) and (current.url == link.url or is_copied_cluster(config, current)):
        current = None
    closes_previous = current is not None and not request.abandons_current
    return RepositoryChange(link, current, request.url is None, closes_previous)


async def add_default_repository(
    config: ReplicaConfig,
    follower: ArchiveFollower,
    create_repository: Callable[[api.CreateRepository], Awaitable[object]],
) -> None:
    """Give a one-machine cluster from before release 0.8.0 what `cluster init` gives a new one."""
    layout = ClusterLayout(config.credentials_path.parent.parent)
    if not (get_owner_directory(layout.directory, config.replicas) and layout.authority_path.is_dir()):
        return
    while follower.state.log_format < 2:
        await asyncio.sleep(_POLL_SECONDS)
    while follower.state.repository is None:
        write_id = api.WriteId(os.urandom(COMMIT_ID_SIZE), follower.state.head_index)
        try:
            public_key = await asyncio.to_thread(ensure_recovery_key, layout.recovery_key_path)
            url = os.environ.get(FIRST_REPOSITORY_VARIABLE)
            await create_repository(api.CreateRepository(write_id, "", url, public_key))
            logger.warning("the cluster now has a repository; keep %s offline", layout.recovery_key_path)
        except FleetgradError as error:
            logger.warning("cannot create the default repository yet: %s", error)
        await asyncio.sleep(_RETRY_SECONDS)
