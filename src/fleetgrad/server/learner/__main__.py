"""Run the learner of a replica."""

import asyncio
import contextlib
import logging
import os
from collections.abc import Callable

from fleetgrad.config.replica import ReplicaConfig, load_replica_config
from fleetgrad.coordinator.keys import open_secrets
from fleetgrad.server.connections import create_local_etcd_client, create_session
from fleetgrad.server.follower import ArchiveFollower
from fleetgrad.server.heartbeat import HANG_TIMEOUT_SECONDS, Heartbeat, send_heartbeat, send_heartbeats
from fleetgrad.server.learner.candidates import CandidateCollector
from fleetgrad.server.learner.election import TAKEOVER_SECONDS, LearnerElection
from fleetgrad.server.learner.job import JobLearner
from fleetgrad.server.learner.mirror import PendingMirror
from fleetgrad.server.learner.service import LearnerService, StepTimeoutError, get_step_timeout_seconds
from fleetgrad.server.learner.worker import StepError, StepWorker
from fleetgrad.server.pacing import detect_starvation
from fleetgrad.server.peer_tasks import run_peer_tasks
from fleetgrad.server.replica_history import create_replica_history
from fleetgrad.server.round_clock import get_round_wall_seconds
from fleetgrad.server.runtime import create_argument_parser, run_process
from fleetgrad.server.server_keys import exit_at_replacement, wait_for_current_key
from fleetgrad.storage.commit_log import CommitLog

WITHDRAWAL_SECONDS = 2 * TAKEOVER_SECONDS
"""How long a failed learner stays out of the election, so that another replica takes over."""
MIN_RELOCATION_ROUND_TRIP_SECONDS = 0.015
MIN_HEALTHY_ROUND_COUNT = 10
"""As a standby without a failure, before a learner replaces a distant leader. One that fails only as the
leader thus delays at most one round in this many."""
MAX_RELOCATION_PREPARATION_SHARE = 0.25
"""Of a round. A slower learner may not have prepared the step, and must first start its processes."""

logger = logging.getLogger(__name__)


async def _run_terms(create_election: Callable[[], LearnerElection], service: LearnerService) -> None:
    while True:
        try:
            with create_election() as election:
                await service.close_rounds(election)
        except (StepError, StepTimeoutError) as error:
            logger.error("leaving the election: %s", error)
            await asyncio.sleep(WITHDRAWAL_SECONDS)
            if isinstance(error, StepTimeoutError):
                os._exit(1)  # an ordinary exit would join the stuck thread


async def serve_learner(config: ReplicaConfig) -> None:
    follower = ArchiveFollower(config.archive_path)
    server_private_key = await wait_for_current_key(config, follower)
    exit_at_replacement(follower)
    secrets = open_secrets(follower.state, server_private_key)
    learner = JobLearner(config, follower, secrets.learner_secret)
    mirror = PendingMirror(follower.archive, server_private_key)
    worker = StepWorker(
        config.archive_path, learner, secrets.create_slot_assigner(), create_replica_history(config)
    )

    def list_gateway_urls() -> list[str]:
        peers = config.apply_membership(follower.state.membership).peers
        urls = [replica.format_url(port) for replica in peers for port in replica.gateway_ports]
        return [*urls, *map(config.format_local_url, config.address.gateway_ports)]

    def create_heartbeat(starts_work: bool = False) -> Heartbeat:
        is_busy = starts_work or worker.is_busy or learner.is_loading
        timeout_seconds = get_step_timeout_seconds(follower.state) if is_busy else HANG_TIMEOUT_SECONDS
        return Heartbeat(timeout_seconds, worker.describe_failure(follower.state))

    worker.on_call = learner.on_load = lambda: send_heartbeat(create_heartbeat(starts_work=True))

    def get_priority() -> int:
        if worker.describe_failure(follower.state):
            return 0
        return sum(mirror.is_reachable.get(url, False) for url in list_gateway_urls())

    def may_relocate_from(leader_name: str) -> bool:
        peers = config.apply_membership(follower.state.membership).peers
        urls = [
            peer.format_url(port) for peer in peers if peer.name == leader_name for port in peer.gateway_ports
        ]
        round_trip_seconds = min(map(mirror.get_round_trip_seconds, urls), default=0.0)
        # The response time of its own gateway includes the delays of this process.
        round_trip_seconds -= mirror.get_round_trip_seconds(
            config.format_local_url(config.address.gateway_ports[0])
        )
        round_count = follower.state.round_index - worker.failed_round_index
        return (
            round_trip_seconds >= MIN_RELOCATION_ROUND_TRIP_SECONDS
            and round_count >= MIN_HEALTHY_ROUND_COUNT
            and worker.last_preparation_seconds
            < MAX_RELOCATION_PREPARATION_SHARE * get_round_wall_seconds(follower.state)
            and not detect_starvation()
        )

    def create_election() -> LearnerElection:
        return LearnerElection(
            config,
            lambda index: follower.state.head_index >= index,
            get_priority,
            may_relocate_from,
            lambda: MIN_HEALTHY_ROUND_COUNT * get_round_wall_seconds(follower.state),
        )

    async with (
        create_session(config) as session,
        contextlib.AsyncExitStack() as cleanup,
        asyncio.TaskGroup() as tasks,
    ):
        cleanup.callback(worker.close)
        # An environment's native call can keep the GIL, so that no timeout within this process expires.
        tasks.create_task(send_heartbeats(create_heartbeat))
        await learner.load_or_exit()
        service = LearnerService(
            follower,
            CommitLog(create_local_etcd_client(config, session)),
            CandidateCollector(session, list_gateway_urls, mirror.get_round_trip_seconds),
            mirror,
            worker,
        )
        tasks.create_task(follower.poll_archive(0.01))
        tasks.create_task(learner.follow_updates())
        tasks.create_task(run_peer_tasks(list_gateway_urls, lambda url: mirror.poll_gateway(session, url)))
        tasks.create_task(_run_terms(create_election, service))


def main() -> None:
    config = load_replica_config(create_argument_parser(__doc__).parse_args().config)
    run_process(config.name, "learner", lambda: serve_learner(config))


if __name__ == "__main__":
    main()
