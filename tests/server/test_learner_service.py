import asyncio
import dataclasses
import threading
import time
from types import SimpleNamespace

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as LocalServer
from msgspec.structs import replace

from fleetgrad.coordinator.entries import Enrolment, OperatorPause, Reconfiguration, Revocation
from fleetgrad.coordinator.manifest import decode_manifest
from fleetgrad.coordinator.pending import Candidate
from fleetgrad.coordinator.rounds import compute_round
from fleetgrad.protocol.messages import OutcomeCode
from fleetgrad.server.connections import create_document_response
from fleetgrad.server.follower import ArchiveFollower
from fleetgrad.server.gateway.peer_api import CANDIDATES_PATH
from fleetgrad.server.learner import candidates, service
from fleetgrad.server.learner.mirror import PendingMirror
from fleetgrad.server.learner.worker import StepError, StepWorker
from tests.coordinator.harness import (
    OUTLIER_VALUE,
    SERVER_PRIVATE_KEY,
    SLOTS,
    Client,
    Coordinator,
    ThresholdLearner,
)
from tests.server.harness import MemoryLog, await_condition, find_free_port, run_in_background


class CountingLearner(ThresholdLearner):
    step_count = 0

    def before_step(self):
        pass

    def prepare_rows(self, context, base_versions):
        self.prepared_versions = base_versions
        raise ValueError

    def compute_step(self, context, batch):
        self.step_count += 1
        self.before_step()
        return super().compute_step(context, batch)


class Replica:
    """A learner service whose gateways hold one submission of each of five agents."""

    def __init__(self, path, round_seconds=0.05):
        self.coordinator = Coordinator(path=path, round_seconds=round_seconds)
        for client in self.coordinator.clients:
            client.submit(client.create_submission())
        self.log = MemoryLog(self.coordinator.archive)
        self.learner = CountingLearner()
        self.election = SimpleNamespace(
            is_leader=True, is_leader_suspected=False, list_suspected_gateway_urls=lambda _: []
        )
        self.late_count = 0
        """How many of the candidates come from a gateway that answers late."""
        self._follower = ArchiveFollower(path)
        self.mirror = PendingMirror(self._follower.archive, SERVER_PRIVATE_KEY)
        self._service = service.LearnerService(
            self._follower, self.log, self, self.mirror, StepWorker(path, self.learner, SLOTS)
        )

    async def collect_candidates(self, state, suspected_urls):
        return self.coordinator.list_candidates()[self.late_count :]

    def schedule_pull(self, state, close_time):
        pass

    async def collect_late_candidates(self, timeout_seconds):
        return self.coordinator.list_candidates()[: self.late_count]

    def close_rounds(self, round_count=1):
        async def run_service():
            async with run_in_background(
                self._follower.poll_archive(), self._service.close_rounds(self.election)
            ):
                await await_condition(lambda: self.coordinator.state.round_index >= round_count)

        try:
            asyncio.run(run_service())
        except ExceptionGroup as group:
            raise group.exceptions[0] from None
        return list(self.coordinator.archive.iterate_rounds(0))

    def interrupt_append(self, body):
        self.log.interruptions.append(lambda: self.coordinator.commit(body))


@pytest.fixture
def replica(tmp_path):
    return Replica(tmp_path / "archive.sqlite")


def test_round_with_too_few_rows_waits_for_more(tmp_path):
    replica = Replica(tmp_path / "archive.sqlite", round_seconds=30)
    pulls = iter([[], replica.coordinator.list_candidates()])

    async def collect_candidates(state, suspected_urls):
        return next(pulls)

    replica.collect_candidates = collect_candidates
    assert replica.close_rounds()[0].step.version == 1


def test_leader_prepares_the_rows_of_a_large_round_once_and_survives_a_failure(tmp_path, monkeypatch):
    """Round 1 becomes due only after its early pull, so no delay of this process can skip that pull."""
    replica, pulls = Replica(tmp_path / "archive.sqlite", round_seconds=3600), []
    monkeypatch.setattr(service, "MIN_EARLY_ROUND_SIZE", 1)
    monkeypatch.setattr(service, "EARLY_PULL_SHARE", 1.0)

    def make_round_due():
        monkeypatch.setattr(service, "EARLY_PULL_SHARE", 0.0)  # round 2 must not replace `prepared_versions`
        replica._follower.clock.set_close_time(1, time.monotonic())

    async def collect_candidates(state, suspected_urls, is_early=False):
        pulls.append((state.round_index, is_early))
        if pulls[-1] == (1, True):
            asyncio.get_running_loop().call_later(0.4, make_round_due)  # time for a second early pull
        for client in replica.coordinator.clients if is_early else ():
            client.submit(client.create_submission())
        return replica.coordinator.list_candidates()

    replica.collect_candidates = collect_candidates
    assert replica.close_rounds(2)[1].row_count == 5
    assert pulls[:3] == [(0, False), (1, True), (1, False)]
    assert replica.learner.prepared_versions.tolist() == [1] * 5


