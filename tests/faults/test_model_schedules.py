import pytest

from fleetgrad.coordinator.confirmations import TicketIssuer
from fleetgrad.simulation.history.findings import Promise
from tests.faults.model.replicas import DelegatingReplica
from tests.faults.model.schedule import run_fault_schedule

SEEDS_PER_TEST = 100


def assert_promises_hold(seeds, faulty_round_count, has_icmp_errors=False, has_lease_faults=False):
    for seed in seeds:
        result = run_fault_schedule(seed, faulty_round_count, has_icmp_errors, has_lease_faults)
        call = f"run_fault_schedule({seed}, {faulty_round_count}, {has_icmp_errors}, {has_lease_faults})"
        assert result.report.list_examples() == [], call
        assert result.unrecovered_agents == [], call


@pytest.mark.parametrize(
    "first_seed",
    [
        pytest.param(seed, marks=pytest.mark.slow if seed >= 200 else ())
        for seed in range(0, 2000, SEEDS_PER_TEST)
    ],
)
def test_short_schedules_keep_every_promise_and_recover(first_seed):
    assert_promises_hold(range(first_seed, first_seed + SEEDS_PER_TEST), faulty_round_count=5)


@pytest.mark.fault
@pytest.mark.parametrize("first_seed", range(10_000, 12_000, SEEDS_PER_TEST))
def test_long_schedules_keep_every_promise_and_recover(first_seed):
    assert_promises_hold(range(first_seed, first_seed + SEEDS_PER_TEST), faulty_round_count=30)


@pytest.mark.slow
def test_schedules_with_icmp_errors_keep_every_promise_and_recover():
    assert run_fault_schedule(20_000, 30, has_icmp_errors=True) != run_fault_schedule(20_000, 30)
    assert_promises_hold(range(20_000, 20_000 + SEEDS_PER_TEST), faulty_round_count=30, has_icmp_errors=True)


@pytest.mark.parametrize(
    ("seeds", "faulty_round_count"),
    [(range(30_000, 30_040), 10), pytest.param(range(31_000, 31_300), 30, marks=pytest.mark.fault)],
)
def test_schedules_with_lease_faults_keep_every_promise_and_recover(seeds, faulty_round_count):
    assert_promises_hold(seeds, faulty_round_count, has_lease_faults=True)


def run_delegating_schedule(seed, faulty_round_count):
    return run_fault_schedule(seed, faulty_round_count, has_lease_faults=True, replica_type=DelegatingReplica)


@pytest.mark.parametrize(
    ("seeds", "faulty_round_count"),
    [(range(40_000, 40_040), 10), pytest.param(range(41_000, 41_300), 30, marks=pytest.mark.fault)],
)
def test_schedules_with_shared_confirmations_keep_every_promise_and_recover(seeds, faulty_round_count):
    for seed in seeds:
        result = run_delegating_schedule(seed, faulty_round_count)
        assert (result.report.list_examples(), result.unrecovered_agents) == ([], []), seed


@pytest.mark.slow
@pytest.mark.parametrize("defect", ["covers_later_tickets", "reuses_issuer_id"])
def test_schedules_detect_a_confirmation_that_began_before_the_request(monkeypatch, defect):
    take_covered = TicketIssuer.take_covered
    if defect == "covers_later_tickets":
        monkeypatch.setattr(
            TicketIssuer, "take_covered", lambda self, _: take_covered(self, self.last_ticket)
        )
    else:
        monkeypatch.setattr(DelegatingReplica, "create_issuer_id", lambda _: b"")
    assert any(
        result.promise == Promise.LATEST_VERSION and result.violation_count
        for seed in range(40_100, 41_000)
        for result in run_delegating_schedule(seed, 10).report.promises
    )


def test_agent_recovers_from_a_restart_after_many_lost_fetches():
    assert_promises_hold([52243], faulty_round_count=30)


def test_schedule_is_a_function_of_its_seed():
    assert run_fault_schedule(1) == run_fault_schedule(1) != run_fault_schedule(2)


def test_schedules_exercise_every_check():
    reports = [run_fault_schedule(seed).report for seed in range(10)]
    for results in zip(*(report.promises for report in reports), strict=True):
        if results[0].promise != Promise.RAMP_GRADUAL:  # tests/server/test_stop_commands.py runs a ramp
            assert sum(result.checked_count for result in results) >= 50, results[0].promise
    assert {"no_quorum", "catching_up"} <= {reason for report in reports for reason in report.refusal_counts}
