import asyncio
import contextlib
import math
import time
from unittest.mock import Mock, patch

import numpy as np
import pytest
from msgspec.structs import replace

from fleetgrad.coordinator.batches import Arrival, create_arrivals
from fleetgrad.coordinator.entries import Enrolment, Revocation
from fleetgrad.coordinator.outcomes import Outcomes
from fleetgrad.coordinator.sessions import SessionTable
from fleetgrad.coordinator.updates import UpdateSource
from fleetgrad.native.datagrams import HOST, ROUTE
from fleetgrad.protocol.messages import Fetch, OutcomeCode, Query, RefusalReason
from fleetgrad.server.devices.contact_ring import ContactWriter
from fleetgrad.server.follower import ArchiveFollower
from fleetgrad.server.gateway.service import GatewayService
from fleetgrad.server.gateway.time_slice import SLICE_SECONDS
from fleetgrad.storage.archive import Archive, DamagedArchiveError
from fleetgrad.storage.commit_log import NoQuorumError
from tests.coordinator.harness import SERVER_PRIVATE_KEY, Client, Coordinator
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
        self.replies = []
        """To all requests, in the order of their sending."""
        self.follower = ArchiveFollower(path)
        self.service = GatewayService(
            self.follower,
            self.log,
            SERVER_PRIVATE_KEY,
            ContactWriter(path.with_name("contacts"), "replica-0"),
            "",
        )

    def admit_datagram(self, datagram, host, send, has_connection):
        arrival = Arrival(datagram, host, send, time.monotonic(), has_connection)
        self.service._admit_arrivals(create_arrivals([arrival]))

    def send_request(self, receive=None, **fields):
        replies, client = [], self.client

        def record_replies(datagrams):
            replies.extend(client.open(datagrams))
            self.replies += client.open(datagrams)

        receive = receive or self.admit_datagram
        receive(client.seal(client.encode(**fields)), "host", record_replies, True)
        return replies

    async def confirm_head(self):
        (await self.log.confirmations.get()).set_result(self.coordinator.state.head_index)

    async def confirm_heads(self):
        while True:
            await self.confirm_head()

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


def test_only_a_fetch_that_needs_a_cookie_is_answered_without_a_confirmation(worker):
    def receive(datagram, host, send, _):
        worker.admit_datagram(datagram, host, send, False)

    [refusal] = worker.send_request(receive, fetch=Fetch(0))
    assert refusal.reason == RefusalReason.ADDRESS_UNVALIDATED
    worker.send_request(receive, fetch=Fetch(0), cookie=refusal.cookie)
    worker.send_request(receive, fetch=Fetch(0), queries=(Query(1, bytes(8)),))
    worker.send_request(receive, is_poll=True)
    worker.coordinator.commit(Revocation([worker.client.agent_index]))
    worker.follower.refresh_state()
    worker.send_request(receive, fetch=Fetch(0))
    assert worker.replies == [refusal]


def test_socket_is_not_read_while_the_unconfirmed_requests_are_at_their_limit(worker, monkeypatch):
    async def run_test():
        datagrams = [client.seal(client.encode()) for client in worker.coordinator.clients[:2]]
        reception = asyncio.create_task(
            worker.service.admission.receive_batch(datagrams, np.zeros(2, ROUTE), np.zeros(2, HOST))
        )
        worker.service.responder.transmit_replies = lambda replies, _: sent.extend(replies.list_datagrams())
        await await_condition(lambda: len(worker.service.admission))
        assert not reception.done()
        async with worker.run_service(), run_in_background(worker.confirm_heads()):
            await reception
            await await_condition(lambda: sum(map(len, sent)) == 2)

    sent = []
    monkeypatch.setattr("fleetgrad.server.gateway.admission._MAX_READ_BACKLOG", 2)
    asyncio.run(run_test())


def test_defect_in_one_answer_does_not_stop_the_worker(worker, monkeypatch):
    async def run_test():
        failed_replies = worker.send_request(recovers_sequence=True)
        replies = worker.send_request(fetch=Fetch(0))
        async with worker.run_service():
            await worker.confirm_head()
            await await_condition(lambda: replies)
        assert (failed_replies, replies[0].part.target_version) == ([], 0)

    monkeypatch.setattr(Outcomes, "find_highest_sequence", Mock(side_effect=OverflowError))
    asyncio.run(run_test())


def test_failed_allocation_in_an_answer_ends_the_worker(worker, monkeypatch):
    """halfway-2: it can interrupt any update of the worker's state."""

    async def run_test():
        worker.send_request(recovers_sequence=True)
        with pytest.raises(MemoryError):
            worker.service._answer_exchanges(worker.service._gateway.take_unconfirmed(), None)

    monkeypatch.setattr(Outcomes, "find_highest_sequence", Mock(side_effect=MemoryError))
    asyncio.run(run_test())


