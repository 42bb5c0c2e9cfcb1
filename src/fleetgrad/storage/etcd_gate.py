"""How the supervisor tells a replica's other processes that their etcd member is verified."""

import secrets
from pathlib import Path


class EtcdGate:
    """A file with a random token. The supervisor closes the gate before it starts etcd.

    So a response comes from a verified process if the gate had the same token before and after the request.
    """

    def __init__(self, path: Path) -> None:
        self._path = path

    def read_token(self) -> bytes | None:
        try:
            return self._path.read_bytes() or None
        except OSError:
            return None

    def open(self) -> None:
        self._path.write_text(secrets.token_hex(8))

    def close(self) -> None:
        self._path.unlink(missing_ok=True)
