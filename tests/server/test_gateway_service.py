import asyncio
import contextlib

import pytest

from fleetgrad.coordinator.gateway import Gateway
from fleetgrad.protocol.messages import Fetch, OutcomeCode, RefusalReason
from fleetgrad.server.follower import ArchiveFollower
from fleetgrad.server.gateway.service import GatewayService
from fleetgrad.storage.commit_log import NoQuorumError
from tests.coordinator.harness import SERVER_PRIVATE_KEY, Coordinator
from tests.server.harness import await_condition, run_in_background


class ManualLog:
    """Each confirmation waits until the test gives its result."""

    def __init__(self):
        self.confirmations = asyncio.Queue()

    async def confirm_head(self, timeout_seconds):
        result = asyncio.get_running_loop().create_future()
        self.confirmations.put_nowait(result)
        return await result


class Worker:
    def __init__(self, path):
        self.coordinator = Coordinator(path=path)
        self.client = self.coordinator.clients[0]
        self.log = ManualLog()
        self.follower = ArchiveFollower(path)
        self.service = GatewayService(self.follower, self.log, SERVER_PRIVATE_KEY)

    def send_request(self, **fields):
        replies = []
        datagram = self.client.seal(self.client.encode(**fields))
        self.service.receive_datagram(datagram, "host", lambda d: replies.extend(self.client.open(d)), True)
        return replies

    async def confirm_head(self):
        (await self.log.confirmations.get()).set_result(self.coordinator.state.head_index)

    @contextlib.asynccontextmanager
    async def run_service(self):
        async with run_in_background(self.service.serve_batches()):
            yield


@pytest.fixture
def worker(tmp_path):
    return Worker(tmp_path / "archive.sqlite")


def test_request_is_not_answered_by_a_confirmation_that_started_before_it(worker):
    async def run_test():
        async with worker.run_service():
            earlier_confirmation = await worker.log.confirmations.get()
            replies = worker.send_request(fetch=Fetch(0))
            earlier_confirmation.set_result(worker.coordinator.state.head_index)
            confirmation = await worker.log.confirmations.get()
            assert replies == []
            worker.coordinator.commit_versions(2)
            confirmation.set_result(worker.coordinator.state.head_index)
            await await_condition(lambda: replies)
        assert replies[0].part.target_version == 2

    asyncio.run(run_test())


def test_lost_majority_refuses_batched_waiting_and_new_requests_until_it_returns(worker):
    async def run_test():
        submission = worker.client.create_submission()
        waiting_replies = worker.send_request(submission=submission, waits_for_outcome=True)
        async with worker.run_service():
            await worker.confirm_head()
            confirmation = await worker.log.confirmations.get()
            batched_replies = worker.send_request(fetch=Fetch(0))
            assert waiting_replies == []
            confirmation.set_exception(NoQuorumError())
            await await_condition(lambda: waiting_replies)
            for replies in (waiting_replies, batched_replies, worker.send_request(fetch=Fetch(0))):
                assert [reply.reason for reply in replies] == [RefusalReason.NO_QUORUM]
            await worker.confirm_head()
            confirmation = await worker.log.confirmations.get()
            replies = worker.send_request(submission=submission)
            confirmation.set_result(1)
            await worker.confirm_head()
            await await_condition(lambda: replies)
        assert replies[0].outcomes[0].code == OutcomeCode.PENDING

    asyncio.run(run_test())


def test_archive_behind_the_confirmed_head_refuses_instead_of_serving_an_old_version(worker):
    async def run_test():
        replies = worker.send_request(fetch=Fetch(0))
        async with worker.run_service():
            (await worker.log.confirmations.get()).set_result(worker.coordinator.state.head_index + 1)
            await await_condition(lambda: replies)
        assert replies[0].reason == RefusalReason.CATCHING_UP

    asyncio.run(run_test())


def test_defect_in_one_answer_does_not_stop_the_worker(worker, monkeypatch):
    answer = Gateway.answer

    def answer_with_defect(gateway, batch, now):
        if batch[0].request.recovers_sequence:
            raise OverflowError
        answer(gateway, batch, now)

    async def run_test():
        failed_replies = worker.send_request(recovers_sequence=True)
        replies = worker.send_request(fetch=Fetch(0))
        async with worker.run_service():
            await worker.confirm_head()
            await await_condition(lambda: replies)
        assert (failed_replies, replies[0].part.target_version) == ([], 0)

    monkeypatch.setattr(Gateway, "answer", answer_with_defect)
    asyncio.run(run_test())
