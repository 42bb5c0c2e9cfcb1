"""`python -m fleetgrad.server.archiver --config FILE`, started by the supervisor."""

import asyncio
import logging
import os
import signal
import time
from pathlib import Path
from typing import NoReturn

import uvloop

from fleetgrad.config.replica import ReplicaConfig, load_replica_config
from fleetgrad.server.archiver.client import DAMAGED_ARCHIVE_EXIT_CODE, create_peer_clients
from fleetgrad.server.archiver.maintenance import maintain_etcd
from fleetgrad.server.archiver.peer_copy import copy_archive_from_peer
from fleetgrad.server.archiver.service import Archiver
from fleetgrad.server.archiver.verification import verify_archive
from fleetgrad.server.connections import create_session, serve_internal_routes
from fleetgrad.server.files import sync_path
from fleetgrad.server.runtime import configure_logging, create_argument_parser
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.archive_database import DamagedArchiveError, get_damage_report_path
from fleetgrad.storage.archive_schema import needs_migration

# A large archive is verified completely only after the replica serves, which bounds the restart time.
_LARGE_ARCHIVE_BYTES = 30_000_000
_LARGE_ARCHIVE_DELAY_SECONDS = 30.0
_VERIFICATION_INTERVAL_SECONDS = 86_400.0
_REPORT_POLL_SECONDS = 0.25

logger = logging.getLogger(__name__)


async def _verify_periodically(path: Path, first_delay_seconds: float) -> NoReturn:
    """Also verify when a reader reports damage.

    The report alone does not discard the archive: a defect in the readers would discard every copy.
    """
    report_path, due_time = get_damage_report_path(path), time.monotonic() + first_delay_seconds
    while True:
        await asyncio.sleep(_REPORT_POLL_SECONDS)
        if report_path.exists():
            logger.warning("a reader found a damaged row; verifying the archive")
            report_path.unlink()
        elif time.monotonic() < due_time:
            continue
        await asyncio.to_thread(verify_archive, path)
        due_time = time.monotonic() + _VERIFICATION_INTERVAL_SECONDS


async def _run_archiver(config: ReplicaConfig) -> None:
    config.archive_path.parent.mkdir(parents=True, exist_ok=True)
    sync_path(config.data_path)
    async with create_session(config) as session:
        if not config.archive_path.exists():
            await copy_archive_from_peer(session, create_peer_clients(config, session), config.archive_path)
        # A migration derives the checksums from the rows, so until a verification they prove nothing.
        is_migrated = needs_migration(config.archive_path)
        archive = Archive(config.archive_path)
        is_complete = is_migrated or config.archive_path.stat().st_size < _LARGE_ARCHIVE_BYTES
        verify_archive(config.archive_path, is_complete)
        delay_seconds = _VERIFICATION_INTERVAL_SECONDS if is_complete else _LARGE_ARCHIVE_DELAY_SECONDS
        archiver = Archiver(config, session, archive)
        async with (
            serve_internal_routes(config, config.address.archiver_port, archiver.list_routes()),
            asyncio.TaskGroup() as tasks,
        ):
            tasks.create_task(archiver.watch_log())
            tasks.create_task(archiver.follow_log())
            tasks.create_task(maintain_etcd(config, archiver))
            tasks.create_task(_verify_periodically(config.archive_path, delay_seconds))


async def _run_until_failure(config: ReplicaConfig) -> NoReturn:
    """Exit without joining the verification thread. Every write is a transaction, so any exit is safe."""
    exit_code = 1
    try:
        await _run_archiver(config)
    except* DamagedArchiveError as errors:
        logger.error("%s", errors.exceptions[0])
        exit_code = DAMAGED_ARCHIVE_EXIT_CODE
    except* Exception:
        logger.exception("the archiver failed")
    os._exit(exit_code)


def main() -> None:
    config = load_replica_config(create_argument_parser(__doc__).parse_args().config)
    configure_logging(config.name, "archiver")
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    uvloop.run(_run_until_failure(config))


if __name__ == "__main__":
    main()