def test_request_with_a_session_passes_waiting_first_contacts(worker):
    async def run_test():
        worker.send_request()
        replies = []
        for client in reversed(worker.coordinator.clients):
            worker.client = client
            replies.append(worker.send_request(worker.service.admission.receive_datagram))
        async with worker.run_service(), run_in_background(worker.confirm_heads()):
            await await_condition(lambda: all(replies))
        assert worker.replies[1:] == [reply for [reply] in [replies[-1], *replies[:-1]]]  # cookies differ

    asyncio.run(run_test())


@pytest.mark.parametrize("request_count", [1, 2])
def test_only_a_large_batch_is_admitted_before_the_next_confirmation(worker, monkeypatch, request_count):
    async def run_test():
        admission = worker.service.admission
        admission.next_confirmation_time = math.inf
        for _ in range(request_count):
            worker.send_request(admission.receive_datagram)
        async with run_in_background(admission.admit_arrivals()):
            await asyncio.sleep(0)
            assert len(admission) == (1 if request_count == 1 else 0)

    monkeypatch.setattr("fleetgrad.server.gateway.admission._MIN_EARLY_BATCH_SIZE", 2)
    asyncio.run(run_test())


def test_confirmation_covers_the_socket_and_its_first_contacts(worker):
    admission, datagrams = worker.service.admission, [worker.client.seal(worker.client.encode())]
    admission.read_datagrams = lambda: (datagrams, np.zeros(1, ROUTE), np.zeros(1, HOST))
    admission.admit_next_batch()
    assert (len(admission), worker.service._gateway.unconfirmed_count) == (0, 1)


def test_full_queue_of_first_contacts_drops_only_further_first_contacts(worker, monkeypatch):
    async def run_test():
        receive, drops = worker.service.admission.receive_datagram, []
        online_client, queued_client, dropped_client = worker.coordinator.clients[:3]
        worker.send_request()
        worker.client = queued_client
        queued_replies = worker.send_request(receive, fetch=Fetch(0))
        receive(dropped_client.seal(dropped_client.encode()), "host", drops.append, True)
        worker.service.admission.admit_next_batch()
        assert drops == [[]]
        worker.client = online_client
        online_replies = worker.send_request(receive, fetch=Fetch(0))
        async with worker.run_service(), run_in_background(worker.confirm_heads()):
            await await_condition(lambda: queued_replies and online_replies)
        assert (queued_replies[0].part.target_version, online_replies[0].part.target_version) == (0, 0)

    monkeypatch.setattr("fleetgrad.server.gateway.admission.MAX_FIRST_CONTACTS", 1)
    asyncio.run(run_test())


def test_unknown_agent_ids_are_dropped_with_one_query_per_batch(worker):
    async def run_test():
        receive, drops = worker.service.admission.receive_datagram, []
        stranger = Client(worker.coordinator, "not-enrolled")
        for datagram in [b"no header", *[stranger.seal(stranger.encode())] * 640]:
            receive(datagram, "host", drops.append, False)
        replies = worker.send_request(receive, fetch=Fetch(0))
        async with worker.run_service(), run_in_background(worker.confirm_heads()):
            await await_condition(lambda: replies)
        assert (drops, replies[0].part.target_version) == ([[]] * 641, 0)

    agents = worker.follower.archive.agents
    with patch.object(agents, "find_agents", wraps=agents.find_agents) as find_agents:
        asyncio.run(run_test())
    assert [len(call.args[1]) for call in find_agents.call_args_list] == [64] * 10 + [1]


def test_first_request_is_served_if_the_archive_gets_its_enrolment_only_afterwards(worker):
    async def run_test():
        worker.client = Client(worker.coordinator, "new-device")
        async with worker.run_service():
            replies = worker.send_request(worker.service.admission.receive_datagram, fetch=Fetch(0))
            await await_condition(lambda: not len(worker.service.admission))
            worker.coordinator.commit(Enrolment([worker.client.device]))
            async with run_in_background(worker.confirm_heads()):
                await await_condition(lambda: replies)
        assert replies[0].part.target_version == 0

    asyncio.run(run_test())


@pytest.mark.parametrize("is_key_enrolled", [True, False])
def test_request_with_a_new_key_is_decided_by_the_confirmed_head(worker, is_key_enrolled):
    async def run_test():
        client, responses = worker.client, []
        old_device = replace(
            client.device, public_key=Client(worker.coordinator, "old-key").device.public_key
        )
        worker.coordinator.commit(Enrolment([old_device]))
        assert await worker.follower.wait_for_index(worker.coordinator.state.head_index, 1)
        async with worker.run_service():
            datagram = client.seal(client.encode(fetch=Fetch(0)))
            worker.service.admission.receive_datagram(datagram, "host", responses.append, True)
            await await_condition(lambda: not len(worker.service.admission))
            worker.coordinator.commit(Enrolment([client.device if is_key_enrolled else old_device]))
            async with run_in_background(worker.confirm_heads()):
                await await_condition(lambda: responses)
        [datagrams] = responses
        versions = [reply.part.target_version for reply in client.open(datagrams)]
        assert versions == ([0] if is_key_enrolled else [])

    asyncio.run(run_test())


