"""A probe of the live faults returns only the answer to its own request."""

import socket
from concurrent.futures import ThreadPoolExecutor

from benchmarks.testbed.clients import ClientGroup
from fleetgrad.agent.identity import Identity, ReplicaAddress
from fleetgrad.protocol.codec import encode_reply
from fleetgrad.protocol.envelope import NONCE_SIZE, SessionKeys, derive_public_key, read_own_nonce
from fleetgrad.protocol.messages import EMPTY_COOKIE, MAX_DATAGRAM_SIZE, Refusal, RefusalReason
from tests.agent.harness import SMALL_SPEC

PRIVATE_KEY, SERVER_PUBLIC_KEY = bytes([1]) * 32, derive_public_key(bytes([2]) * 32)


def test_late_reply_to_an_earlier_probe_is_not_the_answer(tmp_path):
    keys = SessionKeys.derive_for_agent(PRIVATE_KEY, SERVER_PUBLIC_KEY)
    with socket.socket(type=socket.SOCK_DGRAM) as server, ThreadPoolExecutor(1) as executor:
        server.bind(("127.0.0.1", 0))
        server.settimeout(60)
        replicas = (ReplicaAddress(*server.getsockname(), 0),)
        identity = Identity("probe", PRIVATE_KEY, SERVER_PUBLIC_KEY, replicas, SMALL_SPEC)
        with ClientGroup([identity], tmp_path / "history.jsonl") as probes:
            assert probes.request_head(0, 0.0) is None
            answer = executor.submit(probes.request_head, 0, 60.0)
            requests = [server.recvfrom(MAX_DATAGRAM_SIZE) for _ in range(2)]
            reasons = RefusalReason.CATCHING_UP, RefusalReason.NO_QUORUM
            for (datagram, address), reason in zip(requests, reasons, strict=True):
                reply = encode_reply(Refusal(reason, EMPTY_COOKIE))
                server.sendto(keys.seal_reply(read_own_nonce(datagram), bytes(NONCE_SIZE), reply), address)
            assert answer.result().reason == RefusalReason.NO_QUORUM
