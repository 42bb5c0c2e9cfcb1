"""`AgentRuntime` receives stops and rollbacks whatever the firmware's source and listener do."""

import pickle
import select
import socket
import subprocess
import sys
import threading
import time
from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest

from fleetgrad.agent import callbacks
from fleetgrad.agent.listener import AgentListener
from fleetgrad.agent.runtime import AgentRuntime
from fleetgrad.agent.sources import Gradient
from fleetgrad.agent.store import FileStore, write_private_file
from fleetgrad.coordinator.rollback import create_rollback
from fleetgrad.coordinator.rollout import create_rollout
from fleetgrad.errors import FleetgradError
from fleetgrad.policy.basis import BlockBasis
from tests.agent.harness import SMALL_SPEC, World
from tests.agent.test_settings import PROVISIONED, update_job
from tests.c_client.harness import ScriptedGateway, create_identity


def raise_error(*arguments):
    raise OSError("the sensor bus is down")


def raise_exit(*arguments):
    raise SystemExit


def refuse_thread(_):
    raise RuntimeError("can't start new thread")


def serve_requests(gateway, udp_socket, is_complete):
    deadline = time.monotonic() + 30
    while not is_complete():
        assert time.monotonic() < deadline
        if select.select([udp_socket], [], [], 0.01)[0]:
            datagram, address = udp_socket.recvfrom(2048)
            for reply in gateway.exchange_datagram(datagram):
                udp_socket.sendto(reply, address)


def assert_runtime_follows_the_cluster(
    directory, source=None, listener=None, is_ready=lambda: True, after_start=lambda: None
):
    world = World(SMALL_SPEC, round_seconds=0.1, min_window_rounds=1)
    gateway, version = ScriptedGateway(world), update_job(world, PROVISIONED)

    def serve_until(expected):
        serve_requests(
            gateway,
            udp_socket,
            lambda: (
                (policy := runtime.policy) and (policy.version, policy.may_act) == expected and is_ready()
            ),
        )

    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as udp_socket:
        udp_socket.bind(("127.0.0.1", 0))
        identity, basis = create_identity(world, udp_socket.getsockname()[1]), BlockBasis(SMALL_SPEC)
        with AgentRuntime(
            identity, directory, basis, source, compute_seconds=0.01, listener=listener
        ) as runtime:
            after_start()
            serve_until((version, True))
            world.commit_entry(create_rollback(world.archive, 0, "test"))
            serve_until((version + 1, True))
            world.commit_entry(create_rollout(0.0))
            serve_until((version + 1, False))


@pytest.mark.parametrize("name", ["record_reply", "record_permission", "record_policy"])
def test_failing_listener_hides_no_stop_and_no_rollback(tmp_path, caplog, name):
    listener = AgentListener()
    setattr(listener, name, raise_error)
    assert_runtime_follows_the_cluster(tmp_path, listener=listener)
    assert caplog.text.count(f"listener.{name} of agent") == 1


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("fault", property(raise_error)),
        ("fault", None),
        ("activity", property(raise_exit)),
        ("activity", "on"),
    ],
)
def test_failing_source_hides_no_stop_and_no_rollback(tmp_path, name, value):
    source = type("Source", (), {"provide_gradient": raise_error, name: value})()
    assert_runtime_follows_the_cluster(tmp_path, source)


def test_blocking_source_hides_no_stop_and_no_rollback(tmp_path, monkeypatch):
    def provide_gradient(request):
        requests.append(request)
        is_released.wait(60)

    requests, is_released = [], threading.Event()
    monkeypatch.setattr(callbacks, "_CLOSE_TIMEOUT_SECONDS", 0, raising=False)
    assert_runtime_follows_the_cluster(
        tmp_path, SimpleNamespace(provide_gradient=provide_gradient), is_ready=lambda: requests
    )
    is_released.set()
    assert len(requests) == 1


def test_runtime_that_has_exited_is_not_entered_again(tmp_path):
    with AgentRuntime(create_identity(World(SMALL_SPEC)), tmp_path, BlockBasis(SMALL_SPEC)) as runtime:
        pass
    with pytest.raises(FleetgradError, match="cannot be entered again"), runtime:
        pass


