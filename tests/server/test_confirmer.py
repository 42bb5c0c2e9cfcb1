import asyncio
import contextlib
import os
import random

import pytest

from fleetgrad.protocol.messages import Fetch
from fleetgrad.server import worker_channels
from fleetgrad.server.gateway import confirmer as confirmer_module
from fleetgrad.server.gateway.confirmer import HeadConfirmer
from fleetgrad.storage.commit_log import NoQuorumError
from tests.server.harness import await_condition, run_in_background
from tests.server.test_gateway_service import ManualLog, Worker

NEVER_SECONDS = 3600


@pytest.fixture
def channels():
    channels = worker_channels.create_channels(3)
    yield channels
    for worker_ends in channels:
        for channel in worker_ends.values():
            channel.close()


@pytest.fixture
def without_timeouts(monkeypatch):
    monkeypatch.setattr(confirmer_module, "_COLLECTION_SECONDS", NEVER_SECONDS)
    monkeypatch.setattr(confirmer_module, "_DELEGATION_MARGIN_SECONDS", NEVER_SECONDS)


def create_confirmers(channels):
    logs = [ManualLog() for _ in channels]
    return logs, [HeadConfirmer(log, ends, 1.0) for log, ends in zip(logs, channels, strict=True)]


def run_confirmers(*confirmers):
    return run_in_background(*(confirmer.serve_confirmations() for confirmer in confirmers))


def start_calls(confirmers):
    return asyncio.gather(*(confirmer.confirm_head() for confirmer in confirmers))


def test_one_proposal_covers_all_workers_but_no_later_call(channels, without_timeouts):
    async def run_test():
        logs, confirmers = create_confirmers(channels)
        async with run_confirmers(*confirmers):
            first_calls = start_calls(confirmers)
            first_proposal = await logs[0].confirmations.get()
            second_calls = start_calls(confirmers)
            second_proposal = await logs[0].confirmations.get()
            first_proposal.set_result(5)
            assert await first_calls == [5, 5, 5]
            second_proposal.set_result(6)
            assert await second_calls == [6, 6, 6]
        assert [log.confirmations.qsize() for log in logs] == [0, 0, 0]

    asyncio.run(run_test())


def test_later_proposal_covers_the_calls_of_a_lost_one(channels, without_timeouts):
    async def run_test():
        logs, confirmers = create_confirmers(channels)
        async with run_confirmers(*confirmers):
            first_calls = start_calls(confirmers)
            await logs[0].confirmations.get()
            second_calls = start_calls(confirmers)
            (await logs[0].confirmations.get()).set_result(6)
            assert await first_calls == await second_calls == [6, 6, 6]

    asyncio.run(run_test())


def test_restarted_worker_ignores_the_result_for_its_predecessor(channels, monkeypatch):
    async def run_test():
        logs, (proposer, predecessor, _) = create_confirmers(channels)
        successor = HeadConfirmer(logs[1], channels[1], 1.0)
        async with run_confirmers(proposer, successor):
            earlier_call = asyncio.create_task(predecessor.confirm_head())
            earlier_proposal = await logs[0].confirmations.get()
            call = asyncio.create_task(successor.confirm_head())
            proposal = await logs[0].confirmations.get()
            earlier_proposal.set_result(5)
            proposal.set_result(6)
            assert await call == 6
        earlier_call.cancel()

    monkeypatch.setattr(confirmer_module, "_DELEGATION_MARGIN_SECONDS", NEVER_SECONDS)
    asyncio.run(run_test())


def test_worker_proposes_while_the_proposer_is_paused_and_delegates_again_afterwards(channels, monkeypatch):
    async def run_test():
        logs, (proposer, worker, _) = create_confirmers(channels)
        async with run_confirmers(worker):
            for head_index in range(1000):  # more tickets than the channel holds
                call = asyncio.create_task(worker.confirm_head())
                (await logs[1].confirmations.get()).set_result(head_index)
                assert await call == head_index
                monkeypatch.setattr(confirmer_module, "_DELEGATION_MARGIN_SECONDS", NEVER_SECONDS)
            async with run_confirmers(proposer):
                (await logs[0].confirmations.get()).set_result(1000)
                await await_condition(lambda: not worker._is_proposer_late)
                call = asyncio.create_task(worker.confirm_head())
                (await logs[0].confirmations.get()).set_result(1001)
                assert await call == 1001
        assert [log.confirmations.qsize() for log in logs] == [0, 0, 0]

    asyncio.run(run_test())


@pytest.mark.parametrize("head_index", [None, 7])
def test_only_its_own_proposal_tells_a_worker_that_the_majority_is_lost(channels, head_index):
    async def run_test():
        logs, (proposer, worker, _) = create_confirmers(channels)
        async with run_confirmers(proposer, worker):
            call = asyncio.create_task(worker.confirm_head())
            (await logs[0].confirmations.get()).set_exception(NoQuorumError())
            proposal = await logs[1].confirmations.get()
            proposal.set_result(head_index) if head_index else proposal.set_exception(NoQuorumError())
            assert await call == head_index

    asyncio.run(run_test())