def test_enrolments_that_win_the_index_cause_no_second_step(replica):
    for index in range(3):
        replica.interrupt_append(Enrolment([Client(replica.coordinator, f"new-{index}").device]))
    first_round = replica.close_rounds()[0]
    assert (first_round.step.version, first_round.row_count, replica.learner.step_count) == (1, 5, 1)


def test_revocation_that_wins_the_index_removes_its_agent_from_the_step(replica):
    replica.interrupt_append(Revocation([2]))
    assert [record.agent_index for record in decode_manifest(replica.close_rounds()[0].manifest)] == [
        1,
        3,
        4,
        5,
    ]


def test_pause_that_wins_the_index_discards_the_step(replica):
    replica.interrupt_append(OperatorPause("audit"))
    first_round = replica.close_rounds()[0]
    assert (first_round.step, first_round.pause_reason) == (None, "operator: audit")


def test_round_of_another_learner_discards_the_step(replica):
    replica.log.interruptions.append(replica.coordinator.close_round)
    assert [body.row_count for body in replica.close_rounds(2)[:2]] == [5, 0]


def test_standby_commits_a_due_round_while_it_suspects_the_leader(replica):
    replica.election.is_leader, replica.election.is_leader_suspected = False, True
    assert replica.close_rounds()[0].step.version == 1


def test_ambiguous_append_commits_once(replica):
    replica.log.ambiguous_append_count = 2
    assert [body.row_count for body in replica.close_rounds(2)[:2]] == [5, 0]
    assert (replica.coordinator.state.version, replica.learner.step_count) == (1, 1)


def test_failing_step_first_gives_way_and_then_pauses_without_applying_anything(replica):
    replica.learner.before_step = lambda: 1 / 0
    with pytest.raises(StepError):
        replica.close_rounds()
    assert replica.coordinator.state.round_index == 0
    first_round = replica.close_rounds()[0]
    assert first_round.pause_reason.startswith("step_failed: ZeroDivisionError")
    assert {record.code for record in decode_manifest(first_round.manifest)} == {OutcomeCode.SUPERSEDED}


@pytest.fixture
def block_thread(monkeypatch):
    monkeypatch.setattr(service, "MIN_STEP_TIMEOUT_SECONDS", 1.0)
    release = threading.Event()
    yield lambda *_: release.wait()
    release.set()


def test_stalled_step_times_out_and_its_round_reports_the_cause(replica, block_thread):
    replica.learner.before_step = block_thread
    with pytest.raises(service.StepTimeoutError):
        replica.close_rounds(2)
    assert replica.coordinator.state.pause_reason == "step_failed: the step exceeded timeout_seconds=1.0"


def test_leader_that_cannot_read_its_entry_leaves_the_election(replica, monkeypatch):
    monkeypatch.setattr(service, "COMMIT_TIMEOUT_SECONDS", 0.5)
    replica.log.append = lambda *arguments: asyncio.sleep(0, True)
    with pytest.raises(StepError, match="the commit exceeded"):
        replica.close_rounds()


def test_failed_step_is_reported_until_a_whole_round_has_had_none(replica):
    replica.learner.before_step = lambda: 1 / 0
    with pytest.raises(StepError):
        replica.close_rounds()
    states = [replace(replica.coordinator.state, round_index=index) for index in range(3)]
    failures = map(replica._service._worker.describe_failure, states)
    assert ["ZeroDivisionError" in failure for failure in failures] == [True, True, False]


def test_shortened_round_ends_the_wait_for_rows(tmp_path):
    replica = Replica(tmp_path / "archive.sqlite", round_seconds=86_400)

    async def collect_candidates(state, suspected_urls):
        if state.config.round_seconds > 1:
            replica.coordinator.commit(Reconfiguration(replace(state.config, round_seconds=0.05)))
        return []

    replica.collect_candidates = collect_candidates
    assert replica.close_rounds()[0].pause_reason.startswith("too_few_agents")


def test_standby_notices_its_stalled_preparation_before_it_is_elected(replica, block_thread):
    replica.election.is_leader, replica.learner.prepare_step = False, block_thread
    with pytest.raises(service.StepTimeoutError, match="preparation"):
        replica.close_rounds()
    assert replica.coordinator.state.round_index == 0


