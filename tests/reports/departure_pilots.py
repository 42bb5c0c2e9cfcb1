"""Generated pilots in which devices leave before the reported period, or get another share.

`python -m tests.reports.departure_pilots FIRST_SEED PILOT_COUNT` prints the coverage of each kind.
"""

import sys
from collections import Counter
from functools import partial

import numpy as np

from tests.reports.test_pilots import DEVICE_COUNT, Pilot, start_pilot

SAVING_KWH = -2.4


def list_arms(pilot):
    return [np.flatnonzero(pilot.is_acting[:, -1] == arm).tolist() for arm in (True, False)]


def remove_large_acting_homes(seed, command, large_count, is_exported=True):
    """One command removes the large acting homes and as many ordinary control homes."""
    pilot = start_pilot(seed=seed)
    acting, control = list_arms(pilot)
    indexes = [index for index in acting if index < large_count]
    pilot.effect_kw[:] = 0
    pilot.control_kw[:large_count] += 8
    indexes += control[len(control) - len(indexes) :]
    pilot.remove_devices(7, indexes, command)
    return pilot.create_report(9, absent_indexes=() if is_exported else indexes), 0


def exclude_hospitals(seed, command, count):
    """Meters 100 times larger than a home leave after three days at 5%, regardless of their arms."""
    pilot = Pilot(seed)
    pilot.enrol_devices(0, count, type="hospital")
    pilot.enrol_devices(0, DEVICE_COUNT - count)
    pilot.set_share(0, 0.05)
    pilot.effect_kw[:] = SAVING_KWH / 24
    pilot.control_kw[:count] += 100
    if command == "initial_label":
        pilot.set_share(3, 0, type="hospital")
    else:
        pilot.remove_devices(3, list(range(count)), command)
    pilot.set_share(3.5, 0.5)
    return pilot.create_report(), SAVING_KWH


def remove_vacant_homes(seed, command):
    """Homes that use little leave both arms, each by its own command."""
    pilot = start_pilot(seed=seed)
    pilot.effect_kw[:] = SAVING_KWH / 24
    pilot.control_kw[:8] *= 0.1
    for index in range(8):
        pilot.remove_devices(5 + index / 4, [index], command)
    return pilot.create_report(9), SAVING_KWH


def raise_label(seed, count, extra_kw):
    """A label gets a share of 1. The policy adds 30% to its homes' `extra_kw`."""
    pilot = start_pilot(seed=seed)
    pilot.effect_kw[:] = SAVING_KWH / 24
    pilot.control_kw[:count] += extra_kw
    pilot.effect_kw[:count] += 0.3 * extra_kw
    pilot.label_devices(4.1, range(count), staff="yes")
    pilot.set_share(4.1, 1, staff="yes")
    return pilot.create_report(), 24 * pilot.effect_kw.mean()


PILOT_KINDS = [
    *(
        partial(remove_large_acting_homes, command=command, large_count=count, is_exported=False)
        for command in ("revoke", "label", "lower_share")
        for count in (16, 80)
    ),
    *(
        partial(remove_large_acting_homes, command=command, large_count=count)
        for command in ("revoke", "label", "lower_share")
        for count in (16, 80)
    ),
    *(
        partial(exclude_hospitals, command=command, count=count)
        for command in ("revoke", "label", "initial_label")
        for count in (1, 4, 30)
    ),
    *(partial(remove_vacant_homes, command=command) for command in ("revoke", "label")),
    *(partial(raise_label, count=6, extra_kw=extra_kw) for extra_kw in (0, 1, 30)),
]


def count_results(run_pilot, seeds):
    """Count the verdicts on the energy, and as `missed` the reliable intervals that lack the true effect."""
    counts = Counter()
    for report, expected_kwh in map(run_pilot, seeds):
        effect = report.metrics["energy_kwh"]
        counts[effect.describe_direction()] += 1
        counts["missed"] += (
            effect.is_reliable and not effect.difference.low <= expected_kwh <= effect.difference.high
        )
    return counts


if __name__ == "__main__":
    first_seed, pilot_count = map(int, sys.argv[1:])
    for kind in PILOT_KINDS:
        results = count_results(kind, range(first_seed, first_seed + pilot_count))
        print(kind.func.__name__, *kind.keywords.values(), dict(sorted(results.items())), flush=True)
