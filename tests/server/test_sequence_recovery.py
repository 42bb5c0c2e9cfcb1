import pytest

from fleetgrad.protocol.messages import MAX_SEQUENCE
from tests.coordinator.harness import Coordinator


@pytest.mark.parametrize(("sequence", "is_immediate"), [(5, True), (MAX_SEQUENCE, False)])
def test_recovery_that_may_read_the_whole_history_waits_in_the_fair_queue(sequence, is_immediate):
    coordinator = Coordinator()
    client, gateway = coordinator.clients[0], coordinator.gateways[0]
    client.submit(client.create_submission(sequence=sequence))
    coordinator.close_round()
    datagram = client.seal(client.encode(recovers_sequence=True))
    gateway.receive_datagram(datagram, "host", list, coordinator.now, has_connection=True)
    assert gateway.has_cached_answers(gateway.take_unconfirmed()).tolist() == [is_immediate]
