"""The C program, built with sanitizers, against a live cluster with the default network."""

import itertools
import json
import select
import shutil
import socket
import subprocess
import tempfile
import time
from contextlib import ExitStack, suppress
from dataclasses import replace
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
import safetensors.numpy
from msgspec import structs

from benchmarks.testbed.relay import DelayRelay
from fleetgrad.agent.controller import DEFAULT_BYTE_BUDGET
from fleetgrad.agent.identity import write_identity
from fleetgrad.agent.runtime import AgentRuntime
from fleetgrad.bench.controllers.fleet import SmallFleet, create_small_fleet_config
from fleetgrad.config.environment import EnvironmentConfig
from fleetgrad.config.learning import LearningConfig, PolicyConfig
from fleetgrad.config.replica import ReplicaPhase
from fleetgrad.config.scenario import JobConfig
from fleetgrad.config.weights_file import convert_to_tensors
from fleetgrad.coordinator.entries import Round, decode_entry
from fleetgrad.coordinator.manifest import decode_manifest
from fleetgrad.deployment import membership
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.envs.factory import create_task
from fleetgrad.estimation.estimator import estimate_full_gradients
from fleetgrad.learning.factory import create_basis
from fleetgrad.policy.network import select_actions
from tests.cluster.harness import wait_until
from tests.coordinator.job_harness import write_scenario
from tests.server.harness import run_command

pytestmark = [pytest.mark.cluster, pytest.mark.slow]

EPISODE_COUNT = 8
# Each version changes another block, so a few versions need a download of several fetches.
JOB = JobConfig(
    learning=LearningConfig(algorithm="unfiltered", requires_margin=False),
    coordinator=create_small_fleet_config(
        round_seconds=0.25, min_window_rounds=1, max_version_lag=1, rotation_versions=1
    ),
)
TASK = create_task(JOB.environment)
BASIS = create_basis(JOB.policy, TASK)
TRAINED_VERSION_COUNT = 24
MAX_PARTS_PER_FETCH = 8
EXIT_NOT_APPLIED = 2


class Device:
    """The files of one controller, and its invocations of the program."""

    def __init__(self, program, directory, identity):
        self.identity = identity
        self.state_directory = directory / "state"
        self._program = program
        self._directory = directory
        self._rng = np.random.default_rng(list(identity.name.encode()))

    def create_command(self, name, *options):
        path = self._directory / "device.json"
        path.unlink(missing_ok=True)
        write_identity(path, self.identity)
        return [self._program, name, path, self.state_directory, "--timeout-seconds", "120", *options]

    def run_command(self, name, *options, expected_status=0):
        result = subprocess.run(self.create_command(name, *options), capture_output=True, text=True)
        assert result.returncode == expected_status, (result.stdout, result.stderr)
        assert "Sanitizer" not in result.stderr
        return SimpleNamespace(lines=list(map(json.loads, result.stdout.splitlines())), error=result.stderr)

    def fetch_policy(self, *options):
        path = self._directory / "parameters"
        (line,) = self.run_command("fetch", "--parameters", path, *options).lines
        return SimpleNamespace(**line, parameters=np.fromfile(path, "<f4"))

    def write_gradient(self, scale=1):
        """Run episodes under the latest policy. Return their gradient and the options that submit it."""
        policy, path = self.fetch_policy(), self._directory / "gradient"
        (gradient,) = estimate_full_gradients(
            BASIS.spec, policy.parameters, TASK, [0], self._rng, episode_count=EPISODE_COUNT, discount=1.0
        )
        (scale * gradient).astype("<f4").tofile(path)
        return gradient, ("--gradient", path, "--base-version", str(policy.version))

    def submit_new_gradient(self):
        gradient, options = self.write_gradient()
        (line,) = self.run_command("submit", *options).lines
        return SimpleNamespace(**line, gradient=gradient)


@pytest.fixture(scope="module")
def fleet(sanitized_directory, tmp_path_factory):
    directory = tmp_path_factory.mktemp("live")
    with LocalCluster(directory / "cluster", JOB) as cluster:
        yield SmallFleet(cluster.layout.directory, directory)


@pytest.fixture(scope="module")
def enrol_device(sanitized_directory, fleet, tmp_path_factory):
    def create_device(name, replicas=None):
        identity = fleet.enrol_identity(name, replicas)
        return Device(sanitized_directory / "fleetgrad-client", tmp_path_factory.mktemp("device"), identity)

    return create_device


