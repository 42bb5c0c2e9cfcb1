"""A world whose server key can be replaced, and the holder of a leaked key, who answers in its place."""

import os
from dataclasses import replace

from fleetgrad.coordinator.gateway import Gateway
from fleetgrad.policy.coefficients import Coefficients
from fleetgrad.policy.update_codec import encode_update
from fleetgrad.protocol.addresses import ListedAddress, encode_address_list, summarize_address_list
from fleetgrad.protocol.certificates import CERTIFICATE_TYPE
from fleetgrad.protocol.codec import decode_request, encode_reply
from fleetgrad.protocol.envelope import EnvelopeError, SessionKeys, derive_public_key
from fleetgrad.protocol.messages import PollReply, Refusal, RefusalReason, Reply, Schedule, UpdatePart
from tests.agent.harness import SERVER_PRIVATE_KEY, SMALL_SPEC, World
from tests.coordinator.key_harness import add_root, replace_key

FORGED_ADDRESS = ListedAddress(True, 9, 9, "forged.example")
FORGERIES = ["version", "weights", "revocation", "counter", "sequence", "delay", "rollback", "addresses"]


class KeyWorld(World):
    def __init__(self, spec=SMALL_SPEC, **settings):
        super().__init__(spec, log_format=2, **settings)
        self.private_key, self.certificates = SERVER_PRIVATE_KEY, []
        self.root = add_root(self.archive, self.commit_entry, SERVER_PRIVATE_KEY)

    def restart_gateway(self, index):
        close_time = self.gateways[index].round_close_time
        self.gateways[index] = Gateway(self.archive, self.private_key)
        self.gateways[index].round_close_time = close_time

    def replace_key(self):
        self.private_key = replace_key(self.archive, self.commit_entry, self.private_key)
        keys = self.archive.state.keys
        self.certificates.append(keys.current.create_certificate(keys.signature))
        for index in range(len(self.gateways)):
            self.restart_gateway(index)


class Forger:
    """Answers one device's requests under `server_private_key`, with the lie that `forgery` names."""

    def __init__(self, server_private_key, device_public_key, spec, forgery, version, retired_addresses=()):
        public_key = derive_public_key(server_private_key)
        self._keys = SessionKeys.derive_for_server(public_key, server_private_key, device_public_key)
        self._forgery, self._retired_addresses = forgery, retired_addresses
        self.version = 2**64 - 1 if forgery in ("version", "rollback") else version
        self._update = {0: Coefficients(spec.block_size).get_block(0) + 7}
        self.digest = Coefficients(spec.block_size).add_deltas(self._update).digest
        self.reply_count = 0

    def answer_request(self, datagram):
        try:
            if datagram.startswith(CERTIFICATE_TYPE):
                return []
            nonce, plaintext = self._keys.open_request(datagram)
        except EnvelopeError:
            return []
        self.reply_count += 1
        reply = encode_reply(self._create_reply(decode_request(plaintext)))
        return [self._keys.seal_reply(nonce, os.urandom(12), reply)]

    def _create_reply(self, request):
        cookie, forgery = bytes(range(8)), self._forgery
        if refusal := {
            "revocation": Refusal(RefusalReason.REVOKED, cookie, 0, b"forged token"),
            "counter": Refusal(RefusalReason.REPLAYED, cookie, 2**32 - 1),
            "delay": Refusal(RefusalReason.OVERLOADED, cookie, 2**32 - 1),
        }.get(forgery):
            return refusal
        if request.is_poll:
            reply = PollReply(cookie, True, False, True)
        else:
            reply = Reply(cookie, Schedule(0, 30_000, 1000, 8, 20, 30, (4, 12)), True)
            reply.highest_sequence = 2**32 - 20 if forgery == "sequence" else 0
            if request.fetch:
                reply.part = UpdatePart(0, self.version, self.digest, 1, 0, encode_update(self._update))
        reply.lease_seconds = 2**32 - 1
        reply.is_rolled_back = forgery == "rollback" and request.highest_version_seen < self.version
        if forgery == "addresses":
            retired = [address._replace(is_active=False) for address in self._retired_addresses]
            address_list = encode_address_list([FORGED_ADDRESS, *retired])
            reply.address_summary = summarize_address_list(address_list)
            if request.requests_addresses:
                reply = replace(reply, address_list=address_list)
        return reply
