"""Setting the share of a label for each spelling that a device or an earlier share has.

A stop is committed before the search for spellings. From then on `changes.label_spellings` refuses a device
with a new spelling, so the search finds every device that the first entry lacks.
"""

from collections.abc import Callable, Iterator, Mapping

from fleetgrad.config.labels import find_spelling, fold_labels
from fleetgrad.coordinator.entries import Rollout
from fleetgrad.coordinator.rollout import find_current_share, format_labels
from fleetgrad.errors import FleetgradError, InputError
from fleetgrad.server.admin.client.transport import UnknownRequestError
from fleetgrad.server.admin_client import AdminClient, UnavailableError


def _list_share_spellings(rollout: Rollout, labels: Mapping[str, str]) -> Iterator[dict[str, str]]:
    folded_labels = fold_labels(labels)
    return filter(None, (find_spelling(share.labels, folded_labels) for share in rollout.label_shares))


def set_label_share(
    client: AdminClient,
    fraction: float,
    labels: dict[str, str],
    keeps_label_shares: bool,
    reason: str,
    ramp_seconds: float,
    print_warning: Callable[[str], None],
) -> dict[int, dict[str, str]]:
    """As `AdminClient.set_rollout`, with one entry for each spelling. Return the spellings by entry index."""
    read_index = client.get_read_index() if fraction else client.get_head_index()
    results: dict[int, dict[str, str]] = {}

    def commit_share(spelling: dict[str, str], ends_ramp: bool = False) -> None:
        nonlocal read_index
        if ends_ramp or spelling not in results.values():
            result = client.set_rollout(
                fraction,
                spelling,
                keeps_label_shares,
                reason,
                ramp_seconds=0 if ends_ramp else ramp_seconds,
                read_index=read_index,
            )
            read_index = result.head_index
            results[read_index] = spelling

    rollout = client.get_rollout() if fraction and labels else None
    if not rollout or fraction < find_current_share(rollout, labels).fraction:
        commit_share(labels)
    if not labels:
        return results
    has_device, has_unused_ramp = False, bool(results and ramp_seconds)
    try:
        for spelling in client.iterate_label_spellings(labels):
            has_device, has_unused_ramp = True, has_unused_ramp and spelling != labels
            commit_share(spelling)
        if has_unused_ramp:  # it selects no device, but would count towards `MAX_RAMP_COUNT`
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
        texts = " and ".join(map(format_labels, results.values()))
        raise FleetgradError(
            f"the share of {texts} is committed, but devices with another spelling may keep "
            f"theirs; repeat the command ({error})"
        ) from error
    if not has_device:
        consequence = "; the share is committed, but stops no device" if results else ""
        raise InputError(f"no device has the labels {format_labels(labels)}{consequence}")
    return results