@pytest.mark.parametrize(
    ("owner", "method_name"), [(SessionTable, "_derive_keys"), (UpdateSource, "find_parts")]
)
def test_other_tasks_run_between_slow_admissions_and_answers(tmp_path, monkeypatch, owner, method_name):
    method, events = getattr(owner, method_name), []

    def call_slowly(*arguments):
        events.append("request")
        asyncio.get_running_loop().call_soon(events.append, "other task")
        time.sleep(SLICE_SECONDS)
        return method(*arguments)

    async def run_test():
        for client in worker.coordinator.clients:
            worker.client = client
            worker.send_request(worker.service.admission.receive_datagram, fetch=Fetch(0))
        async with worker.run_service(), run_in_background(worker.confirm_heads()):
            await await_condition(lambda: len(events) == 2 * len(worker.coordinator.clients))
        assert events == ["request", "other task"] * len(worker.coordinator.clients)

    monkeypatch.setattr("fleetgrad.server.gateway.admission._LOOKUP_BATCH_SIZE", 1)
    monkeypatch.setattr(owner, method_name, call_slowly)
    worker = Worker(tmp_path / "archive.sqlite")
    asyncio.run(run_test())


def test_other_tasks_run_between_the_acknowledgements_of_a_round(worker, monkeypatch):
    answer, events = Outcomes.list_outcomes, []

    def answer_slowly(*arguments):
        events.append("acknowledgement")
        asyncio.get_running_loop().call_soon(events.append, "other task")
        time.sleep(SLICE_SECONDS)
        return answer(*arguments)

    async def run_test():
        clients = worker.coordinator.clients
        for client in clients:
            worker.client = client
            worker.send_request(submission=client.create_submission(), waits_for_outcome=True)
        worker.send_request()
        async with worker.run_service(), run_in_background(worker.confirm_heads()):
            await await_condition(lambda: worker.replies)
            worker.coordinator.close_round()
            monkeypatch.setattr(Outcomes, "list_outcomes", answer_slowly)
            await await_condition(lambda: len(events) == 2 * len(clients))
        assert events == ["acknowledgement", "other task"] * len(clients)
        assert len(worker.replies) == 1 + len(clients)

    asyncio.run(run_test())


def delay_old_fetches(monkeypatch, seconds):
    find_parts = UpdateSource.find_parts

    def find_parts_slowly(source, fetch, max_count):
        time.sleep(seconds if fetch.target_version else 0)
        return find_parts(source, fetch, max_count)

    monkeypatch.setattr(UpdateSource, "find_parts", find_parts_slowly)


def test_honest_requests_pass_a_backlog_of_expensive_fetches(worker, monkeypatch):
    async def run_test():
        worker.coordinator.commit_versions(5)
        flooder, downloader, follower = worker.coordinator.clients[:3]
        requests = [(flooder, Fetch(1, 3))] * 20 + [(downloader, Fetch(1, 4)), (follower, Fetch(4))]
        for client, fetch in requests:
            worker.client = client
            worker.send_request(fetch=fetch)
        async with worker.run_service():
            await worker.confirm_head()
            await await_condition(lambda: len(worker.replies) == len(requests))
        assert [reply.part.target_version for reply in worker.replies[:3]] == [5, 3, 4]

    delay_old_fetches(monkeypatch, 0.003)
    asyncio.run(run_test())


def test_device_with_expensive_queries_loses_its_priority(worker, monkeypatch):
    async def run_test():
        for _ in range(20):
            worker.send_request(queries=(Query(1, bytes(8)),))
        worker.client = worker.coordinator.clients[1]
        worker.send_request()
        async with worker.run_service():
            await worker.confirm_head()
            await await_condition(lambda: len(worker.replies) == 21)
        assert [len(reply.outcomes) for reply in worker.replies].index(0) <= 6

    monkeypatch.setattr(Archive, "find_decision", lambda *_: time.sleep(0.003))
    asyncio.run(run_test())


