"""Compare the native library with PyNaCl and the socket module, on random and invalid input.

Usage: python fuzz_datagrams.py LIBRARY_PATH ITERATION_COUNT [SEED]
"""

import random
import socket
import sys

import numpy as np

from fleetgrad.native import datagrams as native
from fleetgrad.protocol.envelope import REPLY_OVERHEAD, EnvelopeError, SessionKeys, read_request_nonce
from fleetgrad.protocol.messages import MAX_DATAGRAM_SIZE

_MAX_PLAINTEXT_SIZE = MAX_DATAGRAM_SIZE - REPLY_OVERHEAD


def draw_size(rng):
    return rng.choice([rng.randrange(70), rng.randrange(1300), rng.randrange(1185, 1240)])


def create_column(items, size):
    return np.frombuffer(b"".join(items), f"V{size}")


def fuzz_opening(rng):
    all_keys, datagrams, expected = [], [], []
    for _ in range(rng.randrange(12)):
        keys = SessionKeys(rng.randbytes(32), bytes(32))
        datagram = bytearray(
            keys.seal_request(rng.getrandbits(63), rng.randbytes(12), rng.randbytes(draw_size(rng)))
        )
        if rng.random() < 0.3:
            datagram[rng.randrange(len(datagram))] ^= 1 << rng.randrange(8)
        datagrams.append(bytes(datagram[: draw_size(rng)] if rng.random() < 0.3 else datagram))
        all_keys.append(keys.request_key)
        try:
            expected.append(keys.open_request(datagrams[-1])[1])
        except EnvelopeError:
            expected.append(b"")
    assert native.open_requests(datagrams, create_column(all_keys, 32)) == expected


def draw_run(rng):
    prefix = rng.randbytes(rng.randrange(11, 180)) if rng.random() < 0.95 else rng.randbytes(draw_size(rng))
    if rng.random() < 0.4 or len(prefix) < 11:
        return native.Run(prefix)
    data = rng.randbytes(rng.randrange(2, 5000))
    start, end = sorted(rng.sample(range(len(data) + 1), 2))
    fields = [start, end, rng.choice([200, 1008, rng.randrange(150, 1050)])]
    if rng.random() < 0.03:
        fields[rng.randrange(3)] = rng.choice([-1, 0, len(data) + 1, 2**62, -(2**63), 2**63 - 1])
    return native.Run(prefix[:-2] + rng.choice([prefix[-2:], b"\xff\x00", b"\xff\xff"]), data, *fields)


def list_plaintexts(run, cookie):
    """Return None if the run is invalid."""
    if len(run.prefix) < 9 or (
        run.end and not (0 <= run.start < run.end <= len(run.data) and run.part_size > 0)
    ):
        return None
    prefix, data = run.prefix[:1] + cookie + run.prefix[9:], run.data[run.start : run.end]
    parts = [data[i : i + run.part_size] for i in range(0, len(data), run.part_size)] if data else [b""]
    first_index = int.from_bytes(prefix[-2:], "little")
    plaintexts = [
        prefix[:-2] + (i % 2**16).to_bytes(2, "little") + p for i, p in enumerate(parts, first_index)
    ]
    return plaintexts if len(plaintexts[0]) <= _MAX_PLAINTEXT_SIZE else None


def fuzz_sealing(rng):
    count = rng.randrange(1, 6)
    keys, nonces, cookies = ([rng.randbytes(size) for _ in range(count)] for size in (32, 12, 8))
    runs, expected, is_valid = [draw_run(rng) for _ in range(rng.randrange(6))], [[] for _ in keys], True
    indexes = [rng.randrange(count) if rng.random() < 0.99 else rng.choice([-1, count]) for _ in runs]
    for run, index in zip(runs, indexes, strict=True):
        if (
            is_valid := is_valid
            and 0 <= index < count
            and (plaintexts := list_plaintexts(run, cookies[index]))
        ):
            expected[index] += plaintexts
    columns = map(create_column, (keys, nonces, cookies), (32, 12, 8))
    try:
        replies = native.seal_replies(runs, np.array(indexes, np.int64), *columns).list_datagrams()
    except ValueError:
        assert not is_valid
        return
    assert is_valid
    for key, nonce, datagrams, plaintexts in zip(keys, nonces, replies, expected, strict=True):
        assert list(map(SessionKeys(bytes(32), key).open_reply, datagrams)) == plaintexts
        assert all(read_request_nonce(datagram) == nonce for datagram in datagrams)
        assert len({datagram[13:25] for datagram in datagrams}) == len(datagrams)


def fuzz_sockets(rng, server, client):
    """Each step stays below the smallest default buffer of a socket. A route is real, or zero."""
    requests = [rng.randbytes(draw_size(rng)) for _ in range(rng.choice([0, 1, 5, 63, 64, 65]))]
    for request in requests:
        client.send(request)
    buffer, received = native.ReceiveBuffer(rng.choice([1, 7, 64, 65, 200])), []
    while len(received) < len(requests):
        datagrams, routes, hosts = buffer.receive_datagrams(server.fileno())
        received += datagrams
        assert set(hosts.tolist()) <= {client.getsockname()[0].encode()}
        sizes = [draw_size(rng), draw_size(rng)]
        max_count = max(66 // max(len(routes), 1), 1)
        replies = [
            [rng.randbytes(rng.choice(sizes[:1] * 9 + sizes)) for _ in range(rng.randint(1, max_count))]
            for _ in routes
        ]
        if is_skipped := len(routes) and rng.random() < 0.3:
            routes[0] = bytes(routes.itemsize)
        native.pack_replies(replies).send_datagrams(server.fileno(), routes)
        expected = [datagram for reply in replies[bool(is_skipped) :] for datagram in reply]
        assert sorted(client.recv(2000) for _ in expected) == sorted(expected)
    assert sorted(received) == sorted(request[: MAX_DATAGRAM_SIZE + 1] for request in requests)


def run_fuzzer(iteration_count, seed, refuses_segments=False):
    rng = random.Random(seed)
    with socket.socket(type=socket.SOCK_DGRAM) as server, socket.socket(type=socket.SOCK_DGRAM) as client:
        server.setsockopt(socket.IPPROTO_IP, 8, 1)  # IP_PKTINFO
        server.setsockopt(socket.SOL_SOCKET, 11, refuses_segments)  # SO_NO_CHECK
        server.bind(("127.0.0.1", 0))
        client.connect(server.getsockname())
        client.settimeout(20)
        for _ in range(iteration_count):
            fuzz_opening(rng)
            fuzz_sealing(rng)
            fuzz_sockets(rng, server, client)


if __name__ == "__main__":
    native._library = native.load_library(sys.argv[1])
    for refuses_segments in (False, True):
        run_fuzzer(int(sys.argv[2]) // 2, (sys.argv[3:] or [""])[0] + str(refuses_segments), refuses_segments)
