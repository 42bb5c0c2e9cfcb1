"""A client that holds a valid key and ignores the protocol's rules. It does no I/O."""

import random
from collections import OrderedDict, deque

from fleetgrad.agent.identity import Identity
from fleetgrad.agent.listener import AgentListener
from fleetgrad.policy.quantizer import get_encoded_size
from fleetgrad.protocol.codec import decode_reply, encode_request
from fleetgrad.protocol.envelope import NONCE_SIZE, SessionKeys, compute_agent_id, read_request_nonce
from fleetgrad.protocol.messages import (
    EMPTY_COOKIE,
    Fetch,
    Query,
    Refusal,
    Reply,
    Request,
    Submission,
    get_active_block,
)

_MAX_REQUEST_COUNT = 4096
_MAX_SUBMISSION_COUNT = 16


class HostileClient:
    """Equivocates, reuses sequence numbers, lies about versions and sends malformed gradients."""

    def __init__(self, identity: Identity, listener: AgentListener, rng: random.Random) -> None:
        self.identity = identity
        self._listener = listener
        self._rng = rng
        self._agent_id = compute_agent_id(identity.name)
        self._keys = SessionKeys.derive_for_agent(identity.private_key, identity.server_public_key)
        self._requests: OrderedDict[bytes, Request] = OrderedDict()
        self._submissions: deque[Submission] = deque(maxlen=_MAX_SUBMISSION_COUNT)
        self._cookie = EMPTY_COOKIE
        self._counter = self._version = self._active_block = self._decided_sequence = 0

    def create_head_request(self) -> bytes:
        """Return a valid request for the latest version."""
        request = Request(
            self.identity.spec.fingerprint, 0, highest_version_seen=0, fetch=Fetch(self._version)
        )
        return self._seal_request(request)

    def create_hostile_request(self) -> bytes:
        rng = self._rng
        request = Request(self.identity.spec.fingerprint, 0)
        request.highest_version_seen = rng.choice((0, 0, 0, self._version, self._version + 1))
        if rng.random() < 0.7:
            request.submission = self._choose_submission()
        if rng.random() < 0.5:
            target_version = rng.choice((0, 0, self._draw_version()))
            request.fetch = Fetch(self._draw_version(), target_version, rng.randrange(2))
        else:
            request.waits_for_outcome = request.submission is not None and rng.random() < 0.5
        queried = rng.sample(self._submissions, min(len(self._submissions), rng.randrange(4)))
        request.queries = tuple(Query(s.sequence, s.compute_digest()) for s in queried)
        return self._seal_request(request)

    def is_reply_to_last_request(self, datagram: bytes) -> bool:
        return read_request_nonce(datagram) == next(reversed(self._requests))

    def receive_reply(self, datagram: bytes) -> Reply | Refusal | None:
        """Record and return the reply, or return None if its request is forgotten."""
        request = self._requests.get(read_request_nonce(datagram))
        if request is None:
            return None
        reply = decode_reply(self._keys.open_reply(datagram))
        assert isinstance(reply, Reply | Refusal)  # it sends no poll
        self._listener.record_reply(self.identity.name, request, reply, 0.0)
        self._cookie = reply.cookie
        if isinstance(reply, Reply):
            for outcome in reply.outcomes:
                if outcome.code.is_terminal:
                    self._decided_sequence = max(self._decided_sequence, outcome.sequence)
            if reply.part is not None and reply.part.target_version > self._version:
                self._version = reply.part.target_version
                self._active_block = get_active_block(
                    self._version, reply.schedule.rotation_versions, self.identity.spec.block_count
                )
        return reply

    def _seal_request(self, request: Request) -> bytes:
        self._counter += 1
        request.counter, request.cookie = self._counter, self._cookie
        nonce = self._rng.randbytes(NONCE_SIZE)
        self._requests[nonce] = request
        if len(self._requests) > _MAX_REQUEST_COUNT:
            self._requests.popitem(last=False)
        self._listener.record_request(self.identity.name, request, 0.0)
        return self._keys.seal_request(self._agent_id, nonce, encode_request(request))

    def _draw_version(self) -> int:
        return max(self._version - self._rng.choice((-1, 0, 0, 0, 0, 1, 2, 3, 5, 20)), 0)

    def _choose_submission(self) -> Submission:
        rng, spec = self._rng, self.identity.spec
        if self._submissions and rng.random() < 0.3:
            return rng.choice(self._submissions)
        sequence = max(self._decided_sequence + rng.randint(-1, 3), 0)
        gradient = rng.randbytes(get_encoded_size(spec) - (rng.random() < 0.1))
        block_offsets = rng.choice(((0, 1), (0, 1), (0,), (1,)))
        gradients = {(self._active_block + offset) % spec.block_count: gradient for offset in block_offsets}
        self._submissions.append(Submission(sequence, self._draw_version(), gradients))
        return self._submissions[-1]
