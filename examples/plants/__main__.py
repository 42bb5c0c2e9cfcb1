"""Compares the shipped controller, under a live local cluster, with thermostats and schedules in a plant."""

import json
from pathlib import Path

from fleetgrad.config.scenario import load_scenario

from .command import create_parser, open_study
from .comparison import run_study
from .report import create_report, format_table


def main() -> None:
    parser = create_parser("python -m examples.plants", __doc__)
    parser.add_argument("--weights", type=Path, help="version 0, such as the policy that `simulate` saves")
    parser.add_argument(
        "--training-versions", type=int, default=0, help="first train this long on the houses' training days"
    )
    parser.add_argument("--output-file", type=Path, help="also save the tables as JSON")
    arguments = parser.parse_args()
    overrides = [f"policy.initial_weights={arguments.weights.absolute()}"] if arguments.weights else []
    with open_study(arguments) as (cases, pool):
        scenario = load_scenario(arguments.scenario, overrides)
        report = create_report(run_study(cases, scenario, arguments.training_versions, pool))
        print(*map(format_table, report.values()), sep="\n\n")
        if arguments.output_file:
            arguments.output_file.write_text(json.dumps(report))


if __name__ == "__main__":
    main()
