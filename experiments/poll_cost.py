"""Measures the gateway's CPU time for each kind of request, without sockets and with cached sessions.

Run it from the root of the checkout: python -m experiments.poll_cost
"""

import os
import time

from fleetgrad.coordinator.entries import LabelShare, Rollout
from fleetgrad.protocol.codec import encode_request
from fleetgrad.protocol.envelope import SessionKeys, compute_agent_id
from fleetgrad.protocol.messages import DeviceActivity, DeviceReport, Fetch, Query, Request
from tests.agent.harness import Controller, World

REQUEST_COUNT = 20_000


def main():
    world = World()
    identity, gateway = Controller(world).identity, world.gateways[0]
    world.commit_entry(Rollout(bytes(16), 1.0, (LabelShare({"type": "hospital"}, 0.0),)))
    world.run_for(600)
    keys = SessionKeys.derive_for_agent(identity.private_key, identity.server_public_key)
    common_fields = {
        "highest_version_seen": world.version,
        "has_sections": True,
        "report": DeviceReport(DeviceActivity.LATEST_VERSION, (0, 8, 0)),
    }
    kinds = {
        "poll": {"is_poll": True},
        "empty request": {},
        "query": {"queries": (Query(1, bytes(8)),)},
        "fetch": {"fetch": Fetch(world.version - 8)},
    }
    counter = 1000
    for name, fields in [*kinds.items()] * 3:
        datagrams = []
        for counter in range(counter + 1, counter + 1 + REQUEST_COUNT):  # noqa: B020
            plaintext = encode_request(Request(world.spec.fingerprint, counter, **common_fields, **fields))
            datagrams.append(keys.seal_request(compute_agent_id(identity.name), os.urandom(12), plaintext))
        start_time = time.process_time()
        for datagram in datagrams:
            world.now += 30
            gateway.round_close_time = world.now + 10
            gateway.receive_datagram(datagram, "host", len, world.now, has_connection=True)
            gateway.answer_exchanges(gateway.take_unconfirmed(), world.now)
        print(f"{name}: {(time.process_time() - start_time) / REQUEST_COUNT * 1e6:.0f} µs")
    assert not any(name.startswith(("refused_o", "refused_r", "dropped")) for name in gateway.counters)


if __name__ == "__main__":
    main()
