"""Show when each phase of a round ended on the replicas and gateway workers, and what it waited for.

Start the replicas with FLEETGRAD_TIMELINE=1, and pass their `replica.log` files. Times are milliseconds
after the leader's scheduled close. The clocks' offsets are estimated from each round's pulls, as NTP does.
"""

import argparse
import json
import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import urlsplit

Record = dict[str, Any]

PHASES = {
    "prepare_step": "Step prepared (leader)",
    "serve_early_pull": "Early pull served (workers)",
    "early_pull": "Early pull received (workers)",
    "prepare_rows": "Early rows prepared (leader)",
    "serve_pull": "Pull served (workers)",
    "pull": "Pull received (workers)",
    "PullLateCandidates": "Late workers awaited (leader)",
    "compute_step": "Step computed (leader)",
    "resume_commit:ReadClock": "Round computed, with the step (leader)",
    "resume_commit:AppendEntry": "Entry validated (leader)",
    "AppendEntry": "Append committed (leader)",
    "write_archive": "Archive written (replicas)",
    "apply_entries": "Entry applied (workers)",
    "acknowledge": "Last acknowledgement sent (workers)",
    "upload_segment": "Repository written or checked (replicas)",
}
_PHASES_AFTER_COMMIT = ("write_archive", "apply_entries", "acknowledge", "upload_segment")
"""Their `round_index` is the last closed round, so an operator's later entry repeats it."""
_QUANTILES = (0.5, 0.9, 1.0)


class Completion(NamedTuple):
    """One process's part of one phase. Times are seconds after the close."""

    source: str
    start_time: float
    end_time: float
    cpu_seconds: float
    run_queue_seconds: float
    row_count: int


def read_records(paths: Iterable[Path]) -> Iterator[Record]:
    for path in paths:
        for line in path.read_text(errors="replace").splitlines():
            if '"ended a phase"' in line or '"committed a round"' in line:
                try:
                    yield json.loads(line)
                except ValueError:  # a power loss truncated the line
                    continue


def pair_pulls(records: list[Record]) -> Iterator[tuple[Record, Record]]:
    """Yield each pull of one round with the worker's record of it, unless it was repeated."""
    requests, responses = defaultdict(list), defaultdict(list)
    for record in records:
        if "url" in record:
            requests["serve_" + record["phase"], urlsplit(record["url"]).netloc].append(record)
        elif "host" in record:
            responses[record["phase"], record["host"]].append(record)
    for key, request_records in requests.items():
        if len(request_records) == len(responses[key]) == 1:
            yield request_records[0], responses[key][0]


def estimate_clock_offsets(rounds: Iterable[list[Record]]) -> dict[tuple[str, str], float]:
    """Return how far a replica's clock is ahead of a leader's, by (leader, replica).

    The estimate is from the pull with the least transit time. Its error is half of that pull's asymmetry.
    """
    samples = defaultdict(list)
    for request, response in (pair for records in rounds for pair in pair_pulls(records)):
        outward, inward = (
            response["start_time"] - request["start_time"],
            request["end_time"] - response["end_time"],
        )
        if request["replica"] != response["replica"]:
            samples[request["replica"], response["replica"]].append(
                (outward + inward, (outward - inward) / 2)
            )
    return {key: min(values)[1] for key, values in samples.items()}


def build_timeline(
    records: list[Record], offsets: dict[tuple[str, str], float]
) -> dict[str, list[Completion]]:
    """Return one round's completions by phase, in the order of their ends. It is empty without a commit."""
    leader = next((r["replica"] for r in records if r["message"] == "committed a round"), None)
    close_times = [r["close_time"] for r in records if r["replica"] == leader and "close_time" in r]
    if not close_times:
        return {}
    workers = {r["host"]: r for r in records if "host" in r}
    completions: dict[str, dict[str, Completion]] = defaultdict(dict)
    for record in sorted((r for r in records if "phase" in r), key=lambda r: r["end_time"]):
        phase = ":".join(filter(None, (record["phase"], record.get("next_action"))))
        if phase not in PHASES or (record["process"] == "learner" and record["replica"] != leader):
            continue
        process = workers.get(urlsplit(record["url"]).netloc) if "url" in record else record
        source = f"{process['replica']}/{process['process']}" if process else record["url"]
        if phase in _PHASES_AFTER_COMMIT and source in completions[phase]:
            continue
        origin = close_times[-1] + offsets.get((leader, record["replica"]), 0.0)
        completions[phase][source] = Completion(
            source,
            record["start_time"] - origin,
            record["end_time"] - origin,
            record["cpu_seconds"],
            record["run_queue_seconds"],
            record.get("row_count", 0),
        )
    return {p: sorted(completions[p].values(), key=lambda c: c.end_time) for p in PHASES if completions[p]}


