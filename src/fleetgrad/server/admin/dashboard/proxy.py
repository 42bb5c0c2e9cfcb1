"""Serving the dashboard on loopback. The browser never holds the administrator's certificate.

Every path starts with a random token, which keeps out other local users and other web sites.
"""

import hmac
import secrets
from collections.abc import Callable
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from importlib.resources import files

import msgspec

from fleetgrad.errors import FleetgradError
from fleetgrad.server.admin.documents import Dashboard

_HOST = "127.0.0.1"
_ASSETS = {
    "": ("index.html", "text/html"),
    "dashboard.css": ("dashboard.css", "text/css"),
    "dashboard.js": ("dashboard.js", "text/javascript"),
    "charts.js": ("charts.js", "text/javascript"),
}
_HEADERS = {
    "Content-Security-Policy": "default-src 'self'; img-src data:; frame-ancestors 'none'",
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
    "Cache-Control": "no-store",
}


class DashboardProxy(ThreadingHTTPServer):
    def __init__(self, get_dashboard: Callable[[], Dashboard], port: int = 0) -> None:
        try:
            super().__init__((_HOST, port), _RequestHandler)
        except OSError as error:
            raise FleetgradError(f"cannot listen on {_HOST} port={port}: {error}") from error
        self._get_dashboard = get_dashboard
        self._prefix = f"/{secrets.token_urlsafe(18)}/"
        self.url = f"http://{_HOST}:{self.server_port}{self._prefix}"

    def create_response(self, path: str) -> tuple[HTTPStatus, str, bytes]:
        """Return (status, content_type, body)."""
        prefix, name = path[: len(self._prefix)], path[len(self._prefix) :]
        if not hmac.compare_digest(prefix.encode(), self._prefix.encode()):
            return HTTPStatus.FORBIDDEN, "text/plain", b"open the URL that `fleetgrad dashboard` printed"
        if name in _ASSETS:
            file_name, content_type = _ASSETS[name]
            return HTTPStatus.OK, content_type, files(__package__).joinpath(file_name).read_bytes()
        if name != "data":
            return HTTPStatus.NOT_FOUND, "text/plain", b"not found"
        try:
            return HTTPStatus.OK, "application/json", msgspec.json.encode(self._get_dashboard())
        except FleetgradError as error:
            return HTTPStatus.SERVICE_UNAVAILABLE, "text/plain", str(error).encode()


class _RequestHandler(BaseHTTPRequestHandler):
    server: DashboardProxy
    timeout = 30

    def do_GET(self) -> None:
        status, content_type, body = self.server.create_response(self.path)
        self.send_response(status)
        content_headers = {"Content-Type": f"{content_type}; charset=utf-8", "Content-Length": str(len(body))}
        for name, value in (_HEADERS | content_headers).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, format: str, *arguments: object) -> None:
        """Log nothing: each request line holds the token."""
