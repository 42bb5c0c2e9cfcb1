"""`fleetgrad bench NAME`: the parameters of `fleetgrad.bench.NAME.run_NAME_benchmark` are its options."""

import importlib
import inspect
import pkgutil
from collections.abc import Callable
from typing import Annotated, Any

import typer

import fleetgrad.bench
from fleetgrad.cli.output import JsonOption, create_application, print_result
from fleetgrad.errors import InputError

# Subpackages hold code that benchmarks share.
BENCHMARK_NAMES = [
    module.name.replace("_", "-")
    for module in pkgutil.iter_modules(fleetgrad.bench.__path__)
    if not module.ispkg
]

application = create_application()


def create_benchmark_application(benchmark: Callable[..., Any]) -> typer.Typer:
    def run_and_print(as_json: bool, **options: Any) -> None:
        print_result(benchmark(**options), as_json)

    signature = inspect.signature(benchmark, eval_str=True)
    json_parameter = inspect.Parameter(
        "as_json", inspect.Parameter.KEYWORD_ONLY, default=False, annotation=JsonOption
    )
    parameters = [*signature.parameters.values(), json_parameter]
    vars(run_and_print)["__signature__"] = signature.replace(parameters=parameters)
    run_and_print.__annotations__ = {parameter.name: parameter.annotation for parameter in parameters}
    benchmark_application = create_application()
    benchmark_application.command(help=inspect.getdoc(benchmark))(run_and_print)
    return benchmark_application


@application.command(
    context_settings={"allow_extra_args": True, "allow_interspersed_args": False}, no_args_is_help=True
)
def run_benchmark(
    context: typer.Context,
    name: Annotated[str, typer.Argument(help=f"One of: {', '.join(BENCHMARK_NAMES)}.")],
) -> None:
    """Run a benchmark and check its answers. `fleetgrad bench NAME --help` lists its options."""
    if name.replace("_", "-") not in BENCHMARK_NAMES:
        raise InputError(f"benchmark {name!r} is not one of: {', '.join(BENCHMARK_NAMES)}")
    module_name = name.replace("-", "_")
    module = importlib.import_module(f"fleetgrad.bench.{module_name}")
    benchmark = getattr(module, f"run_{module_name}_benchmark")
    create_benchmark_application(benchmark)(args=context.args, prog_name=f"fleetgrad bench {name}")
