"""The agent of a real controller: a thread with a transport, a state directory and a gradient source."""

import contextlib
import fcntl
import os
import threading
import time
from collections.abc import Iterator
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any, Literal, Self

import numpy as np

from fleetgrad.agent.boot_store import open_boot_store, read_boot_time
from fleetgrad.agent.callbacks import CallbackGuard, CallbackWorker
from fleetgrad.agent.channel import Transmission
from fleetgrad.agent.controller import DEFAULT_BYTE_BUDGET, Agent, GradientRequest
from fleetgrad.agent.identity import Identity
from fleetgrad.agent.listener import AgentListener
from fleetgrad.agent.loggers import get_logger
from fleetgrad.agent.policy_sync import Policy
from fleetgrad.agent.sources import GradientSource, LatestGradient
from fleetgrad.agent.store import MonitoredFileStore
from fleetgrad.agent.transports import HttpTransport, Transport, UdpTransport
from fleetgrad.agent.undelivered import Undelivered
from fleetgrad.arrays import FloatArray
from fleetgrad.errors import FleetgradError, InputError
from fleetgrad.policy.basis import BlockBasis
from fleetgrad.policy.quantizer import encode_gradient
from fleetgrad.protocol.messages import DeviceActivity, DeviceFault, RefusalReason

TransportName = Literal["udp", "http"]
_EncodedGradient = tuple[GradientRequest, dict[int, bytes]]

_TRANSPORTS: dict[str, type[UdpTransport | HttpTransport]] = {"udp": UdpTransport, "http": HttpTransport}
_STOP_CHECK_INTERVAL_SECONDS = 0.5
_FIRST_POLL_TIMEOUT_SECONDS = 10.0
_ERROR_BACKOFF_SECONDS = 1.0
_SOURCE_MARGIN_SECONDS = 1.0
_MAX_CALLBACK_WAIT_SECONDS = 10.0
_MAX_PENDING_EVENT_COUNT = 1000
_CLOCK_ID = getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC)
"""On Linux, `CLOCK_MONOTONIC` stops while the system is suspended, which would extend the lease."""
_ADVICE = {
    RefusalReason.INCOMPATIBLE: "the firmware or the provisioning file's spec does not match the cluster",
    RefusalReason.MALFORMED: "the cluster cannot decode this firmware's requests",
    RefusalReason.REVOKED: "the device is revoked",
}

logger = get_logger(__name__)