@pytest.fixture(scope="module")
def submissions(enrol_device):
    """Trains the policy from the C program's gradients alone."""
    device = enrol_device("trainer")
    return [device.submit_new_gradient() for _ in range(TRAINED_VERSION_COUNT)]


def assert_latest_policy(fleet, policy):
    expected = fleet.client.get_coefficients()
    assert (policy.version, policy.policy_digest) == (expected.version, expected.coefficients.digest.hex())
    np.testing.assert_array_equal(policy.parameters, BASIS.reconstruct(expected.coefficients))


def list_applied_sequences(fleet, device):
    records = fleet.client.list_outcomes(device.identity.name, 100)
    return [record.sequence for record in reversed(records) if record.outcome == "applied"]


def test_each_gradient_is_applied_and_its_step_ascends_it(fleet, submissions):
    records = reversed(fleet.client.list_outcomes("trainer", 100))
    assert [(record.sequence, record.outcome.upper(), record.version) for record in records] == [
        (submission.sequence, "APPLIED", submission.version) for submission in submissions
    ]
    for submission in submissions:
        base, result = (
            BASIS.reconstruct(fleet.client.get_coefficients(version).coefficients)
            for version in (submission.base_version, submission.version)
        )
        assert submission.gradient @ (result - base) > 0


@pytest.mark.usefixtures("submissions")
def test_parameters_and_action_of_a_new_device_match_python(fleet, enrol_device, tmp_path):
    observation = np.random.default_rng(0).uniform(-1, 1, BASIS.spec.observation_size).astype("<f4")
    observation.tofile(tmp_path / "observation")
    device = enrol_device("Büro-€-🏠")
    policy = device.fetch_policy("--observation", tmp_path / "observation")
    assert policy.part_count > MAX_PARTS_PER_FETCH
    assert_latest_policy(fleet, policy)
    (expected_action,) = select_actions(BASIS.spec, policy.parameters, observation[None])
    np.testing.assert_allclose(policy.action, expected_action, atol=1e-4)
    repeated_policy = device.fetch_policy()
    assert repeated_policy.part_count == 1
    assert_latest_policy(fleet, repeated_policy)


@pytest.mark.usefixtures("submissions")
def test_fetch_and_submission_succeed_through_loss(fleet, enrol_device):
    with DelayRelay(fleet.replicas[0].udp_port, delay_seconds=0.02, loss_probability=0.15, seed=0) as relay:
        device = enrol_device("lossy", (replace(fleet.replicas[0], udp_port=relay.port),))
        sequences = []
        while relay.dropped_count < 3:  # one exchange can end before the first loss
            assert_latest_policy(fleet, device.fetch_policy())
            sequences.append(device.submit_new_gradient().sequence)
    assert sorted(list_applied_sequences(fleet, device)) == sequences


@pytest.mark.usefixtures("submissions")
def test_fetch_succeeds_when_every_request_has_another_source_address(fleet, enrol_device):
    device = enrol_device("roaming")
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as listener:
        listener.bind(("127.0.0.1", 0))
        listener.settimeout(0.1)
        device.identity = replace(
            device.identity, replicas=(replace(fleet.replicas[0], udp_port=listener.getsockname()[1]),)
        )
        source_hosts = itertools.cycle(f"127.0.0.{index}" for index in range(2, 250))
        with subprocess.Popen(device.create_command("fetch"), stdout=subprocess.PIPE) as process:
            while process.poll() is None:
                with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as upstream, suppress(TimeoutError):
                    request, client_address = listener.recvfrom(2048)
                    upstream.bind((next(source_hosts), 0))
                    upstream.settimeout(5)
                    upstream.sendto(request, (fleet.replicas[0].host, fleet.replicas[0].udp_port))
                    listener.sendto(upstream.recv(2048), client_address)
            line = json.loads(process.stdout.read())
    assert line["policy_digest"] == fleet.client.get_coefficients().coefficients.digest.hex()


def test_silent_replica_is_skipped_at_either_index(fleet, enrol_device):
    device = enrol_device("failover")
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as silent_socket:
        silent_socket.bind(("127.0.0.1", 0))
        silent_replica = replace(fleet.replicas[0], udp_port=silent_socket.getsockname()[1])
        for replicas in ((silent_replica, fleet.replicas[1]), (fleet.replicas[2], silent_replica)):
            device.identity = replace(device.identity, replicas=replicas)
            assert_latest_policy(fleet, device.fetch_policy())
        assert silent_socket.recv(2048, socket.MSG_DONTWAIT)


