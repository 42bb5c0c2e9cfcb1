"""Refusing a write that a replica with an earlier release would fail to read, or would misread."""

import re
from collections.abc import Mapping

from fleetgrad import __version__
from fleetgrad.errors import InputError
from fleetgrad.server.admin import api

MIN_RELEASES: dict[type[api.WriteRequest], str] = {
    api.SetRollout: "0.5.0",
    api.SetQuarantine: "0.5.0",
    api.ConfigureTraining: "0.5.0",
    api.CheckEnrolment: "0.7.0",
    # A replica drops the job settings that it does not know, and any release may add some.
    api.AddJobPart: __version__,
    api.UpdateJob: __version__,
}


def _parse_release(release: str) -> list[int]:
    """Return the major and minor numbers. A patch release changes no format."""
    return [int(number) for number in re.findall(r"\d+", release)[:2]]


def is_request_supported(request_type: type[api.WriteRequest], release: str) -> bool:
    """`release` is empty if it is unknown."""
    return not release or _parse_release(release) >= _parse_release(MIN_RELEASES.get(request_type, ""))


def check_releases(request_type: type[api.WriteRequest], releases: Mapping[str, str]) -> None:
    """`releases` has each replica's release by its name."""
    for name, release in releases.items():
        if not is_request_supported(request_type, release):
            raise InputError(
                f"{name} runs release {release}, and this command needs {MIN_RELEASES[request_type]}; "
                "upgrade every replica first"
            )
