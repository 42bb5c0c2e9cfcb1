"""Real agents of a real cluster."""

import contextlib

from fleetgrad.agent.identity import read_identity
from fleetgrad.agent.runtime import AgentRuntime
from fleetgrad.policy.basis import BlockBasis
from tests.cluster.harness import wait_until
from tests.server.harness import run_command


def provision_device(directory, name):
    (path := directory.with_name(f"{name}.csv")).write_text(f"name\n{name}\n")
    run_command(directory, "agents", "enrol", path, "--output-directory", directory.with_name("files"))
    return read_identity(directory.with_name("files") / f"{name}.json")


@contextlib.contextmanager
def run_device(identity, state_directory, generation, transport="udp"):
    """A new process sends a request at once, so the test does not wait for a poll."""
    with AgentRuntime(identity, state_directory, BlockBasis(identity.spec), transport=transport) as runtime:
        wait_until(lambda: runtime.key_generation == generation and runtime.policy and runtime.policy.may_act)
        yield runtime