@pytest.mark.parametrize("hosts", ["::1", "127.0.0.1 ::1", "::1 127.0.0.1"])
def test_fetch_succeeds_if_only_the_last_address_of_a_name_works(
    fleet, enrol_device, release_directory, tmp_path, hosts
):
    resolver_path, source_path = tmp_path / "resolver.so", Path(__file__).with_name("resolver.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", resolver_path, source_path, "-ldl"], check=True)
    environment = {"LD_PRELOAD": str(resolver_path), "RESOLVED_HOSTS": hosts}
    device, host = enrol_device(f"resolves {hosts}"), hosts.split()[-1]
    with (
        socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET, socket.SOCK_DGRAM) as listener,
        socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as upstream,
    ):
        listener.bind((host, 0))
        upstream.connect((fleet.replicas[0].host, fleet.replicas[0].udp_port))
        replica = replace(fleet.replicas[0], host="replica.test", udp_port=listener.getsockname()[1])
        device.identity = replace(device.identity, replicas=(replica,) * 5)
        command = [release_directory / "fleetgrad-client", *device.create_command("fetch")[1:]]
        with subprocess.Popen(command, stdout=subprocess.PIPE, env=environment) as process:
            while process.poll() is None:
                for readable in select.select([listener, upstream], [], [], 0.1)[0]:
                    if readable is listener:
                        request, client_address = listener.recvfrom(2048)
                        upstream.send(request)
                    else:
                        listener.sendto(upstream.recv(2048), client_address)
            line = json.loads(process.stdout.read())
    assert line["policy_digest"] == fleet.client.get_coefficients().coefficients.digest.hex()


def test_lost_or_damaged_state_is_recovered_without_reusing_a_sequence(fleet, enrol_device):
    device = enrol_device("reset")
    device.submit_new_gradient()
    shutil.rmtree(device.state_directory)
    device.submit_new_gradient()
    for name in ("session", "policy"):
        path = device.state_directory / name
        path.write_bytes(path.read_bytes()[:-1])
    device.submit_new_gradient()
    assert list_applied_sequences(fleet, device) == [1, 18, 35]


def test_repeating_a_killed_or_completed_submission_applies_it_once(fleet, enrol_device):
    device = enrol_device("killed")
    _, options = device.write_gradient()
    # The delay keeps the outcome from the program for 2 s after the commit.
    with DelayRelay(fleet.replicas[0].udp_port, delay_seconds=2, loss_probability=0, seed=0) as relay:
        device.identity = replace(
            device.identity, replicas=(replace(fleet.replicas[0], udp_port=relay.port),)
        )
        with subprocess.Popen(device.create_command("submit", *options)) as process:
            while process.poll() is None and not list_applied_sequences(fleet, device):
                time.sleep(0.05)
            process.kill()
    device.identity = replace(device.identity, replicas=fleet.replicas)
    first_lines, second_lines = (device.run_command("submit", *options).lines for _ in range(2))
    assert first_lines == second_lines
    assert list_applied_sequences(fleet, device) == [first_lines[0]["sequence"]]


def test_state_without_a_server_record_survives_and_so_does_a_new_device_key(fleet, enrol_device):
    """Releases up to 0.3.0 saved the same `session` and `policy`, and no `server`."""
    device = enrol_device("upgraded")
    _, options = device.write_gradient()
    expected_lines = device.run_command("submit", *options).lines
    (device.state_directory / "server").unlink()
    assert device.run_command("submit", *options).lines == expected_lines
    device.identity = replace(device.identity, private_key=bytes(range(32)))
    assert device.run_command("submit", *options).lines == expected_lines
    assert list_applied_sequences(fleet, device) == [expected_lines[0]["sequence"]]


@pytest.mark.usefixtures("submissions")
def test_new_server_key_discards_the_versions_and_the_outcome_of_the_old_cluster(enrol_device, tmp_path):
    device = enrol_device("moved")
    _, options = device.write_gradient()
    stale_options = (*options[:-1], "0")
    device.run_command("submit", *stale_options, expected_status=EXIT_NOT_APPLIED)
    with LocalCluster(tmp_path / "cluster", JOB) as cluster:
        new_fleet = SmallFleet(cluster.layout.directory, tmp_path)
        device.identity = new_fleet.enrol_identity("moved")
        result = device.run_command("submit", *stale_options)
        assert "server_public_key changed" in result.error
        assert list_applied_sequences(new_fleet, device) == [result.lines[0]["sequence"]]
        assert_latest_policy(new_fleet, device.fetch_policy())
        assert device.run_command("submit", *stale_options).lines == result.lines


