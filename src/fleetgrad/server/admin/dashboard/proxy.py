"""Serving the dashboard on loopback. The browser never holds the administrator's certificate.

Every path starts with a random token, which keeps out other local users and other web sites.
"""

import contextlib
import hmac
import secrets
from collections.abc import Callable, Mapping
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from importlib.resources import files

import msgspec

from fleetgrad.errors import FleetgradError, InputError
from fleetgrad.server.admin.api import AccessDeniedError
from fleetgrad.server.admin.client.transport import UntrustedClusterError

_HOST = "127.0.0.1"
_SCRIPT_NAMES = ("charts", "dashboard", "dom", "format", "health", "panels")
_ASSETS = {
    "": ("index.html", "text/html"),
    "dashboard.css": ("dashboard.css", "text/css"),
    **{f"{name}.js": (f"{name}.js", "text/javascript") for name in _SCRIPT_NAMES},
}
_HEADERS = {
    "Content-Security-Policy": "default-src 'self'; img-src data:; frame-ancestors 'none'",
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
    "Cache-Control": "no-store",
}


class DashboardProxy(ThreadingHTTPServer):
    def __init__(self, queries: Mapping[str, Callable[[], object]], port: int = 0) -> None:
        """`queries` return the documents that the page polls, by path."""
        try:
            super().__init__((_HOST, port), _RequestHandler)
        except OSError as error:
            raise FleetgradError(f"cannot listen on {_HOST} port={port}: {error}") from error
        self._queries = queries
        self._prefix = f"/{secrets.token_urlsafe(18)}"
        self.url = f"http://{_HOST}:{self.server_port}{self._prefix}/"

    def create_response(self, path: str) -> tuple[HTTPStatus, str, bytes]:
        """Return (status, content_type, body)."""
        prefix, suffix = path[: len(self._prefix)], path[len(self._prefix) :]
        if not hmac.compare_digest(prefix.encode(), self._prefix.encode()):
            return HTTPStatus.FORBIDDEN, "text/plain", b"open the URL that `fleetgrad dashboard` printed"
        if not suffix:  # The page's relative URLs need the trailing slash.
            return HTTPStatus.FOUND, "text/plain", b""
        name = suffix.removeprefix("/")
        if name in _ASSETS:
            file_name, content_type = _ASSETS[name]
            return HTTPStatus.OK, content_type, files(__package__).joinpath(file_name).read_bytes()
        if name not in self._queries:
            return HTTPStatus.NOT_FOUND, "text/plain", b"not found"
        try:
            return HTTPStatus.OK, "application/json", msgspec.json.encode(self._queries[name]())
        except (AccessDeniedError, UntrustedClusterError) as error:
            return HTTPStatus.UNAUTHORIZED, "text/plain", str(error).encode()
        except InputError as error:
            return HTTPStatus.BAD_GATEWAY, "text/plain", str(error).encode()
        except FleetgradError as error:
            return HTTPStatus.SERVICE_UNAVAILABLE, "text/plain", str(error).encode()


class _RequestHandler(BaseHTTPRequestHandler):
    server: DashboardProxy
    timeout = 30

    def do_GET(self) -> None:
        path = self.path.partition("?")[0]
        status, content_type, body = self.server.create_response(path)
        self.send_response(status)
        if status is HTTPStatus.FOUND:
            self.send_header("Location", f"{path}/")
        content_headers = {"Content-Type": f"{content_type}; charset=utf-8", "Content-Length": str(len(body))}
        for name, value in (_HEADERS | content_headers).items():
            self.send_header(name, value)
        with contextlib.suppress(ConnectionError):  # The page abandons a slow request.
            self.end_headers()
            self.wfile.write(body)

    def log_message(self, format: str, *arguments: object) -> None:
        """Log nothing: each request line holds the token."""
