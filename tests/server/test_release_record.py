import asyncio
from types import SimpleNamespace

import pytest

from fleetgrad import __version__
from fleetgrad.errors import InputError
from fleetgrad.server.admin import api
from fleetgrad.server.admin.changes.release_record import ReleaseRecord

WRITE_ID = api.WriteId(bytes(16), 1)


def test_absent_replica_blocks_a_job_update_unless_it_was_upgraded(tmp_path):
    def check_after_restart(request, release):
        async def collect_status():
            return SimpleNamespace(replicas=[SimpleNamespace(name="replica-2", release=release)])

        asyncio.run(ReleaseRecord(tmp_path / "releases.json", collect_status).check_request(request))

    update = api.AddJobPart(WRITE_ID, b"")
    with pytest.raises(api.UnavailableError, match="has not reported its release"):
        check_after_restart(update, "")
    for release in ("0.4.0", ""):
        with pytest.raises(InputError, match=r"replica-2 runs release 0\.4\.0"):
            check_after_restart(update, release)
    check_after_restart(api.SetRollout(WRITE_ID, 0.0, {}, False, ""), "")
    for release in (__version__, ""):
        check_after_restart(update, release)