@pytest.mark.usefixtures("submissions")
def test_stale_gradient_is_reported(enrol_device):
    device = enrol_device("stale")
    _, options = device.write_gradient()
    (line,) = device.run_command("submit", *options[:-1], "1", expected_status=EXIT_NOT_APPLIED).lines
    assert line["outcome"] == "STALE"


@pytest.mark.usefixtures("submissions")
def test_rollback_is_reported_by_the_next_fetch_only(fleet, enrol_device):
    device = enrol_device("rolled-back")
    device.fetch_policy()
    fleet.client.roll_back_policy(1, "test")
    policies = [device.fetch_policy() for _ in range(2)]
    assert [policy.is_rolled_back for policy in policies] == [True, False]
    assert_latest_policy(fleet, policies[0])


def test_incompatible_spec_is_reported(enrol_device):
    device = enrol_device("incompatible")
    device.identity = replace(device.identity, spec=replace(BASIS.spec, seed=1))
    assert "INCOMPATIBLE" in device.run_command("fetch", expected_status=1).error


def test_revocation_is_reported(fleet, enrol_device):
    device = enrol_device("revoked")
    device.fetch_policy()
    fleet.client.revoke_devices(["revoked"])
    result = device.run_command("fetch", expected_status=1)
    assert "REVOKED" in result.error
    assert result.lines == [{"may_act": False, "lease_seconds": 0}]


def test_stop_is_reported_with_a_full_disk(fleet, enrol_device):
    device = enrol_device("full")
    fleet.client.set_rollout(1)
    assert 96 * 3600 - 120 < device.fetch_policy().lease_seconds <= 96 * 3600
    for name in ("session", "policy", "job", "output"):
        (device.state_directory / f"{name}.new").symlink_to("/dev/full")
    fleet.client.set_rollout(0)
    assert not device.fetch_policy().may_act
    result = device.run_command("fetch", "--parameters", device.state_directory / "output", expected_status=1)
    assert result.lines == [{"may_act": False, "lease_seconds": 0}]


def submit_until_judged(admin, device, scale):
    """Return the first outcome from a round in which the filter ran. On a busy machine, some rounds pause."""
    agent_index = next(d.agent_index for d in admin.iterate_devices({}) if d.name == device.identity.name)
    for _ in range(10):
        command = device.create_command("submit", *device.write_gradient(scale)[1])
        line = json.loads(subprocess.run(command, capture_output=True).stdout)
        if line["outcome"] != "SUPERSEDED":
            break
        [body] = wait_until(partial(list_deciding_rounds, admin, agent_index, line["sequence"]))
        if body.step or (body.row_count >= 4 and "exceeded timeout_seconds" not in body.pause_reason):
            break
    return line["outcome"]


def list_deciding_rounds(admin, agent_index, sequence):
    rounds = (
        entry.body for entry in map(decode_entry, admin.read_entries()) if isinstance(entry.body, Round)
    )
    return [b for b in rounds if (agent_index, sequence) in (r[:2] for r in decode_manifest(b.manifest))]


def test_filter_takes_the_gradients_among_those_of_python_agents_and_refuses_a_large_scale(
    sanitized_directory, tmp_path
):
    """The learner is the default one. A round needs four rows, so the Python agents take part in each."""
    coordinator = create_small_fleet_config(round_seconds=1.0, min_window_rounds=1)
    job = JobConfig(
        learning=LearningConfig(episodes_per_gradient=EPISODE_COUNT),
        coordinator=structs.replace(coordinator, min_accepted_count=4),
    )
    with LocalCluster(tmp_path / "cluster", job) as cluster, ExitStack() as runtimes:
        fleet = SmallFleet(cluster.layout.directory, tmp_path)
        for index in range(5):
            identity = fleet.enrol_identity(f"python-{index}")
            # Rounds are 30 times as frequent as by default. The default budget would last for 40 of them.
            options = {"compute_seconds": 0.3, "byte_budget": 30 * DEFAULT_BYTE_BUDGET}
            runtimes.enter_context(fleet.create_runtime(identity, **options))
        device = Device(sanitized_directory / "fleetgrad-client", tmp_path, fleet.enrol_identity("c"))
        outcomes = {1: [], 30: [], 0.03: []}
        for scale in (1, 30, 0.03, 1):
            outcomes[scale].append(submit_until_judged(fleet.client, device, scale))
    assert outcomes == {1: ["APPLIED"] * 2, 30: ["FILTERED"], 0.03: ["APPLIED"]}


