"""The replicas that a device contacts: the provisioned ones, until the cluster lists others."""

from collections.abc import Sequence

from fleetgrad.agent.identity import ReplicaAddress
from fleetgrad.protocol.addresses import (
    ADDRESS_SUMMARY,
    decode_address_list,
    encode_address_list,
    summarize_address_list,
)

_MAX_UNCONFIRMED_COUNT = 5


def shorten_unconfirmed_list(address_list: bytes) -> bytes:
    """Return what a new server key keeps of the list: a few active entries, which retire no other.

    The holder of the old key may have forged them, but they may also be the only replicas that remain.
    """
    entries = [entry for entry in decode_address_list(address_list) if entry[0]]
    return encode_address_list(entries[:_MAX_UNCONFIRMED_COUNT])


class AddressBook:
    def __init__(self, provisioned: Sequence[ReplicaAddress]) -> None:
        self._provisioned = self.replicas = tuple(provisioned)
        self.address_list = self._summary = b""
        self._retired_count = 0
        self.missing_size = 0
        """Of a list that the cluster has announced, or 0 if `address_list` is current."""

    def list_certificate_replicas(self) -> tuple[ReplicaAddress, ...]:
        """Return `replicas`, and then the provisioned ones that the list retires. It may be forged."""
        return (*self.replicas, *(address for address in self._provisioned if address not in self.replicas))

    def list_retired_indexes(self) -> range:
        """Return the indexes in `list_certificate_replicas` that follow those of `replicas`."""
        return range(len(self.replicas), len(self.replicas) + self._retired_count)

    def encode_active_entries(self) -> bytes:
        """Return `address_list` without the entries that retire an address."""
        return encode_address_list(entry for entry in decode_address_list(self.address_list) if entry[0])

    def choose_certificate_index(self, request_number: int) -> int:
        """Alternate between the provisioned and the current replicas, and visit each of them."""
        replicas = self.replicas if request_number % 2 else self._provisioned
        offset = request_number % 2 * (len(replicas) // 2)  # consecutive requests go to different replicas
        return self.list_certificate_replicas().index(
            replicas[(request_number // 2 + offset) % len(replicas)]
        )

    def record_summary(self, summary: bytes) -> None:
        if summary:
            self.missing_size = ADDRESS_SUMMARY.unpack(summary)[1] if summary != self._summary else 0

    def set_list(self, address_list: bytes) -> None:
        """A provisioned address that the list does not name stays: it may be a proxy's, or translated."""
        listed = {
            ReplicaAddress(host, udp_port, http_port): is_active
            for is_active, udp_port, http_port, host in reversed(decode_address_list(address_list))
        }
        active = [address for address, is_active in listed.items() if is_active]
        self.replicas = (*active, *(address for address in self._provisioned if address not in listed))
        self._retired_count = len(self.list_certificate_replicas()) - len(self.replicas)
        self.address_list, self._summary = address_list, summarize_address_list(address_list)
        self.missing_size = 0
