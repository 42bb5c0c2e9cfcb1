import asyncio

import pytest

from fleetgrad.coordinator.entries import Enrolment
from fleetgrad.protocol.messages import Fetch
from tests.coordinator.harness import Client
from tests.server.harness import await_condition, run_in_background
from tests.server.test_gateway_service import Worker

EXPECTED_FAILURE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="cluster-3: unknown IDs fill the queue of deferred requests"
)


@pytest.mark.parametrize("datagram_count", [0, 255, pytest.param(3500, marks=EXPECTED_FAILURE)])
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