def test_blocking_listener_and_fault_hide_no_stop_and_no_rollback(tmp_path, monkeypatch):
    def wait_for_release(*arguments):
        if not is_released.wait(40):
            timeouts.append(arguments)
            is_released.set()

    is_released, timeouts, listener = threading.Event(), [], AgentListener()
    listener.record_reply = wait_for_release
    source = type("Source", (), {"provide_gradient": raise_error, "fault": property(wait_for_release)})()
    monkeypatch.setattr(callbacks, "_CLOSE_TIMEOUT_SECONDS", 0)
    monkeypatch.setattr("fleetgrad.agent.runtime._MAX_CALLBACK_WAIT_SECONDS", 0.1, raising=False)
    assert_runtime_follows_the_cluster(tmp_path, source, listener)
    is_released.set()
    assert not timeouts


@pytest.mark.parametrize("is_restarted", [False, True])
def test_blocking_listener_loses_no_outcome(tmp_path, monkeypatch, caplog, is_restarted):
    def provide_gradient(request):
        return Gradient(request.policy, np.ones_like(basis.initial_parameters))

    def record_outcome(name, submission, outcome, now):
        sequences.append(submission.sequence)
        if len(sequences) == 1:
            is_released.wait(60)

    def serve_rounds(is_complete):
        while not is_complete():
            serve_requests(gateway, udp_socket, lambda: is_complete() or gateway.count_pending_submissions())
            world.commit_round()

    sequences, is_released, listener = [], threading.Event(), AgentListener()
    listener.record_outcome = record_outcome
    monkeypatch.setattr(callbacks, "_CLOSE_TIMEOUT_SECONDS", 0)
    monkeypatch.setattr("fleetgrad.agent.runtime._MAX_CALLBACK_WAIT_SECONDS", 0.1)
    world, basis = World(SMALL_SPEC, round_seconds=0.1, min_window_rounds=1), BlockBasis(SMALL_SPEC)
    gateway, options = ScriptedGateway(world), {"compute_seconds": 0.01, "byte_budget": 10**8}
    update_job(world, PROVISIONED)
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as udp_socket:
        udp_socket.bind(("127.0.0.1", 0))
        arguments = create_identity(world, udp_socket.getsockname()[1]), tmp_path, basis
        source = SimpleNamespace(provide_gradient=provide_gradient)
        with AgentRuntime(*arguments, source, listener=listener, **options):
            serve_rounds(lambda: sequences)
            if not is_restarted:
                serve_rounds(lambda: "listener exceeds timeout_seconds" in caplog.text)
                next_sequence = FileStore(tmp_path).read("session")["outbox"]["next_sequence"]
                is_released.set()
                serve_rounds(lambda: max(sequences) > next_sequence)
        if is_restarted:
            with AgentRuntime(*arguments, listener=listener, **options):
                serve_rounds(lambda: sequences[0] in sequences[1:])
    is_released.set()
    assert sequences.count(sequences[0]) == 1 + is_restarted


def test_full_queue_skips_no_outcome_and_no_permission():
    calls, is_released, listener = [], threading.Event(), AgentListener()
    listener.record_request = lambda: is_released.wait(60)
    listener.record_reply = listener.record_outcome = listener.record_permission = calls.append
    worker = callbacks.CallbackWorker("listener", timeout_seconds=0)
    worker.start_thread()
    wrapper = callbacks.CallbackGuard("device").wrap_listener(listener, worker)
    wrapper.record_request()
    wrapper.record_reply("reply")
    wrapper.record_outcome("outcome")
    wrapper.record_permission("permission")
    is_released.set()
    worker.close()
    assert calls == ["outcome", "permission"]


def test_runtime_that_is_entered_after_a_fork_calls_the_listener(tmp_path):
    program = """
import os, pickle, sys, threading
from fleetgrad.agent.listener import AgentListener
from fleetgrad.agent.runtime import AgentRuntime
from fleetgrad.policy.basis import BlockBasis
identity, state_directory = pickle.load(sys.stdin.buffer)
listener, has_request, threads = AgentListener(), threading.Event(), []
listener.record_start = lambda *_: threads.append(threading.current_thread())
listener.record_request = lambda *_: has_request.set()
runtime = AgentRuntime(identity, state_directory, BlockBasis(identity.spec), listener=listener)
if os.fork():
    sys.exit(os.waitstatus_to_exitcode(os.wait()[1]))
with runtime:
    assert has_request.wait(30)
    assert [thread.is_alive() for thread in threads] == [True]
assert not threads[0].is_alive()
"""
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as udp_socket:
        udp_socket.bind(("127.0.0.1", 0))
        identity = create_identity(World(SMALL_SPEC), udp_socket.getsockname()[1])
        subprocess.run([sys.executable, "-c", program], input=pickle.dumps((identity, tmp_path)), check=True)


