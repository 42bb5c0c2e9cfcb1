from fleetgrad.config.scenario import load_scenario
from fleetgrad.coordinator.entries import Promotion, Resumption, Rollback, StablePolicy, Step
from fleetgrad.simulation.gradients import Trainer
from fleetgrad.simulation.report import RunRecorder
from fleetgrad.simulation.statistics import FleetStatistics
from tests.history.records import create_round


def test_only_rollbacks_count_as_rollbacks():
    overrides = ["environment.name=Pendulum-v1", "policy.hidden_sizes=[4]", "evaluation.episode_count=2"]
    trainer = Trainer(load_scenario(None, overrides))
    recorder = RunRecorder(trainer.scenario, trainer.task, trainer.basis.spec)
    for seconds, version in ((0, 0), (3600, 8)):
        recorder.record_policy(seconds, version, trainer.basis.initial_parameters)
    bodies = [
        create_round(0, 1),
        Promotion(StablePolicy(2, 0, 0.0, b""), Step(2, b"", b"")),
        Resumption(1, Step(3, b"", b"")),
        create_round(1, 4),
        *(Rollback(1, Step(version, b"", b"")) for version in (5, 6, 7)),
        create_round(2, 8),
    ]
    report = recorder.create_report(FleetStatistics(), bodies, 1.0)
    assert (report.rollback_count, report.committed_versions) == (3, 3)