@pytest.mark.parametrize("reason", [RefusalReason.OVERLOADED, RefusalReason.NO_QUORUM])
def test_backlog_is_refused_after_its_timeout_or_without_a_majority(worker, monkeypatch, reason):
    async def run_test():
        worker.coordinator.commit_versions(5)
        for _ in range(60):
            worker.send_request(fetch=Fetch(1, 3))
        async with worker.run_service():
            await worker.confirm_head()
            if reason == RefusalReason.NO_QUORUM:
                (await worker.log.confirmations.get()).set_exception(NoQuorumError())
            await await_condition(lambda: len(worker.replies) == 60)
        assert worker.replies[-1].reason == reason

    if reason == RefusalReason.OVERLOADED:
        monkeypatch.setattr("fleetgrad.server.gateway.service.MAX_QUEUE_SECONDS", 0.1)
    delay_old_fetches(monkeypatch, 0.03)
    asyncio.run(run_test())


@pytest.mark.parametrize("is_damaged", [False, True])
def test_lost_decision_ends_the_worker_without_an_answer(worker, is_damaged):
    """No archiver runs, so no repair can precede the query."""
    worker.client.submit(submission := worker.client.create_submission())
    worker.coordinator.close_round()
    worker.coordinator.commit_versions(1)

    async def run_test():
        async with worker.run_service(), run_in_background(worker.confirm_heads()):
            worker.send_request(fetch=Fetch(0))
            await await_condition(lambda: worker.replies)
            if is_damaged:
                statement = "DELETE FROM entries WHERE entry_index IN (SELECT entry_index FROM versions)"
                assert worker.coordinator.archive.connection.execute(statement).rowcount == 2
            worker.send_request(queries=(Query(submission.sequence, submission.compute_digest()),))
            await await_condition(lambda: len(worker.replies) == 2)

    if is_damaged:
        with pytest.RaisesGroup(DamagedArchiveError, flatten_subgroups=True, allow_unwrapped=True):
            asyncio.run(run_test())
    else:
        asyncio.run(run_test())
    codes = [outcome.code for reply in worker.replies for outcome in reply.outcomes]
    assert codes == ([] if is_damaged else [OutcomeCode.APPLIED])


def send_first_contacts(worker, clients):
    """Queue each request in a batch of its own. Return the lists of their replies."""
    admission, replies = worker.service.admission, []
    for worker.client in clients:
        replies.append(worker.send_request(admission.receive_datagram, fetch=Fetch(0)))
        admission._take_known_arrivals()
    return replies


@pytest.mark.parametrize(
    ("limit_name", "limit", "expected_indexes"),
    [("MAX_FIRST_CONTACTS", 3, [2, 1, 0]), ("MAX_FIRST_CONTACTS", 2, [2, 1]), ("time", None, [2, 1])],
)
def test_newest_first_contacts_are_admitted_first(worker, monkeypatch, limit_name, limit, expected_indexes):
    async def run_test():
        async with worker.run_service(), run_in_background(worker.confirm_heads()):
            await await_condition(lambda: len(worker.replies) == len(expected_indexes))
        assert worker.replies == [replies[index][0] for index in expected_indexes]  # cookies differ
        assert not len(worker.service.admission)

    clients = worker.coordinator.clients
    with monkeypatch.context() as context:
        if limit_name == "time":
            context.setattr(time, "monotonic", Mock(return_value=time.monotonic() - 11))
        else:
            monkeypatch.setattr(f"fleetgrad.server.gateway.admission.{limit_name}", limit)
        replies = send_first_contacts(worker, clients[:1])
    replies += send_first_contacts(worker, clients[1:3])
    asyncio.run(run_test())
    assert worker.service._gateway.counters["dropped_first_contact"] == 3 - len(expected_indexes)


@pytest.mark.parametrize("pause_seconds", [math.inf, 0.0])
def test_first_contacts_wait_for_confirmed_requests_until_a_timeout(worker, monkeypatch, pause_seconds):
    async def run_test():
        admission, clients = worker.service.admission, worker.coordinator.clients
        worker.send_request(admission.receive_datagram, fetch=Fetch(0))
        admission.admit_next_batch()
        replies = [worker.send_request(fetch=Fetch(0)) for _ in range(10)]
        send_first_contacts(worker, clients[1:2])
        answers = asyncio.create_task(worker.service._answer_batch(gateway.take_unconfirmed(), None))
        async with run_in_background(admission.admit_arrivals()):
            await await_condition(lambda: not len(admission))
            await answers
        assert all(replies)

    def find_agents(*arguments):
        reply_counts.append(len(worker.replies))
        return original_find_agents(*arguments)

    gateway, agents, reply_counts = worker.service._gateway, worker.follower.archive.agents, []
    original_find_agents = agents.find_agents
    monkeypatch.setattr(agents, "find_agents", find_agents)
    monkeypatch.setattr("fleetgrad.server.gateway.service.count_slice_rows", lambda *_: 1)
    monkeypatch.setattr("fleetgrad.server.gateway.admission._MAX_LOOKUP_PAUSE_SECONDS", pause_seconds)
    asyncio.run(run_test())
    assert (reply_counts[-1] == 11) == (pause_seconds == math.inf)
