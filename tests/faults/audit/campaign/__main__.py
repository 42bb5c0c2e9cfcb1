"""Runs random operators' commands, faults and devices on a real cluster, and audits the record.

Usage: python -m tests.faults.audit.campaign --help
It needs user namespaces, `unshare`, `nsenter`, `ip`, a C compiler with libsodium, and etcd on PATH.
"""

import json
import os
import shutil
from pathlib import Path
from typing import Annotated

import typer

from benchmarks.testbed.namespaces import enter_sandbox
from tests.faults.audit.campaign.steps import FEATURES, Campaign
from tests.faults.audit.campaign.system import StalledError, System
from tests.faults.audit.checker import audit_campaign


def run_campaign(
    directory: Annotated[Path, typer.Argument(help="For the record. An existing one is only audited again.")],
    seed: int = 0,
    step_count: int = 20,
    feature: Annotated[
        list[str] | None, typer.Option(help=f"Favour these of {list(FEATURES)}. Default: two, by the seed.")
    ] = None,
    checkout: Annotated[
        Path | None, typer.Option(help="Test the release that this one has in .venv.")
    ] = None,
    timeout_seconds: Annotated[float, typer.Option(help="For each wait that must end without faults.")] = 240,
):
    """Exit with 1 if a promise is violated."""
    if unknown_features := set(feature or ()) - set(FEATURES):
        raise typer.BadParameter(f"features={sorted(unknown_features)} are not in {list(FEATURES)}")
    directory = directory.absolute()
    if not directory.exists():
        enter_sandbox()
        directory.mkdir(parents=True)
        os.environ |= {"OPENBLAS_NUM_THREADS": "1", "XDG_STATE_HOME": str(directory / "state")}
        system = System(directory, checkout and checkout.absolute(), timeout_seconds)
        try:
            try:
                Campaign(system, seed, feature).run_steps(step_count)
            except StalledError as error:
                system.print_progress(error)
            system.export_logs()
        except StalledError as error:
            system.print_progress(error)
        finally:
            system.stop_processes()
            shutil.rmtree(directory / "images", ignore_errors=True)
    report = audit_campaign(directory)
    print(json.dumps(report))
    raise typer.Exit(1 if report["violation_counts"] else 0)


if __name__ == "__main__":
    typer.run(run_campaign)
