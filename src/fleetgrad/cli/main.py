"""The entry point. Each command's module is imported only when the command is used."""

import atexit
import gc
import importlib
import os
import resource
import sys
from typing import Annotated

import typer

from fleetgrad import __version__
from fleetgrad.errors import FleetgradError
from fleetgrad.memory_limit import continue_in_child_process, has_memory_limit, preload_blas

COMMAND_SUMMARIES = {
    "demo": "Train on a local cluster under attack, kill the leader and report the result.",
    "cluster": "Create, start, inspect and stop a cluster.",
    "replica": "Run one replica on this machine.",
    "fleet": "Run simulated controllers against a live cluster.",
    "simulate": "Run a scenario in seeded virtual time.",
    "check": "Check a recorded client history against the promises.",
    "agents": "Enrol, inspect and revoke devices.",
    "versions": "List, inspect and verify committed versions.",
    "policy": "Evaluate and export a policy.",
    "training": "Pause, resume, roll back and update training.",
    "rollout": "Choose which devices act on the policy, and measure the savings.",
    "operators": "Add, list and revoke operators.",
    "dashboard": "Serve the monitoring dashboard to a local browser.",
    "repository": "Create and verify the repository that holds the log.",
    "keys": "Replace the server key, which an offline root key signs.",
    "backup": "Create and restore backups.",
    "bench": "Run a benchmark.",
}
_BLAS_COMMANDS = {"demo", "fleet", "simulate", "policy", "rollout report", "bench"}


def _print_release(is_requested: bool) -> None:
    if is_requested:
        print(f"fleetgrad {__version__}")
        raise typer.Exit


def _parse_global_options(
    version: Annotated[
        bool, typer.Option("--version", callback=_print_release, help="Show the release.")
    ] = False,
) -> None:
    """Each option's callback does its work."""


def _create_help_application() -> typer.Typer:
    application = typer.Typer(
        help="A replicated coordinator for Byzantine-resilient federated policy gradient.",
        no_args_is_help=True,
        add_completion=False,
        callback=_parse_global_options,
    )
    for name, summary in COMMAND_SUMMARIES.items():
        application.command(name, help=summary)(lambda: None)
    return application


def _run_command(command: str) -> None:
    message = f"error: `fleetgrad {command}` ran out of memory; allow it more, or give it a smaller input"
    try:
        if command != "replica":  # systemd accepts notifications only from the process that it started
            continue_in_child_process()
        if _BLAS_COMMANDS & {command, " ".join(sys.argv[1:3])}:
            preload_blas()
        application = importlib.import_module(f"fleetgrad.cli.{command}").application
        if "--json" in sys.argv and "--help" not in sys.argv and sys.stdout:
            from fleetgrad.cli.output import reserve_standard_output

            reserve_standard_output()
        application(args=sys.argv[2:], prog_name=f"fleetgrad {command}")
    except* MemoryError:
        sys.exit(message)
    except* ImportError as errors:
        if errors.subgroup(lambda error: "failed to map segment" in str(error)):
            sys.exit(message)
        raise
    except* RuntimeError as errors:
        if has_memory_limit() and errors.subgroup(lambda error: "can't start new thread" in str(error)):
            sys.exit(message)
        raise


def main() -> None:
    """Run the Typer `application` of `fleetgrad.cli.<command>`."""
    # Parallelism comes from processes. Code that gains from BLAS threads raises the limit itself.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    gc.set_threshold(20_000)  # collections during imports and at exit would slow every command
    atexit.register(gc.freeze)
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))  # a dump of this process or a child holds private keys
    sys.stderr = sys.stderr or open(os.devnull, "w")  # noqa: SIM115 (it is None if its descriptor is closed)
    sys.path.append(os.getcwd())  # plug-ins that a scenario names by import path
    command = sys.argv[1] if len(sys.argv) > 1 else ""
    if command not in COMMAND_SUMMARIES:
        _create_help_application()(prog_name="fleetgrad")
        return
    try:
        _run_command(command)
    except FleetgradError as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(error.exit_status)