def test_automatic_rollback_survives_an_enrolment_and_an_ambiguous_append(replica):
    compute_step = replica.learner.compute_step
    replica.learner.compute_step = lambda *arguments: dataclasses.replace(
        compute_step(*arguments), pause_reason="return_fell", rollback_version=0
    )
    replica.interrupt_append(Enrolment([Client(replica.coordinator, "new").device]))
    replica.log.ambiguous_append_count = 3
    assert replica.close_rounds()[0].pause_reason == "automatic_rollback: until round 20, after return_fell"
    assert (replica.coordinator.state.version, replica.coordinator.archive.find_rollback_version()) == (1, 1)


@pytest.mark.parametrize(("late_count", "expected_row_count"), [(1, 4), (5, 5)])
def test_late_gateways_are_awaited_only_if_the_round_would_pause(replica, late_count, expected_row_count):
    replica.late_count = late_count
    first_round = replica.close_rounds()[0]
    assert (first_round.pause_reason, first_round.row_count) == ("", expected_row_count)


@pytest.mark.parametrize(
    ("values", "operator_reason", "learner_reason", "expected_prefix", "expected_shortage"),
    [
        ([1, 1], "", "", "", False),
        ([1], "", "", "too_few_agents", True),
        ([1, OUTLIER_VALUE], "", "unsafe", "too_few_passed", True),
        ([1], "audit", "", "operator", False),
        ([1, 1], "", "too_few_episodes", "too_few_episodes", False),
    ],
)
def test_round_has_too_few_rows_only_if_its_row_count_pauses_it(
    values, operator_reason, learner_reason, expected_prefix, expected_shortage
):
    coordinator = Coordinator(min_accepted_count=2)
    coordinator.learner.pause_reason = learner_reason
    coordinator.commit(OperatorPause(operator_reason))
    for client, value in zip(coordinator.clients, values, strict=False):
        client.submit(client.create_submission(value))
    result = compute_round(coordinator.archive, coordinator.learner, coordinator.list_candidates())
    assert result.body.pause_reason.partition(":")[0] == expected_prefix
    assert result.has_too_few_rows == expected_shortage


@pytest.mark.parametrize("append_seconds", [0, 0.1])
def test_step_that_overruns_the_round_is_followed_by_the_next_close_at_once(tmp_path, append_seconds):
    replica = Replica(tmp_path / "archive.sqlite", round_seconds=0.08)

    def submit_and_delay_append():
        for client in replica.coordinator.clients:
            client.submit(client.create_submission())
        time.sleep(append_seconds)

    replica.learner.before_step = lambda: time.sleep(0.1)
    replica.log.interruptions += [submit_and_delay_append] * 4
    # The start of the service can delay the first close by a whole round, which counts as an outage.
    rounds = replica.close_rounds(4)[1:4]
    assert [(body.row_count, body.next_close_seconds) for body in rounds] == [(5, 0)] * 3


def test_submissions_of_a_lost_gateway_are_applied_once_from_the_mirror(replica):
    replica.mirror.add_candidates(0, replica.coordinator.list_candidates())
    for agent_index in (1, 2):
        replica.coordinator.gateways[0].pending.remove_agent(agent_index)
    replica.mirror.add_candidates(0, replica.coordinator.list_candidates())
    assert [body.row_count for body in replica.close_rounds(2)[:2]] == [5, 0]


def test_mirror_offers_only_the_open_slots_and_the_active_block_and_forgets_decided_keys():
    coordinator = Coordinator(agent_count=40, min_window_rounds=4, max_window_rounds=4)
    mirror = PendingMirror(coordinator.archive, SERVER_PRIVATE_KEY)
    for client in coordinator.clients:
        client.submit(client.create_submission())
    pending = coordinator.gateways[0].pending.list_candidates(0)
    mirror.add_candidates(1, pending)
    assert mirror.list_candidates(coordinator.state) == []
    mirror.add_candidates(0, pending)
    assert mirror.list_candidates(replace(coordinator.state, version=10)) == []
    for _ in range(8):
        assert mirror.list_candidates(coordinator.state) == coordinator.list_candidates()
        coordinator.close_round()
        mirror.add_candidates(0, [])
    assert coordinator.state.version >= 3


