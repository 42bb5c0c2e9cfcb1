"""Parses the recorded command lines."""

from collections import defaultdict

from tests.faults.audit.shares import ShareCommand

CONFIRMED, FAILED, UNCONFIRMED = 0, 1, 3
"""The exit codes. With the first and the last, a change is in effect."""
_FLAGS = {
    *(
        "--keep-labels",
        "--unstopped",
        "--new-devices",
        "--strand-devices",
        "--now",
        "--finish",
        "--take-over",
    ),
    *("--allow-running-original", "--trust-directory-repository", "--fork", "--abandon-current"),
}


class Command:
    """One line of commands.jsonl. `rows` are those of the file that it names."""

    def __init__(self, record):
        self.record, self.arguments, self.operator = record, record["arguments"], record["operator"]
        self.start_time, self.end_time = record["start_time"], record["end_time"]
        self.exit_code, self.output, self.error = (
            record["exit_code"],
            record.get("output"),
            record.get("error", ""),
        )
        self.rows, self.details = record.get("rows", []), (self.start_time, " ".join(self.arguments))
        self.words, self.operands, self.options = tuple(self.arguments[:2]), [], defaultdict(list)
        arguments = iter(self.arguments[2:])
        for argument in arguments:
            if argument.startswith("--"):
                self.options[argument].append(True if argument in _FLAGS else next(arguments))
            else:
                self.operands.append(argument)
        self.reason = self.get_option("--reason")
        """If it is set, it is unique, and identifies the command's entries."""
        self.labels = frozenset(tuple(label.split("=")) for label in self.options["--label"])

    def get_option(self, name, default=None):
        return next(iter(self.options[name]), default)

    @property
    def is_served(self):
        return self.exit_code in (CONFIRMED, UNCONFIRMED)

    @property
    def is_wait_failure(self):
        return self.exit_code == FAILED and "the stop stays committed" in self.error

    @property
    def share_command(self):
        keeps_labels, seconds = self.get_option("--keep-labels", False), self.get_option("--ramp-seconds", 0)
        return ShareCommand(float(self.operands[0]), self.labels, keeps_labels, float(seconds))

    def select_names(self, state):
        """Return the devices that an `agents` command selects in `state`."""
        if self.labels:
            return {name for name, labels in state.labels.items() if self.labels <= labels}
        return {*self.operands, *(row["name"] for row in self.rows)}
