"""The datagram socket pairs between a replica's first gateway worker and each of its other workers.

The supervisor holds both ends, so a channel outlasts the workers' restarts, and no other program can use it.
"""

import os
import socket

import msgspec

CHANNELS_VARIABLE = "FLEETGRAD_WORKER_CHANNELS"

Channels = dict[int, socket.socket]
"""One worker's ends, by the index of the worker at the other end."""


def create_channels(worker_count: int) -> list[Channels]:
    channels: list[Channels] = [{} for _ in range(worker_count)]
    for index in range(1, worker_count):
        channels[0][index], channels[index][0] = socket.socketpair(type=socket.SOCK_DGRAM)
    return channels


def encode_channels(channels: Channels) -> str:
    """Return the value of `CHANNELS_VARIABLE` for a process that inherits `channels`."""
    return msgspec.json.encode({index: channel.fileno() for index, channel in channels.items()}).decode()


def open_inherited_channels() -> Channels:
    """The supervisor of release 0.8.0 passes none."""
    descriptors = msgspec.json.decode(os.environ.get(CHANNELS_VARIABLE, "{}"), type=dict[int, int])
    return {index: socket.socket(fileno=descriptor) for index, descriptor in descriptors.items()}