def test_collector_proceeds_without_dead_and_frozen_gateways_and_returns_to_a_recovered_one():
    state = Coordinator().state

    async def run_test():
        is_thawed = asyncio.Event()

        async def serve_candidates(request):
            agent_index = int(request.match_info["index"])
            if agent_index == 2:
                await is_thawed.wait()
            return create_document_response([Candidate(agent_index, 1, 0, b"", b"")])

        async def wait_for_agents(expected_indexes):
            async with asyncio.timeout(60):
                while {c.agent_index for c in await collector.collect_candidates(state)} != expected_indexes:
                    pass

        application = web.Application()
        application.router.add_post("/{index}" + CANDIDATES_PATH, serve_candidates)
        async with LocalServer(application) as server, aiohttp.ClientSession() as session:
            urls = [f"http://127.0.0.1:{find_free_port()}", *(str(server.make_url(f"/{i}")) for i in (2, 1))]
            collector = candidates.CandidateCollector(session, lambda: urls)
            await wait_for_agents({1})
            is_thawed.set()
            await wait_for_agents({1, 2})

    asyncio.run(run_test())


def test_collector_awaits_a_late_gateway_but_not_one_whose_last_request_timed_out(monkeypatch):
    state = Coordinator().state
    responses = asyncio.Queue()

    async def fetch_candidates(session, url, query):
        if (response := await responses.get()) is None:
            raise TimeoutError
        return response, ""

    async def run_test():
        collector = candidates.CandidateCollector(None, lambda: ["gateway"])
        late_results = []
        for response in (["first"], None, ["after the timeout"], ["recovered"]):
            assert await collector.collect_candidates(state) == []
            responses.put_nowait(response)
            late_results.append(await collector.collect_late_candidates(60))
            await await_condition(responses.empty)
        assert late_results == [["first"], [], [], ["recovered"]]

    monkeypatch.setattr(candidates, "fetch_candidates", fetch_candidates)
    asyncio.run(run_test())


def test_learner_that_leads_again_awaits_a_gateway_that_timed_out_in_its_last_term(monkeypatch):
    state, responses = Coordinator().state, iter([None, ["recovered"]])

    async def fetch_candidates(session, url, query):
        if (response := next(responses)) is None:
            raise TimeoutError
        return await asyncio.sleep(1.1 * candidates.DEFAULT_WAIT_SECONDS, (response, ""))

    async def run_test():
        collector = candidates.CandidateCollector(None, lambda: ["gateway"])
        assert await collector.collect_candidates(state) == []
        pulled = await collector.collect_candidates(replace(state, round_index=2))
        assert pulled + await collector.collect_late_candidates(60) == ["recovered"]

    monkeypatch.setattr(candidates, "fetch_candidates", fetch_candidates)
    asyncio.run(run_test())


def test_standby_prepares_every_step_that_takes_under_half_a_round(tmp_path):
    replica, prepared_rounds = Replica(tmp_path / "archive.sqlite", round_seconds=2), []
    replica.election.is_leader = False
    replica.learner.prepare_step = lambda context: (
        time.sleep(0.3) or prepared_rounds.append(context.round_index)
    )

    async def follow_leader():
        async with run_in_background(
            replica._follower.poll_archive(), replica._service.close_rounds(replica.election)
        ):
            await await_condition(lambda: prepared_rounds)
            replica.coordinator.close_round()
            await asyncio.wait_for(await_condition(lambda: prepared_rounds == [0, 1]), 2.5)

    asyncio.run(follow_leader())


def test_one_long_preparation_does_not_raise_the_estimate_but_two_do(tmp_path):
    coordinator, learner = Coordinator(path=tmp_path / "archive"), CountingLearner()
    worker = StepWorker(tmp_path / "archive", learner, SLOTS)

    async def measure_preparation(round_index, seconds):
        learner.prepare_step = lambda _: time.sleep(seconds)
        worker.start_preparation(replace(coordinator.state, round_index=round_index))
        await await_condition(lambda: not worker.preparation_seconds)
        return worker.last_preparation_seconds

    estimates = [asyncio.run(measure_preparation(*case)) for case in enumerate([0, 0.2, 0.2])]
    assert estimates[1] <= estimates[0] and estimates[2] >= 0.2


@pytest.mark.parametrize("is_closed", [False, True])
def test_preparation_that_the_exit_aborts_logs_no_failure(tmp_path, caplog, is_closed):
    coordinator, learner = Coordinator(path=tmp_path / "archive"), CountingLearner()
    worker = StepWorker(tmp_path / "archive", learner, SLOTS)
    has_started, may_fail = threading.Event(), threading.Event()

    def prepare_step(_):
        has_started.set()
        may_fail.wait()
        raise RuntimeError("cannot schedule new futures after shutdown")

    async def abort_preparation():
        worker.start_preparation(coordinator.state)
        await await_condition(has_started.is_set)
        if is_closed:
            worker.close()
        may_fail.set()
        await await_condition(lambda: not worker.is_busy)

    learner.prepare_step = prepare_step
    asyncio.run(abort_preparation())
    assert ("cannot schedule new futures" in caplog.text) != is_closed
