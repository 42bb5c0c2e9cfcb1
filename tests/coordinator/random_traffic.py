"""Seeded traffic of every kind against a changing log. `experiments/gateway_equivalence.py` runs it too."""

import random
from functools import partial

from msgspec.structs import replace

from fleetgrad.coordinator.entries import Device, Enrolment, LabelShare, Revocation, Rollout
from fleetgrad.coordinator.promotion import create_promotion, create_resumption
from fleetgrad.protocol import messages
from fleetgrad.protocol.addresses import ListedAddress, encode_address_list
from fleetgrad.protocol.messages import DeviceActivity, DeviceReport, Fetch, Query, RefusalReason
from tests.coordinator.harness import Client, Coordinator, create_restore

_ADDRESS_LIST = encode_address_list([ListedAddress(True, 1, 2, "replica.example")] * 4)


class RandomTraffic:
    def __init__(self, seed):
        self.rng = rng = random.Random(seed)
        self.coordinator = Coordinator(8, log_format=2, max_version_lag=6)
        self.coordinator.commit_versions(rng.choice([1, 25]))
        self.gateway, self.clients = self.coordinator.gateways[1], self.coordinator.clients[:-1]
        self.stranger = Client(self.coordinator, "stranger")
        self.replies, self.datagrams, self.submissions = {}, [], []
        self.senders, self.cookies, self.tokens = [], {}, {}
        state = self.coordinator.state
        config = replace(state.config, lease_hours=rng.choice([2, 96]))
        settings = rng.choice([None, messages.DeviceSettings(0.5, (1.0, 2.0))])
        fields = {"job_index": rng.randrange(2), "requires_device_settings": rng.random() < 0.3}
        self.coordinator.archive.entries.state = replace(
            state, config=config, device_settings=settings, **fields
        )
        if rng.random() < 0.5:
            self.gateway.responder.get_addresses = lambda: (_ADDRESS_LIST, b"digest")

    def _create_fetch(self):
        rng, version = self.rng, self.coordinator.state.version
        target_version = rng.choice([0, 0, version, rng.randint(0, version + 1)])
        first_part = rng.choice([0, 0, 0, 1, 9, 0xFF80, 0xFFFE])
        return Fetch(rng.randint(0, version + 1), target_version, first_part, rng.choice([1, 8]))

    def _create_submission(self, client):
        rng, version = self.rng, self.coordinator.state.version
        if self.submissions and rng.random() < 0.3:
            return rng.choice(self.submissions)
        submission = client.create_submission(base_version=max(version + rng.choice([0, 0, 0, 1, -9]), 0))
        if rng.random() < 0.1:
            submission.gradients = {0: b"short"}
        self.submissions.append(submission)
        return submission

    def _create_fields(self, client):
        rng, state = self.rng, self.coordinator.state
        fields = {
            "cookie": rng.choice([self.cookies.get(client, bytes(8))] * 3 + [bytes(8), b"12345678"]),
            "highest_version_seen": rng.choice([state.version] * 5 + [0, state.version + 1, 2**64 - 1]),
            "has_sections": rng.random() < 0.7,
            "stop_token": rng.choice([b"", b"", self.tokens.get(client, b""), bytes(12)]),
            "held_version": rng.choice([None, 0, state.stable_policy and state.stable_policy.version]),
            "report": rng.choice(
                [None, DeviceReport(None, (0, 8, 0)), DeviceReport(DeviceActivity.OFF, (1, 2, 3))]
            ),
            "settings_digest": rng.choice(
                [None, bytes(4), state.device_settings and state.device_settings.digest]
            ),
            "fault": rng.choice(list(messages.DeviceFault)),
        }
        if rng.random() < 0.3:
            return fields | {"is_poll": True, "requests_addresses": rng.random() < 0.3}
        fields["recovers_sequence"] = rng.random() < 0.2
        if rng.random() < 0.5:
            fields["fetch"] = self._create_fetch()
        if rng.random() < 0.3:
            fields["submission"] = self._create_submission(client)
            fields["waits_for_outcome"] = rng.random() < 0.3
        if self.submissions and rng.random() < 0.3:
            submissions = rng.choices(self.submissions, k=rng.randint(1, 4))
            fields["queries"] = tuple(Query(s.sequence, s.compute_digest()) for s in submissions)
        return fields

    def _create_datagram(self):
        rng = self.rng
        if self.datagrams and rng.random() < 0.1:
            return rng.choice(self.datagrams)
        client = rng.choice([*self.clients, *self.clients[:1] * 8, self.stranger])
        client.counter = max(client.counter + rng.choice([0] * 20 + [-3, -64, -65, 63, 64, 200]), -1)
        plaintext = bytearray(client.encode(**self._create_fields(client)))
        if rng.random() < 0.1:
            plaintext[rng.choice([0, rng.randrange(5, len(plaintext))])] = rng.randrange(256)
        size = rng.choice([len(plaintext)] * 8 + [rng.randrange(len(plaintext)), 130, 1195, 1196])
        datagram = client.seal(bytes(plaintext[:size].ljust(size, b"\0")))
        self.datagrams.append((client, datagram if rng.random() < 0.97 else datagram[:-16] + bytes(16)))
        return self.datagrams[-1]

    def _record_replies(self, number, client, datagrams):
        assert self.replies[number] is None
        self.replies[number] = client.open(datagrams)

    def _change_log(self):
        rng, coordinator, client = self.rng, self.coordinator, self.rng.choice(self.clients)
        match rng.choice(
            ["round"] * 4 + ["rollout", "labels", "key", "revocation", "rollback", "promotion", ""]
        ):
            case "round":
                coordinator.close_round()
            case "rollout":
                shares = rng.choice([(), (LabelShare({"site": "a"}, 0.0),)])
                coordinator.commit(Rollout(bytes(16), rng.choice([0.0, 0.5, 1.0]), shares))
            case "labels":
                coordinator.commit(
                    Enrolment([Device(client.device.name, client.device.public_key, {"site": "a"})])
                )
            case "key":
                new_client = Client(coordinator, client.device.name, str(rng.random()))
                self.clients[self.clients.index(client)] = new_client
                coordinator.commit(Enrolment([new_client.device]))
            case "revocation":
                coordinator.commit(Revocation([client.agent_index]))
            case "rollback":
                coordinator.commit(create_restore(coordinator.archive, coordinator.state.version + 1))
            case "promotion":
                promotion = create_promotion(coordinator.archive, coordinator.state.version, 0.5, "")
                coordinator.commit(replace(promotion, policy=replace(promotion.policy, key=bytes(16))))
                if resumption := create_resumption(coordinator.archive):
                    coordinator.commit(resumption)

    def run_step(self, is_batched):
        """Admit some requests, perhaps change the log, and then answer them."""
        rng, gateway, coordinator, batches = self.rng, self.gateway, self.coordinator, []
        coordinator.now += rng.choice([0, 3.75, 30, 240])
        for _ in range(rng.choice([1, 10, 150])):
            client, datagram = self._create_datagram()
            self.senders.append(client)
            self.replies[number := len(self.replies)] = None
            send, host = partial(self._record_replies, number, client), rng.choice("aaab")
            gateway.receive_datagram(datagram, host, send, coordinator.now, rng.random() < 0.3)
            batches += [] if is_batched else [gateway.take_unconfirmed()]
        batches.append(gateway.take_unconfirmed())
        self._change_log()
        gateway.grants_leases, has_quorum = rng.random() < 0.9, rng.random() < 0.9
        gateway.round_close_time = coordinator.now + rng.choice([12.3456, 99, 0, -1, -31, -9999])
        for batch in batches:
            if has_quorum:
                gateway.answer_exchanges(batch, coordinator.now)
            else:
                gateway.refuse_exchanges(batch, RefusalReason.NO_QUORUM)
        for client, replies in zip(self.senders, self.replies.values(), strict=True):
            for reply in replies or ():
                self.cookies[client] = reply.cookie
                self.tokens[client] = reply.stop_token or self.tokens.get(client, b"")
