import shutil
from pathlib import Path

import pytest

from fleetgrad.config.scenario import load_scenario
from fleetgrad.errors import InputError

SCENARIO_DIRECTORY = Path(__file__).parents[2] / "scenarios"


@pytest.mark.parametrize("path", sorted(SCENARIO_DIRECTORY.glob("*.toml")), ids=lambda path: path.name)
def test_shipped_scenario_reads_the_same_with_bom_and_crlf(path, tmp_path):
    # Both files are in one directory, because a scenario's paths are relative to it.
    directory = shutil.copytree(SCENARIO_DIRECTORY, tmp_path / "scenarios")
    path, windows_path = directory / path.name, directory / "windows.toml"
    windows_path.write_text(path.read_text(), encoding="utf-8-sig", newline="\r\n")
    assert load_scenario(windows_path) == load_scenario(path)


def test_overrides_take_toml_values_and_bare_strings():
    scenario = load_scenario(None, ["fleet.attack=alie", "policy.hidden_sizes=[8, 4]", "hours=0.5"])
    assert (scenario.fleet.attack, scenario.policy.hidden_sizes, scenario.hours) == ("alie", (8, 4), 0.5)


@pytest.mark.parametrize(
    ("override", "expected_message"),
    [
        ("fleet.onlin_count=5", "onlin_count"),
        ("fleet.online_count=many", r"fleet\.online_count"),
        ("fleet.online_count=30000", "online_count=30000 exceeds enrolled_count=20000"),
        ("coordinator.min_window_rounds=100", "min_window_rounds=100 exceeds max_window_rounds=48"),
        ("fleet.enrolled_count=100000000000", r"fleet\.enrolled_count"),
        ("evaluation.episode_count=10000000000", r"evaluation\.episode_count"),
        ("policy.hidden_sizes=[60000, 60000]", "hidden_sizes has 2 layers with 3600000000 weights"),
        ("hours=nan", "hours"),
        ("hours", "table.key=value"),
    ],
)
def test_invalid_setting_is_named(override, expected_message):
    with pytest.raises(InputError, match=expected_message):
        load_scenario(None, [override])


@pytest.mark.parametrize(("online_count", "expected"), [(10, (1, 4)), (100, (2, 17)), (3000, (8, 32))])
def test_small_fleet_gets_short_windows_and_a_reachable_minimum(online_count, expected):
    config = load_scenario(None, [f"fleet.online_count={online_count}"]).coordinator
    assert (config.min_window_rounds, config.min_accepted_count) == expected
