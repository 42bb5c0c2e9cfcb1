"""Setting the share of a label for each spelling that a device or an earlier share has.

A stop is committed before the search for spellings. From then on `changes.label_spellings` refuses a device
with a new spelling, so the search finds every device that the first entry lacks.
"""

from collections.abc import Callable, Iterator, Mapping
from typing import TYPE_CHECKING

from fleetgrad.config.labels import find_spelling, fold_labels
from fleetgrad.coordinator.entries import Rollout
from fleetgrad.coordinator.ramps import MAX_RAMP_SECONDS
from fleetgrad.coordinator.rollout import find_current_share, format_labels
from fleetgrad.errors import FleetgradError, InputError
from fleetgrad.server.admin.api import SetRollout, UnavailableError
from fleetgrad.server.admin.client.transport import UnknownRequestError
from fleetgrad.server.admin.documents import WriteResult

if TYPE_CHECKING:
    from fleetgrad.server.admin_client import AdminClient


def _list_share_spellings(rollout: Rollout, labels: Mapping[str, str]) -> Iterator[dict[str, str]]:
    folded_labels = fold_labels(labels)
    return filter(None, (find_spelling(share.labels, folded_labels) for share in rollout.label_shares))


def set_label_share(
    client: "AdminClient",
    fraction: float,
    labels: dict[str, str],
    keeps_label_shares: bool,
    reason: str,
    ramp_seconds: float,
    print_warning: Callable[[str], None],
    read_index: int | None = None,
    requires_device: bool = True,
) -> list[WriteResult]:
    """Commit one entry for each spelling, and return their results in order.

    Without `requires_device`, the spelling of `labels` gets the share even if no device has it.
    """
    if not 0 <= ramp_seconds <= MAX_RAMP_SECONDS:
        raise InputError(f"ramp_seconds={ramp_seconds} is not from 0 to {MAX_RAMP_SECONDS}")
    if not 0 <= fraction <= 1:
        raise InputError(f"fraction={fraction} is not from 0 to 1; 5% is 0.05")
    last_index = read_index or (client.get_read_index() if fraction else client.get_head_index())
    results, spellings = list[WriteResult](), list[dict[str, str]]()

    def commit_share(spelling: dict[str, str], ends_ramp: bool = False) -> None:
        nonlocal last_index
        if ends_ramp or spelling not in spellings:
            seconds = None if ends_ramp else ramp_seconds or None
            write_id = client.create_write_id(last_index)
            request = SetRollout(write_id, fraction, spelling, keeps_label_shares, reason, seconds)
            results.append(client.send_request(request, WriteResult))
            spellings.append(spelling)
            last_index = results[-1].head_index

    rollout = client.get_rollout() if fraction and labels else None
    if not (rollout and requires_device) or fraction < find_current_share(rollout, labels).fraction:
        commit_share(labels)
    if not labels:
        return results
    has_device, has_unused_ramp = False, bool(results and ramp_seconds)
    try:
        for spelling in client.iterate_label_spellings(labels):
            has_device, has_unused_ramp = True, has_unused_ramp and spelling != labels
            commit_share(spelling)
        if has_unused_ramp and (has_device or requires_device):  # it would count towards `MAX_RAMP_COUNT`
            commit_share(labels, ends_ramp=True)
        for spelling in _list_share_spellings(rollout, labels) if rollout else ():
            if has_device or (spelling == labels and not results):  # the latter ends a mistyped exclusion
                has_device = True
                commit_share(spelling)
    except UnknownRequestError:
        commit_share(labels)
        print_warning(
            f"the share is committed, but only for the exact spelling {format_labels(labels)}, which no "
            "replica can check; repeat the command after the upgrade"
        )
        return results
    except (InputError, UnavailableError) as error:
        if not results:
            raise
        texts = " and ".join(map(format_labels, spellings))
        raise FleetgradError(
            f"the share of {texts} is committed, but devices with another spelling may keep "
            f"theirs; repeat the command ({error})"
        ) from error
    if requires_device and not has_device:
        consequence = "; the share is committed, but stops no device" if results else ""
        raise InputError(f"no device has the labels {format_labels(labels)}{consequence}")
    return results