class AgentRuntime:
    """Follows the policy and submits gradients in the background, for the duration of a `with` block.

    Args:
        basis: `BlockBasis(identity.spec)`, with the initial parameters if the cluster imported its own.
        source: Without one, the controller only follows the policy. Any `fault` and `activity` are reported.
        compute_seconds: How long `source` takes. A gradient is requested this much earlier.
        listener: Its methods run in order in one thread. Exceptions of it and `source` are only logged.
        runtime_directory: A tmpfs for the lease. The default is $FLEETGRAD_RUNTIME_DIRECTORY, or /dev/shm.
    """

    def __init__(
        self,
        identity: Identity,
        state_directory: Path,
        basis: BlockBasis,
        source: GradientSource | None = None,
        *,
        transport: TransportName = "udp",
        byte_budget: int = DEFAULT_BYTE_BUDGET,
        compute_seconds: float = 1.0,
        listener: AgentListener | None = None,
        runtime_directory: Path | None = None,
    ) -> None:
        if transport not in _TRANSPORTS:
            raise InputError(f"transport={transport!r} is not one of {list(_TRANSPORTS)}")
        if basis.spec != identity.spec:
            raise InputError(f"basis.spec={basis.spec} is not the provisioned spec={identity.spec}")
        self._basis = basis
        self._source = source
        self._guard = CallbackGuard(identity.name)
        self._rng = np.random.default_rng()
        self._is_stopping = threading.Event()
        self._is_online = True
        with contextlib.ExitStack() as resources:
            self._store = store = MonitoredFileStore(state_directory)
            _lock_directory(state_directory, resources)
            self._transport: Transport = _TRANSPORTS[transport](identity.replicas)
            resources.callback(self._transport.close)
            timeout_seconds = min(compute_seconds + _SOURCE_MARGIN_SECONDS, _MAX_CALLBACK_WAIT_SECONDS)
            self._worker = CallbackWorker[_EncodedGradient]("source.provide_gradient", timeout_seconds)
            self._status_worker = CallbackWorker[tuple[DeviceFault, DeviceActivity]](
                "source.fault or source.activity", _SOURCE_MARGIN_SECONDS
            )
            listener_worker = CallbackWorker[None](
                "listener", _MAX_CALLBACK_WAIT_SECONDS, _MAX_PENDING_EVENT_COUNT
            )
            self._workers: list[CallbackWorker[Any]] = []
            if source is not None:
                self._workers += [self._worker, self._status_worker]
            if listener is not None:
                self._workers.append(listener_worker)
            for worker in self._workers:
                resources.callback(worker.close)
            self._agent = Agent(
                identity,
                _read_clock(),
                store=store,
                boot_store=open_boot_store(runtime_directory, identity),
                boot_time=read_boot_time(),
                listener=None if listener is None else self._guard.wrap_listener(listener, listener_worker),
                byte_budget=byte_budget,
                overhead=self._transport.overhead,
                compute_seconds=compute_seconds,
                has_pending_outcomes=listener_worker.has_required_callbacks,
                follows_addresses=True,
            )
            self._replicas = identity.replicas
            self._resources = resources.pop_all()
        if isinstance(source, LatestGradient):
            source.state_directory = source.state_directory or state_directory

    def __enter__(self) -> Self:
        if self._is_stopping.is_set():
            raise FleetgradError("this AgentRuntime has exited and cannot be entered again; create a new one")
        has_polled = threading.Event()
        try:
            self._start_threads(has_polled)  # before the poll, which reserves part of `byte_budget`
        except BaseException:
            self._is_stopping.set()
            self._resources.close()
            raise
        try:
            has_polled.wait(_FIRST_POLL_TIMEOUT_SECONDS)  # it resumes a saved lease, unless the disk blocks
        except BaseException:
            self.__exit__()
            raise
        return self

    def _start_threads(self, has_polled: threading.Event) -> None:
        for worker in self._workers:
            worker.start_thread()  # the process may be at its task limit by the first callback
        self._transport.start_threads()
        name = f"agent {self._agent.identity.name}"
        self._thread = threading.Thread(target=self._run_agent, args=[has_polled], name=name, daemon=True)
        self._thread.start()

    def __exit__(self, *exception: object) -> None:
        """If a write blocks, the agent's thread keeps the state directory locked until the write ends."""
        self._is_stopping.set()
        while self._thread.is_alive() and not self._store.has_timed_out:
            self._thread.join(_STOP_CHECK_INTERVAL_SECONDS)

    @property
    def policy(self) -> Policy | None:
        """The installed policy, also offline after a restart. Read it for each action: `may_act` expires."""
        is_blocked = self._store.has_timed_out  # the agent's thread can then neither receive nor apply a stop
        policy = self._agent.get_policy(_read_clock())
        return replace(policy, may_act=False) if policy and is_blocked else policy

    @property
    def refusal_reason(self) -> RefusalReason | None:
        """Why the last request was refused, or None if it was served."""
        return self._agent.refusal_reason

    @property
    def key_generation(self) -> int:
        return self._agent.key_generation

    def get_metered_bytes(self) -> int:
        """Return the traffic of the last hour."""
        return self._agent.get_metered_bytes(_read_clock())

    def _read_fault(self) -> DeviceFault:
        return DeviceFault(getattr(self._source, "fault", None) or DeviceFault.NONE)

    def _read_activity(self) -> DeviceActivity:
        return DeviceActivity(getattr(self._source, "activity", None) or DeviceActivity.UNKNOWN)

    def _read_status(self) -> tuple[DeviceFault, DeviceActivity]:
        return (
            self._guard.run_callback("source.fault", self._read_fault, DeviceFault.OTHER),
            self._guard.run_callback("source.activity", self._read_activity, DeviceActivity.UNKNOWN),
        )

    def _poll_agent(self) -> list[Transmission]:
        if self._source is not None:
            self._status_worker.start_callback(self._read_status)
            fault, activity = self._status_worker.take_result() or (DeviceFault.OTHER, DeviceActivity.UNKNOWN)
        else:
            fault, activity = self._read_status()
        self._agent.report_fault(fault)
        self._agent.report_activity(activity)
        if self._agent.replicas != self._replicas:
            self._replicas = self._agent.replicas
            self._transport.set_replicas(self._replicas)
            self._agent.set_overhead(self._transport.overhead)
        self._is_online = any(route.is_routable() for route in self._transport.routes)
        return self._agent.poll(_read_clock(), self._is_online)

    def _run_agent(self, has_polled: threading.Event) -> None:
        with self._resources:
            with self._log_failure():
                try:
                    transmissions = self._poll_agent()
                finally:
                    has_polled.set()
                for transmission in transmissions:
                    self._transport.send_request(transmission)
            while not self._is_stopping.is_set():
                self._store.clear_timeout()
                with self._log_failure():
                    self._run_iteration()
            with self._log_failure():
                self._agent.save_state(_read_clock())

    @contextlib.contextmanager
    def _log_failure(self) -> Iterator[None]:
        """An unexpected error must not end policy updates."""
        try:
            yield
        except Exception:
            logger.exception("agent name=%r failed, and continues", self._agent.identity.name)
            self._is_stopping.wait(_ERROR_BACKOFF_SECONDS)

    def _run_iteration(self) -> None:
        agent = self._agent
        timeout_seconds = _STOP_CHECK_INTERVAL_SECONDS
        if self._is_online:
            timeout_seconds = min(max(agent.next_poll_time - _read_clock(), 0), timeout_seconds)
        reply = self._transport.receive_reply(timeout_seconds)
        if isinstance(reply, Undelivered):
            agent.handle_undelivered(reply.datagram, _read_clock())
        elif reply is not None:
            previous_reason = agent.refusal_reason
            agent.receive(reply, _read_clock())
            if (reason := agent.refusal_reason) != previous_reason and reason in _ADVICE:
                logger.error(
                    "agent name=%r is refused as %s: %s", agent.identity.name, reason.name, _ADVICE[reason]
                )
        if byte_count := self._transport.take_retransmitted_bytes():
            agent.record_extra_bytes(byte_count, _read_clock())
        if agent.next_poll_time <= _read_clock():
            for transmission in self._poll_agent():
                self._transport.send_request(transmission)
            if (request := agent.take_gradient_request()) and (source := self._source):
                compute = partial(self._compute_gradient, source, request)
                guarded = partial(self._guard.run_callback, "source.provide_gradient", compute, None)
                self._worker.start_callback(guarded)
        if result := self._worker.take_result():
            agent.submit(*result)

    def _compute_gradient(self, source: GradientSource, request: GradientRequest) -> _EncodedGradient | None:
        gradient = source.provide_gradient(request)
        if gradient is None:
            return None
        if gradient.policy.server_public_key not in (b"", request.policy.server_public_key):
            logger.warning("discarded the gradient of another cluster's version=%d", gradient.policy.version)
            return None
        if gradient.policy.version < request.min_base_version or not np.isfinite(gradient.values).all():
            logger.warning(
                "discarded the gradient of version=%d: it is not finite, or below min_base_version=%d",
                gradient.policy.version,
                request.min_base_version,
            )
            return None
        gradients = encode_blocks(self._basis, gradient.values, request.block_indexes, self._rng)
        policy = replace(gradient.policy, server_public_key=request.policy.server_public_key)
        return replace(request, policy=policy), gradients


def _read_clock() -> float:
    return time.clock_gettime(_CLOCK_ID)


def encode_blocks(
    basis: BlockBasis, full_gradient: FloatArray, block_indexes: tuple[int, ...], rng: np.random.Generator
) -> dict[int, bytes]:
    return {
        index: encode_gradient(basis.spec, basis.project(full_gradient, index), rng)
        for index in block_indexes
    }


def _lock_directory(directory: Path, resources: contextlib.ExitStack) -> None:
    """Two agents on one state would reuse each other's sequence numbers and budget. It writes nothing."""
    try:
        resources.callback(os.close, descriptor := os.open(directory, os.O_RDONLY))
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError as error:
        raise FleetgradError(f"state_directory={directory} is in use by another agent") from error
    except OSError as error:  # a failed disk must not end the control loop
        logger.error("cannot open state_directory=%s, so the state stays in memory: %s", directory, error)