def get_quantile(completions: list[Completion], quantile: float) -> Completion:
    return completions[math.ceil(quantile * len(completions)) - 1]


def describe_work(completions: list[Completion]) -> str:
    """Return the mean wall time, its parts, and the mean row count."""
    wall, cpu, run_queue = (
        1000 * statistics.fmean(values)
        for values in zip(
            *((c.end_time - c.start_time, c.cpu_seconds, c.run_queue_seconds) for c in completions),
            strict=True,
        )
    )
    row_count = statistics.fmean(c.row_count for c in completions)
    parts = f"{wall:.1f} = {cpu:.1f} + {run_queue:.1f} + {max(wall - cpu - run_queue, 0):.1f}"
    return f"{parts}; {row_count:.0f} rows" if row_count else parts


def format_table(timelines: list[dict[str, list[Completion]]]) -> str:
    lines = [
        "| Phase | Count | Half | 90% | Last | Up to 90%: wall = CPU + run queue + blocked | The last one "
        "| Most often last |",
        "|---" * 8 + "|",
    ]
    for phase, title in PHASES.items():
        if not (rounds := [timeline[phase] for timeline in timelines if phase in timeline]):
            continue
        cells = [title, str(statistics.median_low(map(len, rounds)))]
        for quantile in _QUANTILES:
            times = [1000 * get_quantile(completions, quantile).end_time for completions in rounds]
            cells.append(f"{statistics.median(times):.0f} ({max(times):.0f})")
        cells.append(describe_work([c for cs in rounds for c in cs[: math.ceil(0.9 * len(cs))]]))
        cells.append(describe_work([completions[-1] for completions in rounds]))
        last_counts = Counter(completions[-1].source for completions in rounds)
        cells.append(", ".join(f"{source} ({count})" for source, count in last_counts.most_common(2)))
        lines.append(f"| {' | '.join(cells)} |")
    return "\n".join(lines)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("logs", nargs="+", type=Path, metavar="LOG")
    parser.add_argument("--first-round", type=int, default=0)
    parser.add_argument("--last-round", type=int, default=math.inf)
    parser.add_argument("--min-rows", type=int, default=1, help="omit rounds whose step had fewer rows")
    arguments = parser.parse_args()
    rounds = defaultdict(list)
    for record in read_records(arguments.logs):
        rounds[record["round_index"]].append(record)
    offsets, timelines = {}, {}
    for round_index, records in sorted(rounds.items()):
        offsets |= estimate_clock_offsets([records])  # clocks drift by tens of milliseconds in minutes
        timeline = build_timeline(records, offsets)
        row_count = sum(completion.row_count for completion in timeline.get("compute_step", ()))
        is_in_range = arguments.first_round <= round_index <= arguments.last_round
        if timeline and is_in_range and row_count >= arguments.min_rows:
            timelines[round_index] = timeline
    if not timelines:
        parser.error("the logs have no phases of such rounds; start the replicas with FLEETGRAD_TIMELINE=1")
    print(f"{len(timelines)} rounds. Milliseconds after the close in the median (and the worst) round.\n")
    print(format_table(list(timelines.values())), end="\n\n")
    ends = {i: t["acknowledge"][-1] for i, t in timelines.items() if "acknowledge" in t}
    for round_index, last in sorted(ends.items(), key=lambda item: -item[1].end_time)[:5]:
        print(f"Round {round_index} was acknowledged after {1000 * last.end_time:.0f} ms by {last.source}.")


if __name__ == "__main__":
    main()