@pytest.mark.parametrize("seed", range(5))
def test_every_result_covers_the_entries_before_its_call(channels, monkeypatch, seed):
    """Each call follows a new entry, and a proposal returns the head at its start."""
    rng, results = random.Random(seed), []

    class DelayedLog:
        head_index = 0

        async def confirm_head(self, timeout_seconds):
            head_index = self.head_index
            await asyncio.sleep(0.03 * rng.random() ** 4)
            if rng.random() < 0.1:
                raise NoQuorumError()
            return head_index

    async def call_confirmer(confirmer):
        min_index = log.head_index = log.head_index + 1
        results.append((min_index, await confirmer.confirm_head()))

    async def run_worker(worker_ends):
        for _ in range(5):  # restarts
            confirmer = HeadConfirmer(log, worker_ends, 1.0)
            async with run_confirmers(confirmer):
                calls = []
                for _ in range(20):
                    calls.append(asyncio.create_task(call_confirmer(confirmer)))
                    await asyncio.sleep(0.004 * rng.random())
                await calls[-5]
                for call in calls:
                    call.cancel()
            await asyncio.sleep(0.03 * rng.random())

    async def run_test():
        await asyncio.gather(*map(run_worker, channels))

    log = DelayedLog()
    monkeypatch.setattr(confirmer_module, "_DELEGATION_MARGIN_SECONDS", 0.01)
    asyncio.run(run_test())
    confirmed = [(min_index, head_index) for min_index, head_index in results if head_index is not None]
    assert len(confirmed) >= 100
    assert [(min_index, head_index) for min_index, head_index in confirmed if head_index < min_index] == []


def test_inherited_channel_reaches_the_other_worker(channels, monkeypatch):
    monkeypatch.delenv(worker_channels.CHANNELS_VARIABLE, raising=False)
    assert worker_channels.open_inherited_channels() == {}
    copy = channels[2][0].dup()
    monkeypatch.setenv(worker_channels.CHANNELS_VARIABLE, worker_channels.encode_channels({0: copy}))
    copy.detach()
    with contextlib.closing(worker_channels.open_inherited_channels()[0]) as channel:
        channel.send(message := os.urandom(8))
    assert channels[0][2].recv(8) == message


def create_distant_worker(tmp_path, monkeypatch, round_trip_seconds):
    monkeypatch.setattr(HeadConfirmer, "round_trip_seconds", round_trip_seconds)
    monkeypatch.setattr("fleetgrad.server.pacing.detector.detect_starvation", lambda: False)
    return Worker(tmp_path / "archive.sqlite")


@pytest.mark.parametrize(
    ("round_trip_seconds", "expected"), [(0, 0.06), (0.035, 0.06), (0.065, 0.03), (0.09, 0.02), (9, 0.06)]
)
def test_interval_shrinks_with_the_distance(tmp_path, monkeypatch, round_trip_seconds, expected):
    worker = create_distant_worker(tmp_path, monkeypatch, round_trip_seconds)
    worker.service._time_scale = 1
    assert worker.service._choose_interval_seconds() == pytest.approx(expected)


def test_distant_worker_overlaps_confirmations_and_answers_each_batch_from_its_own(tmp_path, monkeypatch):
    async def run_test():
        first_replies = worker.send_request(fetch=Fetch(0))
        async with worker.run_service():
            first_confirmation = await worker.log.confirmations.get()
            second_replies = worker.send_request(fetch=Fetch(0))
            second_confirmation = await worker.log.confirmations.get()
            first_confirmation.set_result(worker.coordinator.state.head_index)
            await await_condition(lambda: first_replies)
            assert second_replies == []
            worker.coordinator.commit_versions(1)
            second_confirmation.set_result(worker.coordinator.state.head_index)
            await await_condition(lambda: second_replies)
        assert [reply.part.target_version for reply in worker.replies] == [0, 1]

    worker = create_distant_worker(tmp_path, monkeypatch, NEVER_SECONDS)
    asyncio.run(run_test())


@pytest.mark.parametrize(("round_trip_seconds", "max_count"), [(0, 1), (NEVER_SECONDS, 8)])
def test_unanswered_confirmations_are_bounded(tmp_path, monkeypatch, round_trip_seconds, max_count):
    async def run_test():
        async with worker.run_service():
            await await_condition(lambda: worker.log.confirmations.qsize() >= max_count)
            for _ in range(10):
                worker.send_request(fetch=Fetch(0))
                await asyncio.sleep(0.03)
        assert worker.log.confirmations.qsize() == max_count

    monkeypatch.setattr("fleetgrad.server.gateway.service.IDLE_CONFIRMATION_INTERVAL_SECONDS", 0)
    worker = create_distant_worker(tmp_path, monkeypatch, round_trip_seconds)
    asyncio.run(run_test())
