from datetime import date

import pytest

from fleetgrad.config import migration
from fleetgrad.config.environment import CalendarConfig, EnvironmentConfig, RewardConfig
from fleetgrad.config.learning import LearningConfig
from fleetgrad.config.scenario import JobConfig, load_scenario
from fleetgrad.errors import InputError


def test_removed_settings_are_dropped_and_the_others_keep_their_value():
    calendar = {"time_zone": "UTC", "first_day": "2026-07-01", "last_day": "2026-07-10", "removed": 1}
    table = {"environment": {"calendar": calendar}, "learning": {"removed": True, "discount": 0.5}}
    expected_calendar = CalendarConfig("UTC", date(2026, 7, 1), date(2026, 7, 10))
    assert migration.migrate_job(table) == JobConfig(
        environment=EnvironmentConfig(calendar=expected_calendar, reward=RewardConfig(peak_charge=0)),
        learning=LearningConfig(discount=0.5),
    )


def test_options_of_an_environment_are_kept():
    job = migration.migrate_job({"environment": {"name": "Pendulum-v1", "options": {"g": 9.0}}})
    assert job.environment.options == {"g": 9.0}


def test_discount_of_zero_is_automatic_in_a_stored_job_and_refused_in_a_scenario():
    assert migration.migrate_job({"learning": {"discount": 0.0}}).learning.discount is None
    with pytest.raises(InputError, match="omit the key"):
        load_scenario(None, ["learning.discount=0"])
