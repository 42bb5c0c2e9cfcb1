"""The share of each device, from the operators' commands alone, by "Staged rollout" in docs/rollout.md."""

from typing import NamedTuple


class ShareCommand(NamedTuple):
    fraction: float
    labels: frozenset = frozenset()
    """Of (key, value) pairs."""
    keeps_labels: bool = False
    seconds: float = 0.0


class Shares:
    """Immutable. `progresses` has the completed part of each running ramp, by its ID."""

    def __init__(self, first_fraction=1.0, history=(), progresses=None):
        self.first_fraction, self.history, self.progresses = first_fraction, history, progresses or {}
        self._fractions = {}

    def add_command(self, command, ramp_id=None):
        history = (*self.history, (command, ramp_id, self.progresses))
        return Shares(self.first_fraction, history, self.progresses | ({ramp_id: 0.0} if ramp_id else {}))

    def advance_ramp(self, ramp_id, progress):
        return Shares(self.first_fraction, self.history, self.progresses | {ramp_id: progress})

    def get_fractions(self, labels):
        """Return the current share of a device with `labels`, and its share once the ramps have ended."""
        if labels not in self._fractions:
            start = target = self.first_fraction
            ramp_id = None
            for command, command_ramp_id, progresses in self._iterate_selecting_commands(labels):
                start = _interpolate_fraction(start, target, progresses.get(ramp_id, 1))
                target, ramp_id = command.fraction, command_ramp_id
            self._fractions[labels] = (
                _interpolate_fraction(start, target, self.progresses.get(ramp_id, 1)),
                target,
            )
        return self._fractions[labels]

    def _iterate_selecting_commands(self, labels):
        exclusions, exceptions, has_label_share = set(), set(), False
        for item in self.history:
            command = item[0]
            if not command.labels <= labels:
                continue
            if command.keeps_labels and not command.labels:
                if not (has_label_share or exclusions or exceptions):
                    yield item
                continue
            has_label_share = bool(command.labels)
            if command.fraction:
                named = {exclusion for exclusion in exclusions if exclusion <= command.labels}
                exclusions, exceptions = exclusions - named, (exceptions | named) - {command.labels}
            elif command.labels:
                exclusions, exceptions = exclusions | {command.labels}, exceptions - {command.labels}
            else:
                exclusions, exceptions = exclusions | exceptions, set()
            if not (command.fraction and exclusions):
                yield item


def _interpolate_fraction(start, target, progress):
    return target if progress == 1 else start + progress * (target - start)
