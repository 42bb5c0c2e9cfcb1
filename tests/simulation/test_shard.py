import itertools

import numpy as np
import pytest

from fleetgrad.agent.channel import UDP_IPV4_OVERHEAD
from fleetgrad.agent.identity import ReplicaAddress
from fleetgrad.config.scenario import create_scenario
from fleetgrad.coordinator.entries import Enrolment
from fleetgrad.coordinator.gateway import Gateway
from fleetgrad.coordinator.genesis import create_genesis_entry
from fleetgrad.coordinator.rounds import compute_round
from fleetgrad.coordinator.state import create_entry
from fleetgrad.learning.interface import StepResult
from fleetgrad.protocol.envelope import KEY_SIZE, derive_public_key
from fleetgrad.simulation.gradients import Trainer
from fleetgrad.simulation.shard import Provisioning, Shard, create_gradient_job
from fleetgrad.storage.archive import Archive

SERVER_PRIVATE_KEY = bytes(range(KEY_SIZE))
MEMBER_INDEXES = range(200)
ROUND_SECONDS = 30.0
ROUND_COUNT = 30


class ConstantLearner:
    def compute_step(self, context, batch):
        row_count, block_size = batch.gradients.shape
        return StepResult(np.ones(row_count, bool), np.ones(block_size, np.int32))


class RecordedFleet:
    """One shard and its gateway, with constant gradients. It records what the two sides observe."""

    def __init__(self, archive_path):
        scenario = create_scenario(
            {
                "policy.hidden_sizes": [8],
                "fleet.enrolled_count": len(MEMBER_INDEXES),
                "fleet.online_count": 150,
                "fleet.availability_options.mean_session_hours": 0.2,
                "coordinator.min_window_rounds": 4,
                "coordinator.min_accepted_count": 4,
            }
        )
        public_key, replicas = derive_public_key(SERVER_PRIVATE_KEY), (ReplicaAddress("virtual", 0, 0),)
        provisioning = Provisioning(SERVER_PRIVATE_KEY, public_key, replicas, UDP_IPV4_OVERHEAD, 2.0)
        self.archive = Archive(archive_path)
        self.archive.append_entries([create_genesis_entry(scenario.job)])
        enrolment = Enrolment(provisioning.create_devices(MEMBER_INDEXES, ["test"] * len(MEMBER_INDEXES)))
        self.archive.append_entries([create_entry(self.archive.state, enrolment, 0.0)])
        self.gateway = Gateway(self.archive, SERVER_PRIVATE_KEY)
        self.shard = Shard(Trainer(scenario), provisioning, MEMBER_INDEXES, self.exchange_datagram)
        self.arrivals, self.requests, self.pending_jobs, self.early_job_count = [], [], [], 0

    def exchange_datagram(self, member, transmission, now):
        def send(datagrams):
            for datagram in datagrams:
                self.shard.send_to_member(member, datagram, now)

        self.arrivals.append((member.index, now, self.archive.state.version, len(transmission.datagram)))
        self.gateway.receive_datagram(transmission.datagram, member.host, send, now)
        self.gateway.answer_exchanges(self.gateway.take_unconfirmed(), now)

    def submit_due_jobs(self, close_time):
        self.pending_jobs += self.shard.take_jobs()
        due_jobs = [job for job in self.pending_jobs if job[2] <= close_time]
        self.pending_jobs = [job for job in self.pending_jobs if job[2] > close_time]
        for pending_job in due_jobs:
            member, request, request_time = pending_job
            self.requests.append((member.index, request_time, request.policy.version))
            job = create_gradient_job(pending_job)
            job.gradients = dict.fromkeys(job.block_indexes, np.ones(self.archive.state.spec.block_size))
            self.shard.submit_job(pending_job, job, close_time if member.is_adversary else request_time + 2)
        return len(due_jobs)

    def run_rounds(self, lookahead_rounds):
        for closed_count in range(1, ROUND_COUNT + 1):
            self.gateway.round_close_time = close_time = closed_count * ROUND_SECONDS
            self.gateway.follow_log(close_time - ROUND_SECONDS)
            self.shard.run_until(close_time)
            while self.submit_due_jobs(close_time):
                self.shard.run_until(close_time)
            self.shard.run_ahead(min(closed_count + lookahead_rounds, ROUND_COUNT) * ROUND_SECONDS)
            self.pending_jobs += self.shard.take_jobs()
            self.early_job_count += len(self.pending_jobs)
            state = self.archive.state
            candidates = self.gateway.list_candidates(state.slot_span, state.active_block)
            body = compute_round(self.archive, ConstantLearner(), candidates).body
            self.archive.append_entries([create_entry(state, body, close_time)])


def test_running_ahead_changes_nothing_that_agents_or_gateway_observe(tmp_path):
    expected, actual = RecordedFleet(tmp_path / "expected.sqlite"), RecordedFleet(tmp_path / "actual.sqlite")
    expected.run_rounds(lookahead_rounds=0)
    actual.run_rounds(lookahead_rounds=1)
    assert expected.early_job_count == 0
    assert actual.early_job_count > len(actual.requests) / 5
    assert actual.archive.state.version == expected.archive.state.version > ROUND_COUNT / 2
    assert sorted(actual.arrivals) == sorted(expected.arrivals)
    assert sorted(actual.requests) == sorted(expected.requests)
    statistics = [fleet.shard.get_statistics(ROUND_COUNT * ROUND_SECONDS) for fleet in (expected, actual)]
    assert statistics[0].byte_count == statistics[1].byte_count
    assert statistics[0].outcome_counts == statistics[1].outcome_counts
    assert statistics[0].online_seconds == pytest.approx(statistics[1].online_seconds)


def test_live_backlog_is_processed_in_batches_and_each_event_reads_the_clock(tmp_path):
    fleet, times = RecordedFleet(tmp_path / "archive.sqlite"), itertools.count(60.0, 0.001)
    fleet.shard.run_due_events(times.__next__, max_count=10)
    assert next(times) == pytest.approx(60.01)
    fleet.shard.run_due_events(times.__next__, max_count=5000)
    arrival_times = [now for _, now, _, _ in fleet.arrivals]
    assert len(set(arrival_times)) == len(arrival_times) > 10
