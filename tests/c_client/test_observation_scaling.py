"""t-clients-3: with a provisioned scaling, `fetch` prints an action only if `--is-scaled` is given."""

import json

import numpy as np
import pytest

from tests.agent.test_actor import OBSERVATION
from tests.agent.test_observation_scaling import OFFSETS, SCALES, UNSCALED_OBSERVATION
from tests.c_client.harness import STOP_LINE, commit_command, fetch_policy, has_permission_file


def write_scaling(directory, offsets=OFFSETS, scales=SCALES):
    path, fields = directory / "device.json", {"observation_offset": offsets, "observation_scale": scales}
    path.write_text(json.dumps(json.loads(path.read_text()) | fields))


def write_observation(directory, values):
    np.asarray(values, "<f4").tofile(directory / "observation")
    return "--observation", directory / "observation"


def test_action_is_that_of_the_scaled_observation(device, tmp_path):
    def fetch_action(values, *options):
        return fetch_policy(device, *write_observation(tmp_path, values), *options)["action"]

    expected = fetch_action(OBSERVATION)
    assert fetch_action(UNSCALED_OBSERVATION) != expected
    write_scaling(tmp_path, (0, 0, 0), (1, 1, 1))
    assert fetch_action(OBSERVATION) == expected
    write_scaling(tmp_path)
    assert fetch_action(OBSERVATION, "--is-scaled", "true") == expected
    assert fetch_action(UNSCALED_OBSERVATION, "--is-scaled", "false") == expected
    assert fetch_policy(device)["may_act"]


@pytest.mark.parametrize(
    ("offsets", "scales", "options"),
    [(OFFSETS, SCALES, ()), ((0, 0, 0.5), (1, 1, 1), ()), (None, None, ("--is-scaled", "false"))],
)
def test_undetermined_input_is_an_error_that_hides_no_stop(device, tmp_path, offsets, scales, options):
    write_scaling(tmp_path, offsets, scales)
    options = (*write_observation(tmp_path, OBSERVATION), *options)
    result = device.run_command("fetch", *options)
    assert (result.status, result.lines) == (1, []) and "--is-scaled" in result.error
    commit_command(device, "stop")
    result = device.run_command("fetch", *options)
    assert (result.status, result.lines) == (1, [STOP_LINE]) and not has_permission_file(device)


@pytest.mark.parametrize(
    ("offsets", "scales"),
    [
        (None, SCALES),
        (OFFSETS, None),
        (OFFSETS, (1, 0, 1)),
        (OFFSETS, (1,) * 4),
        ((0, "0", 0), SCALES),
        (0, 1),
    ],
)
def test_invalid_scaling_is_an_error(new_device, tmp_path, offsets, scales):
    write_scaling(tmp_path, offsets, scales)
    result = new_device.run_command("fetch")
    assert result.status == 1 and "observation_" in result.error


def test_invalid_value_of_is_scaled_is_an_error(new_device):
    result = new_device.run_command("fetch", "--is-scaled", "no")
    assert result.status == 1 and "--is-scaled=no" in result.error