def test_discrete_policy_with_imported_weights_matches_python(sanitized_directory, tmp_path):
    """The vectors have neither of these in a fingerprint."""
    environment = EnvironmentConfig(name="CartPole-v1")
    policy_config = PolicyConfig(hidden_sizes=(5,), block_count=2, seed=2**63 - 1)
    spec = create_basis(policy_config, create_task(environment)).spec
    rng = np.random.default_rng(0)
    vectors = {
        "initial": rng.normal(size=spec.parameter_count).astype("<f4"),
        "wrong": rng.normal(size=spec.parameter_count).astype("<f4"),
        "observation": rng.normal(size=spec.observation_size).astype("<f4"),
    }
    for name, vector in vectors.items():
        vector.tofile(tmp_path / name)
    weights_path = tmp_path / "initial.safetensors"
    safetensors.numpy.save_file(convert_to_tensors(spec, vectors["initial"]), weights_path)
    policy_config = structs.replace(policy_config, initial_weights=str(weights_path))
    job = structs.replace(JOB, environment=environment, policy=policy_config)
    with LocalCluster(tmp_path / "cluster", job) as cluster:
        identity = SmallFleet(cluster.layout.directory, tmp_path).enrol_identity("imported")
        device = Device(sanitized_directory / "fleetgrad-client", tmp_path, identity)
        policy = device.fetch_policy(
            "--initial-parameters", tmp_path / "initial", "--observation", tmp_path / "observation"
        )
        result = device.run_command("fetch", "--initial-parameters", tmp_path / "wrong", expected_status=1)
    np.testing.assert_array_equal(policy.parameters, vectors["initial"])
    assert policy.action == select_actions(spec, vectors["initial"], vectors["observation"][None]).tolist()
    assert "does not match initial_weights_digest" in result.error


@pytest.mark.fault
def test_program_learns_its_arm_and_new_settings_and_then_trains(sanitized_directory, tmp_path):
    job = structs.replace(JOB, policy=structs.replace(JOB.policy, initial_schedule="none"))
    directory = tmp_path / "cluster"
    with LocalCluster(directory, job):
        fleet = SmallFleet(directory, tmp_path)
        device = Device(sanitized_directory / "fleetgrad-client", tmp_path, fleet.enrol_identity("a", None))
        # The first fetch needs the settings at once, and the second replaces saved ones.
        for fraction, action_std in ((0, 0.25), (1, 0.5)):
            overrides = [
                "--set",
                f"policy.action_std={action_std}",
                "--set",
                "environment.reward.cost_weight=2",
            ]
            run_command(directory, "training", "update", write_scenario(tmp_path / "a.toml", job), *overrides)
            fleet.client.set_rollout(fraction)
            policy = device.fetch_policy("--fault", "2")
            assert (policy.may_act, policy.action_std, policy.reward_weights[0]) == (fraction, action_std, 2)
            assert device.submit_new_gradient().outcome == "APPLIED"


@pytest.mark.fault
def test_both_clients_follow_the_replacement_of_every_replica_that_they_know(sanitized_directory, tmp_path):
    with LocalCluster(tmp_path / "cluster", JOB) as cluster:
        fleet = SmallFleet(cluster.layout.directory, tmp_path)
        known_replicas = fleet.replicas[:1]
        device = Device(
            sanitized_directory / "fleetgrad-client", tmp_path, fleet.enrol_identity("c", known_replicas)
        )
        identities = {
            transport: fleet.enrol_identity(transport, known_replicas) for transport in ("udp", "http")
        }

        def run_devices():
            """Return once each has a new lease and an address list."""
            assert device.fetch_policy().may_act
            wait_until((device.state_directory / "addresses").exists)
            for transport, identity in identities.items():
                directory = tmp_path / transport
                options = {"transport": transport, "runtime_directory": Path(tempfile.mkdtemp(dir=tmp_path))}
                with AgentRuntime(identity, directory, BASIS, **options) as runtime:
                    wait_until(
                        lambda: runtime.policy and runtime.policy.may_act and len(runtime._replicas) > 2
                    )

        fleet.client.set_rollout(1.0)
        name = membership.add_replica(cluster.layout).name
        cluster.reload_configs()
        cluster.start_replica(name)
        membership.wait_for_phase(cluster.layout, [name], ReplicaPhase.ACTIVE, 120)
        run_devices()
        membership.remove_replicas(cluster.layout, ["replica-0"], 120)
        cluster.kill_replicas("replica-0")
        shutil.copytree(device.state_directory, tmp_path / "copy", ignore=shutil.ignore_patterns("socket"))
        device.state_directory = tmp_path / "copy"  # It has no daemon, so the addresses come from the file.
        run_devices()
