"""Recomputes each agent's slots from the server key and the committed window lengths."""

import hashlib
import struct

from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from msgspec import msgpack
from nacl.secret import Aead


def unwrap_secrets(server_key, wrapped_secrets):
    wrapper_key = hashlib.blake2b(key=server_key, person=b"fleetgrad-secret", digest_size=32).digest()
    return msgpack.decode(Aead(wrapper_key).decrypt(wrapped_secrets))


class Slots:
    def __init__(self, server_key):
        """`server_key` is the last one. Its secrets contain the earlier keys."""
        self.server_keys, self.windows, self.first_open_round = [server_key], [], 0
        self.secrets = {0: server_key}
        """By the first window index. A cluster from before release 0.8.0 starts with the server key."""
        self.sampling_plan = None
        """(first_round, thresholds) from the last round's entry. Without one, every slot is sampled."""

    def add_earlier_keys(self, last_wrapped_secrets):
        self.server_keys[:0] = unwrap_secrets(self.server_keys[0], last_wrapped_secrets)[
            "earlier_private_keys"
        ]
        self.secrets[0] = self.server_keys[0]

    def start_generation(self, wrapped_secrets, is_first):
        """The slot secret of a replacement applies from the window after the next."""
        if not is_first:
            del self.server_keys[0]
        if wrapped_secrets:
            *_, (_, secret) = unwrap_secrets(self.server_keys[0], wrapped_secrets)["slot_secrets"]
            self.secrets[0 if is_first else len(self.windows) + 1] = secret

    def add_window(self, round_count):
        first_round = self.windows[-1].stop if self.windows else 0
        self.windows.append(range(first_round, first_round + round_count))

    def get_secret(self, window_index):
        return self.secrets[max(index for index in self.secrets if index <= window_index)]

    def compute_slot(self, agent_index, window_index):
        message = struct.pack("<IQ", agent_index, window_index // 32)
        digest = hashlib.blake2b(message, key=self.get_secret(window_index), person=b"fleetgrad-slots")
        window = self.windows[window_index]
        return window[struct.unpack("<32H", digest.digest())[window_index % 32] % len(window)]

    def is_sampled(self, agent_index, window_index, slot_round):
        if not self.sampling_plan or slot_round < self.sampling_plan[0]:
            return True
        first_round, thresholds = self.sampling_plan
        key = hashlib.blake2b(key=self.get_secret(window_index), person=b"fleetgrad-sample", digest_size=32)
        cipher = Cipher(algorithms.AES(key.digest()), modes.ECB()).encryptor()
        (sample_key,) = struct.unpack_from("<I", cipher.update(struct.pack("<QQ", agent_index, window_index)))
        return sample_key < thresholds[slot_round - first_round]

    def list_open_slots(self, agent_index, round_index):
        """Return whether each of the agent's open slots is sampled."""
        slots = ((i, self.compute_slot(agent_index, i)) for i in range(len(self.windows))[-2:])
        return [
            self.is_sampled(agent_index, window_index, slot_round)
            for window_index, slot_round in slots
            if self.first_open_round <= slot_round <= round_index
        ]
