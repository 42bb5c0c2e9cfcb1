"""Reading the dashboard's documents from a cluster whose replicas change."""

import contextlib
import threading
from collections.abc import Iterator

from fleetgrad.errors import FleetgradError
from fleetgrad.server.admin.documents import Dashboard, Suspects
from fleetgrad.server.admin_client import AdminClient

_MAX_SUSPECT_COUNT = 20
_MEMBERSHIP_INTERVAL_SECONDS = 2.0


class DashboardSource:
    def __init__(self, client: AdminClient) -> None:
        self._client = client

    def get_dashboard(self) -> Dashboard:
        """A replica serves only with a quorum, so a result with one but not the other spans an election."""
        dashboard = self._client.get_dashboard()
        status = dashboard.status
        if not status.has_quorum and any(replica.state == "serving" for replica in status.replicas):
            return self._client.get_dashboard()
        return dashboard

    def list_suspects(self) -> Suspects:
        return self._client.list_suspects(_MAX_SUSPECT_COUNT)

    @contextlib.contextmanager
    def follow_membership(self) -> Iterator[None]:
        """Poll the members also while no page is open. Without a quorum, the last known ones stay."""
        is_closed = threading.Event()

        def poll_membership() -> None:
            while not is_closed.is_set():
                with contextlib.suppress(FleetgradError):
                    self._client.follow_membership()
                is_closed.wait(_MEMBERSHIP_INTERVAL_SECONDS)

        threading.Thread(target=poll_membership, name="membership", daemon=True).start()
        try:
            yield
        finally:
            is_closed.set()