def test_blocked_write_suspends_the_permission(tmp_path, monkeypatch):
    def write_file(path, *arguments):
        if path.parent == tmp_path:  # the runtime directory is a tmpfs, which does not block
            is_released.wait(60)
        write_private_file(path, *arguments)

    world, is_released = World(SMALL_SPEC, round_seconds=0.1, min_window_rounds=1), threading.Event()
    gateway = ScriptedGateway(world)
    monkeypatch.setattr("fleetgrad.agent.store.write_private_file", write_file)
    monkeypatch.setattr("fleetgrad.agent.store._MAX_WRITE_SECONDS", 0.5, raising=False)
    is_released.set()
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as udp_socket:
        udp_socket.bind(("127.0.0.1", 0))
        identity = create_identity(world, udp_socket.getsockname()[1])
        with AgentRuntime(identity, tmp_path, BlockBasis(SMALL_SPEC)) as runtime:
            serve_requests(gateway, udp_socket, lambda: runtime.policy and runtime.policy.may_act)
            is_released.clear()
            try:
                serve_requests(gateway, udp_socket, lambda: not runtime.policy.may_act)
            finally:
                is_released.set()
            serve_requests(gateway, udp_socket, lambda: runtime.policy.may_act)


def test_first_callbacks_run_at_the_task_limit(tmp_path, monkeypatch):
    listener, permissions, requests = AgentListener(), [], []
    listener.record_permission = lambda *arguments: permissions.append(arguments)
    assert_runtime_follows_the_cluster(
        tmp_path,
        SimpleNamespace(provide_gradient=requests.append),
        listener,
        is_ready=lambda: requests and permissions,
        after_start=lambda: monkeypatch.setattr(threading.Thread, "start", refuse_thread),
    )


def limit_thread_starts(monkeypatch, max_count):
    """Return the list of the threads that have started."""
    threads, start_thread = [], threading.Thread.start

    def start_limited_thread(thread):
        if len(threads) == max_count:
            refuse_thread(thread)
        threads.append(thread)
        start_thread(thread)

    monkeypatch.setattr(threading.Thread, "start", start_limited_thread)
    return threads


@pytest.mark.parametrize("max_count", range(5))
def test_failed_start_releases_the_state_directory_and_its_threads(tmp_path, monkeypatch, max_count):
    identity = create_identity(World(SMALL_SPEC))
    identity = replace(identity, replicas=identity.replicas * 2)
    arguments = identity, tmp_path, BlockBasis(SMALL_SPEC), SimpleNamespace()
    with monkeypatch.context() as patch:
        threads = limit_thread_starts(patch, max_count)
        with (
            pytest.raises(RuntimeError, match="new thread"),
            AgentRuntime(*arguments, transport="http", listener=AgentListener()),
        ):
            pass
    with AgentRuntime(*arguments):
        for thread in threads:
            thread.join(30)
            assert not thread.is_alive()


def test_runtime_without_source_and_listener_needs_one_thread(tmp_path, monkeypatch):
    limit_thread_starts(monkeypatch, 1)
    assert_runtime_follows_the_cluster(tmp_path)


def test_failed_starts_use_none_of_the_byte_budget(tmp_path, monkeypatch):
    arguments = create_identity(World(SMALL_SPEC)), tmp_path, BlockBasis(SMALL_SPEC)
    limit_thread_starts(monkeypatch, 0)
    for _ in range(3):
        runtime = AgentRuntime(*arguments)
        with pytest.raises(RuntimeError, match="new thread"), runtime:
            pass
        assert runtime.get_metered_bytes() == 0


def test_blocked_disk_blocks_neither_the_start_nor_the_exit(tmp_path, monkeypatch):
    is_released = threading.Event()
    monkeypatch.setattr("fleetgrad.agent.store.write_private_file", lambda *_: is_released.wait(30))
    monkeypatch.setattr("fleetgrad.agent.store._MAX_WRITE_SECONDS", 0.2)
    monkeypatch.setattr("fleetgrad.agent.runtime._FIRST_POLL_TIMEOUT_SECONDS", 0.1, raising=False)
    identity, start_time = create_identity(World(SMALL_SPEC), 9), time.monotonic()
    with AgentRuntime(identity, tmp_path / "state", BlockBasis(SMALL_SPEC)) as runtime:
        assert runtime.policy is None
    assert time.monotonic() - start_time < 20
    with pytest.raises(FleetgradError, match="in use"):
        AgentRuntime(identity, tmp_path / "state", BlockBasis(SMALL_SPEC))
    is_released.set()
    runtime._thread.join()
    with AgentRuntime(identity, tmp_path / "state", BlockBasis(SMALL_SPEC)):
        pass
