"""A commit log in memory, and hand-driven devices and commands for a real cluster."""

import asyncio
import contextlib
import http.client
import importlib
import json
import os
import socket

import numpy as np
from typer.testing import CliRunner

from fleetgrad.config.coordinator import CoordinatorConfig
from fleetgrad.config.learning import LearningConfig, PolicyConfig
from fleetgrad.config.scenario import JobConfig
from fleetgrad.coordinator.entries import Device
from fleetgrad.policy.quantizer import encode_gradient
from fleetgrad.protocol.codec import decode_reply, encode_request, split_datagrams
from fleetgrad.protocol.envelope import SessionKeys, compute_agent_id, derive_public_key
from fleetgrad.protocol.messages import PollReply, Query, Reply, Request, Submission
from fleetgrad.storage.commit_log import NoQuorumError
from tests.cluster.harness import wait_until

TIMEOUT_SECONDS = 90
# One submission makes a version, and every agent has a slot in every round.
JOB = JobConfig(
    policy=PolicyConfig(hidden_sizes=(16,), block_count=4),
    learning=LearningConfig(algorithm="unfiltered", requires_margin=False),
    coordinator=CoordinatorConfig(
        round_seconds=0.2,
        rotation_versions=10_000,
        max_version_lag=1000,
        min_window_rounds=1,
        max_window_rounds=1,
        min_active_agents=1,
        min_accepted_count=1,
        max_adversary_fraction=0,
    ),
)


async def await_condition(is_met):
    async with asyncio.timeout(TIMEOUT_SECONDS):
        while not is_met():
            await asyncio.sleep(0.005)


@contextlib.asynccontextmanager
async def run_in_background(*coroutines):
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(coroutine) for coroutine in coroutines]
        yield
        for task in tasks:
            task.cancel()


def find_free_port(kind=socket.SOCK_STREAM):
    with socket.socket(type=kind) as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]


class MemoryLog:
    """The `CommitLog` interface over an archive. `interruptions` run before appends, one each."""

    def __init__(self, archive):
        self.archive = archive
        self.interruptions = []
        self.ambiguous_append_count = 0

    async def confirm_head(self, timeout_seconds):
        return self.archive.head_index

    async def append(self, index, entry, timeout_seconds=0):
        if self.interruptions:
            self.interruptions.pop(0)()
        if index == self.archive.head_index + 1:
            self.archive.append_entries([entry])
        if self.ambiguous_append_count:
            self.ambiguous_append_count -= 1
            raise NoQuorumError("timeout")
        return self.archive.read_entries(index, 1) == [entry]


def run_command(directory, command, *arguments):
    """Return the JSON output of `fleetgrad COMMAND ARGUMENTS`. Errors propagate as exceptions."""
    application = importlib.import_module(f"fleetgrad.cli.{command}").application
    arguments = [*map(str, arguments), "--directory", str(directory), "--json"]
    result = CliRunner().invoke(application, arguments, catch_exceptions=False)
    assert result.stdout, result.output
    return json.loads(result.stdout)


def fetch_public_page(address, path, bearer_token=None):
    with contextlib.closing(http.client.HTTPConnection(address.host, address.metrics_port, 30)) as connection:
        connection.request(
            "GET", path, headers={"Authorization": f"Bearer {bearer_token}"} if bearer_token else {}
        )
        response = connection.getresponse()
        return response.status, response.read().decode()


class WireDevice:
    """Sends single protocol messages over HTTP."""

    def __init__(self, admin, name, private_key=None):
        private_key = private_key or os.urandom(32)
        self.name = name
        self.device = Device(name, derive_public_key(private_key))
        self.replicas = admin.replicas
        self._spec = admin.get_job().spec
        self._keys = SessionKeys.derive_for_agent(private_key, admin.get_server_key().public_key)
        self._counter = self._sequence = 0

    def create_submission(self, base_version):
        self._sequence += 1
        rng = np.random.default_rng(self._sequence)
        gradient = encode_gradient(self._spec, rng.normal(size=self._spec.block_size).astype("f4"), rng)
        active_block = base_version // JOB.coordinator.rotation_versions % self._spec.block_count
        return Submission(self._sequence, base_version, {active_block: gradient})

    def send_request(self, replica, **fields):
        """Return the first reply, or None if the request is dropped or the replica is down."""
        self._counter += 1
        plaintext = encode_request(Request(self._spec.fingerprint, self._counter, **fields))
        datagram = self._keys.seal_request(compute_agent_id(self.name), os.urandom(12), plaintext)
        connection = http.client.HTTPConnection(replica.host, replica.agent_http_port, TIMEOUT_SECONDS)
        with contextlib.closing(connection), contextlib.suppress(ConnectionError):
            connection.request("POST", "/v1/exchange", datagram)
            for reply in split_datagrams(connection.getresponse().read()):
                return decode_reply(self._keys.open_reply(reply))
        return None

    def wait_for_reply(self, replica, **fields):
        return wait_until(
            lambda: isinstance(reply := self.send_request(replica, **fields), Reply | PollReply) and reply
        )

    def query_outcome(self, replica, submission):
        query = Query(submission.sequence, submission.compute_digest())
        return self.wait_for_reply(replica, queries=(query,)).outcomes[0]

    def wait_for_outcome(self, submission, replicas=None, **fields):
        """Send the submission to all `replicas` until one reports a terminal outcome."""

        def send_submission():
            for replica in replicas or self.replicas:
                reply = self.send_request(replica, submission=submission, **fields)
                if isinstance(reply, Reply) and reply.outcomes[0].code.is_terminal:
                    return reply.outcomes[0]
            return None

        return wait_until(send_submission)


def enrol_wire_device(admin, name):
    device = WireDevice(admin, name)
    assert admin.enrol_devices([device.device]) == 1
    return device
