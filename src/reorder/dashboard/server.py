"""Serves the page and its summary below a path that contains the token."""

import logging
import os
import secrets
import socket
import sys
import threading
from collections.abc import Callable
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler
from socketserver import ThreadingTCPServer
from typing import Any

from reorder.dashboard.page import render_page
from reorder.transport.address import format_address, parse_address

LINK_VARIABLE = "REORDER_DASHBOARD_LINK"
_logger = logging.getLogger(__name__)


class DashboardServer(ThreadingTCPServer):
    """Unlike HTTPServer, it does not look up the name of its host."""

    daemon_threads = True
    allow_reuse_address = True

    def __init__(self, address: str | None, encode_summary: Callable[[], bytes]) -> None:
        """address=None is a free port on the loopback interface."""
        self._host, port = ("127.0.0.1", 0) if address is None else parse_address(address)
        self.address_family = socket.AF_INET6 if ":" in self._host else socket.AF_INET
        self.token = secrets.token_urlsafe(24)
        self.page = render_page().encode()
        self.encode_summary = encode_summary
        try:
            super().__init__((self._host, port), _RequestHandler)
        except OSError as error:
            raise OSError(error.errno, f"cannot listen on dashboard_address={address!r}: {error}") from None
        threading.Thread(
            target=self.serve_forever, args=[3600], name="reorder-dashboard", daemon=True
        ).start()

    def process_request_thread(self, request: Any, client_address: Any) -> None:
        threading.current_thread().name = "reorder-dashboard-request"  # See driver.netcdf_finalizers.
        super().process_request_thread(request, client_address)

    def format_link(self) -> str:
        """Return the URL for the user's browser. On JupyterHub it is a path of jupyter-server-proxy."""
        host = socket.gethostname() if self._host in ("0.0.0.0", "::") else self._host
        port = self.server_address[1]
        if template := os.environ.get(LINK_VARIABLE):
            base = template.replace("{host}", host).replace("{port}", str(port))
        elif prefix := os.environ.get("JUPYTERHUB_SERVICE_PREFIX"):
            base = f"{(os.environ.get('JUPYTERHUB_PUBLIC_URL') or prefix).rstrip('/')}/proxy/{port}"
        else:
            base = f"http://{format_address(host, port)}"
        return f"{base.rstrip('/')}/{self.token}/"

    def close(self) -> None:
        self.socket.shutdown(socket.SHUT_RDWR)  # This wakes serve_forever.
        self.shutdown()
        self.server_close()

    def handle_error(self, request: Any, client_address: Any) -> None:
        """The default prints a traceback, which would appear in the user's cell."""
        _logger.debug("A request to the dashboard failed", exc_info=sys.exception())


class _RequestHandler(BaseHTTPRequestHandler):
    server: DashboardServer
    timeout = 10

    def do_GET(self) -> None:
        """Only the last two segments of the path count, so a proxy need not remove its prefix."""
        *_, parent, name = ["", "", *self.path.partition("?")[0].split("/")]
        if self._is_token(name):
            self._send_response(HTTPStatus.FOUND, b"", location=f"{self.server.token}/")
        elif not self._is_token(parent):
            self._send_response(
                HTTPStatus.FORBIDDEN, b"Open client.dashboard_link, which contains the token.\n"
            )
        elif not name:
            self._send_response(HTTPStatus.OK, self.server.page, "text/html")
        elif name == "summary.json":
            self._send_response(HTTPStatus.OK, self.server.encode_summary(), "application/json")
        else:
            self._send_response(HTTPStatus.NOT_FOUND, b"Not found.\n")

    def _is_token(self, text: str) -> bool:
        return secrets.compare_digest(text.encode(), self.server.token.encode())

    def _send_response(
        self, status: HTTPStatus, body: bytes, media_type: str = "text/plain", location: str | None = None
    ) -> None:
        self.send_response(status)
        self.send_header("Content-Type", f"{media_type}; charset=utf-8")
        self.send_header("Content-Length", str(len(body)))
        self.send_header("Cache-Control", "no-store")
        self.send_header("Referrer-Policy", "no-referrer")
        self.send_header("X-Content-Type-Options", "nosniff")
        if location is not None:
            self.send_header("Location", location)
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, format: str, *arguments: Any) -> None:
        """The default writes each path, and with it the token, to the user's stderr."""
