import asyncio

import pytest

from fleetgrad.coordinator.entries import Enrolment
from fleetgrad.protocol.messages import Fetch
from fleetgrad.server.gateway import admission as admission_module
from fleetgrad.server.gateway import service
from tests.coordinator.harness import Client
from tests.server.harness import await_condition, run_in_background
from tests.server.test_gateway_service import Worker


@pytest.mark.parametrize("datagram_count", [0, 255, 3500])
def test_first_request_after_an_enrolment_is_served_despite_unknown_ids(tmp_path, datagram_count):
    """At 5,000 datagrams per second, 3,500 arrive in the 0.7 s until an idle gateway confirms the head."""
    worker, responses = Worker(tmp_path / "archive.sqlite"), []
    admission = worker.service.admission
    client, unknown_client = (Client(worker.coordinator, name) for name in ("new-device", "unknown-device"))
    datagram, unknown_datagram = (c.seal(c.encode(fetch=Fetch(0))) for c in (client, unknown_client))

    async def run_test():
        async with worker.run_service():
            for _ in range(datagram_count):
                admission.receive_datagram(unknown_datagram, "other-host", lambda _: None, False)
            admission.receive_datagram(datagram, "host", responses.append, True)
            await await_condition(lambda: not len(admission))
            worker.coordinator.commit(Enrolment([client.device]))
            async with run_in_background(worker.confirm_heads()):
                await await_condition(lambda: responses)

    asyncio.run(run_test())
    assert [reply.part.target_version for reply in client.open(responses[0])] == [0]


def test_first_request_after_an_enrolment_is_served_despite_wrong_keys(tmp_path):
    worker, responses = Worker(tmp_path / "archive.sqlite"), []
    admission, client = worker.service.admission, Client(worker.coordinator, "new-device")
    forged_datagram = worker.client.seal(worker.client.encode())[:-16] + bytes(16)

    async def run_test():
        async with worker.run_service():
            for _ in range(3500):
                admission.receive_datagram(forged_datagram, "other-host", lambda _: None, False)
            datagram = client.seal(client.encode(fetch=Fetch(0)))
            admission.receive_datagram(datagram, "host", responses.append, True)
            await await_condition(lambda: not len(admission))
            worker.coordinator.commit(Enrolment([client.device]))
            async with run_in_background(worker.confirm_heads()):
                await await_condition(lambda: responses)

    asyncio.run(run_test())
    assert [reply.part.target_version for reply in client.open(responses[0])] == [0]


def test_flood_is_bounded_and_ends_the_idle_interval(tmp_path, monkeypatch):
    monkeypatch.setattr(service, "IDLE_CONFIRMATION_INTERVAL_SECONDS", 3600)
    monkeypatch.setattr(admission_module, "MAX_UNKNOWN_CONTACTS", 300)
    worker, drops = Worker(tmp_path / "archive.sqlite"), []
    admission, client = worker.service.admission, Client(worker.coordinator, "unknown-device")

    async def run_test():
        async with worker.run_service():
            confirmation = await worker.log.confirmations.get()
            for _ in range(400):
                admission.receive_datagram(client.seal(client.encode()), "host", drops.append, False)
            await await_condition(lambda: not len(admission))
            assert len(drops) == 100
            confirmation.set_result(worker.coordinator.state.head_index)
            async with run_in_background(worker.confirm_heads()):
                await await_condition(lambda: len(drops) == 400)

    asyncio.run(run_test())
