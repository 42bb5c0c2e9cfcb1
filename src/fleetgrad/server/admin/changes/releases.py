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


def is_release_before(release: str, min_release: str) -> bool:
    """Return False if `release` is empty, which means unknown."""
    return bool(release) and _parse_release(release) < _parse_release(min_release)


def check_releases(
    request_type: type[api.WriteRequest], releases: Mapping[str, str], min_release: str = ""
) -> None:
    """`releases` has each replica's release by its name. `min_release` replaces that of `request_type`."""
    min_release = min_release or MIN_RELEASES.get(request_type, "")
    for name, release in releases.items():
        if is_release_before(release, min_release):
            raise InputError(
                f"{name} runs release {release}, and this command needs {min_release}; "
                "upgrade every replica first"
            )
