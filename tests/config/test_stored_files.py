"""A stored job keeps its values, however its files would be read today."""

import lzma
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from fleetgrad.config.environment import EnvironmentConfig, FileFormat
from fleetgrad.coordinator.job import Job, read_job
from fleetgrad.coordinator.job_inputs import capture_job, load_job
from fleetgrad.errors import InputError
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.archive_schema import IN_MEMORY
from tests.config.input_files import InputFiles
from tests.coordinator.test_job import create_archive, update_job
from tests.server.harness import JOB

GENESIS_ENTRIES_PATH = Path(__file__).parent / "fixtures/jobs-written-by-e955dcd.xz"


def open_released_archive(name):
    archive = Archive(IN_MEMORY)
    archive.append_entries([msgspec.msgpack.decode(lzma.decompress(GENESIS_ENTRIES_PATH.read_bytes()))[name]])
    return archive


@pytest.mark.parametrize(
    ("name", "expected_prices", "expected_event_hours"),
    [
        ("title_unit", [0.1, 0.4], 1),  # 10 and 40 below the title "Prices in cents/kWh"
        ("small_title_unit", [0.001, 0.0015], 1),  # 1 and 1.5 below the title "Prices in EUR/MWh"
        ("no_unit_and_flag", [28, 43], 2),  # one of the two event rows has dr_event=0
    ],
)
def test_job_of_release_0_7_0_keeps_its_values(name, expected_prices, expected_event_hours):
    archive = open_released_archive(name)
    calendar = load_job(read_job(archive), archive.state.spec).task.calendar
    assert calendar.prices[15:17, 0].tolist() == expected_prices
    assert calendar.events.is_active.sum() == expected_event_hours


def test_job_that_stored_only_paths_keeps_its_values(tmp_path):
    text = "Times in UTC\nstart,price,currency,season\n00:00,28,JPY,all\n16:00,43,JPY,all"
    calendar = InputFiles(tmp_path).create_config("tariff_file", text)
    config = replace(JOB, environment=EnvironmentConfig(calendar=calendar))
    with pytest.raises(InputError):
        capture_job(config)
    job = load_job(Job(config, None), capture_job(JOB).basis.spec)
    assert job.task.calendar.prices[15:17, 0].tolist() == [28, 43]


def test_list_in_select_needs_log_format_2_and_new_targets_keep_the_gradients(tmp_path):
    def create_job(region):
        text = f"start,end,region\n2026-07-13 16:00,2026-07-13 17:00,{region}"
        file_format = FileFormat(select={"region": ("north", "south")})
        calendar = InputFiles(tmp_path).create_config("events_file", text, events_format=file_format)
        return replace(JOB, environment=EnvironmentConfig(calendar=calendar))

    with pytest.raises(InputError, match="upgrade every replica"):
        update_job(open_released_archive("title_unit"), create_job("north"))
    update_job(archive := create_archive(create_job("north")), create_job("south"))
    [event] = load_job(read_job(archive), archive.state.spec).task.calendar.event_records
    assert (event.cells, archive.state.version) == ({"region": "south"}, 0)
