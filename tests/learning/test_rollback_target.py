"""An automatic rollback restores a version that passes the check which its parent failed."""

import pytest

from fleetgrad.learning.defence.monitor import RECOVERY_VERSIONS
from fleetgrad.learning.interface import StepContext
from fleetgrad.learning.optimizer.state import OptimizerState, encode_optimizer_state
from tests.learning.harness import Fleet, GroupedTask, TrackingTask

TRUSTED_VERSION, SAFE_VERSION, PARENT_VERSION = 10, 11, 60


def create_declined_fleet(task, is_safe_version_intact):
    """After the trusted version, the policy is the opposite of the trained one."""
    fleet = Fleet(task)
    fleet.train_policy(TRUSTED_VERSION)
    first, trusted = fleet.versions[0], fleet.versions[TRUSTED_VERSION]
    opposite = first.add_deltas(first.compute_deltas_from(trusted))
    fleet.versions |= dict.fromkeys(range(SAFE_VERSION, PARENT_VERSION + 1), opposite)
    if is_safe_version_intact:
        fleet.versions[SAFE_VERSION] = trusted
    state = OptimizerState(PARENT_VERSION, 0, TRUSTED_VERSION, SAFE_VERSION)
    fleet.context = StepContext(PARENT_VERSION, 0, fleet, encode_optimizer_state(state))
    return fleet


@pytest.mark.parametrize("task", [TrackingTask(), GroupedTask()])
@pytest.mark.parametrize(("is_intact", "expected_version"), [(True, SAFE_VERSION), (False, TRUSTED_VERSION)])
def test_safe_version_is_restored_only_if_it_passes_on_the_current_episodes(
    task, is_intact, expected_version
):
    assert create_declined_fleet(task, is_intact).train_policy(1).rollback_version == expected_version


def test_discarded_versions_do_not_count_towards_the_next_rollback():
    fleet = create_declined_fleet(GroupedTask(), is_safe_version_intact=True)
    optimizer_state = fleet.train_policy(1).optimizer_state
    for age in range(1, RECOVERY_VERSIONS + 1):
        version = PARENT_VERSION + 1 + age
        fleet.versions[version] = fleet.versions[PARENT_VERSION]
        check = fleet.learner.get_reference(StepContext(version, 0, fleet, optimizer_state)).check
        assert check.requires_rollback(version) == (age == RECOVERY_VERSIONS)
