"""The memory and CPU time of one controller with the default policy."""

import json
import os
import socket
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

from fleetgrad.agent.identity import Identity, ReplicaAddress, write_identity
from fleetgrad.bench.controllers import footprint
from fleetgrad.config.scenario import JobConfig
from fleetgrad.envs.factory import create_task
from fleetgrad.learning.factory import create_basis
from fleetgrad.protocol.envelope import KEY_SIZE, derive_public_key

_DEFAULT_EPISODE_COUNT = 64
"""The default of a task without derivatives, which needs the most memory."""


def run_agent_benchmark(episode_count: int | None = None, python: Path | None = None) -> dict[str, Any]:
    """Measure a new process. `python` may be the interpreter of an environment with only fleetgrad-agent."""
    job = JobConfig()
    spec = create_basis(job.policy, create_task(job.environment)).spec
    episode_count = episode_count or _DEFAULT_EPISODE_COUNT
    with tempfile.TemporaryDirectory() as directory, socket.socket(type=socket.SOCK_DGRAM) as silent_replica:
        silent_replica.bind(("127.0.0.1", 0))
        host, port = silent_replica.getsockname()
        private_key, path = os.urandom(KEY_SIZE), Path(directory) / "provisioning.json"
        replicas = (ReplicaAddress(host, port, port),)
        write_identity(
            path, Identity("benchmark", private_key, derive_public_key(private_key), replicas, spec)
        )
        command = [str(python or sys.executable), footprint.__file__, str(path), str(episode_count)]
        output = subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout
    return {"parameter_count": spec.parameter_count, "episode_count": episode_count, **json.loads(output)}
