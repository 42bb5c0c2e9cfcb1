"""Read-only queries about the log and its versions."""

from fleetgrad.policy.update_codec import encode_update
from fleetgrad.server.admin import api
from fleetgrad.storage.archive import Archive

_MAX_PAGE_BYTES = 4 << 20


def get_policy(archive: Archive, version: int | None) -> api.PolicyDocument:
    spec = archive.state.spec
    version = archive.state.version if version is None else version
    update = encode_update(dict(sorted(archive.get_coefficients(version).blocks.items())))
    return api.PolicyDocument(version, spec.block_size, spec.block_count, update)


def read_entry_page(archive: Archive, first_index: int, max_count: int) -> list[bytes]:
    entries, byte_count = [], 0
    cursor = archive.connection.execute(
        "SELECT data FROM entries WHERE entry_index >= ? ORDER BY entry_index LIMIT ?",
        (first_index, max_count),
    )
    for (data,) in cursor:
        entries.append(data)
        byte_count += len(data)
        if byte_count >= _MAX_PAGE_BYTES:
            break
    cursor.close()
    return entries


def get_commit_unix_time(archive: Archive) -> float:
    """Return when the latest version was committed."""
    [(index,)] = archive.connection.execute(
        "SELECT coalesce((SELECT entry_index FROM versions ORDER BY version DESC LIMIT 1), 1)"
    )
    return next(archive.iterate_entries(index, index)).unix_time


def count_agents(archive: Archive) -> tuple[int, int]:
    """Return (enrolled_count, revoked_count). Agent indexes are dense from 1."""
    [(enrolled_count, revoked_count)] = archive.connection.execute(
        "SELECT (SELECT coalesce(max(agent_index), 0) FROM agents), "
        "(SELECT count(*) FROM agents INDEXED BY revoked_agents WHERE is_revoked)"
    )
    return enrolled_count, revoked_count
