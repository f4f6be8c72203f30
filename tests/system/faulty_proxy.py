"""An HTTP proxy in front of a test server, which spoils some of its answers."""

import contextlib
import http.client
import itertools
import re
import socket
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Callable

# Given a request's number and method: None passes it on. "lose" and "cut" pass it on too, and then
# send none or half of the answer. A status and an S3 error code answer in the server's place.
Spoil = Callable[[int, str], str | tuple[int, str] | None]


class FaultyProxy(ThreadingHTTPServer):
    request_queue_size = 256

    def __init__(self, folder: Path, upstream: str, spoil: Spoil) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.address = f"127.0.0.1:{self.server_port}"
        self.upstream = upstream
        self.spoil = spoil
        # Listings lack the keys that hold any of these.
        self.hidden: list[str] = []
        # Requests wait for as long as their paths hold any of these.
        self.held: list[str] = []
        self.numbers = itertools.count()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def stop(self) -> None:
        self.held.clear()
        self.shutdown()
        self.server_close()


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: FaultyProxy

    def handle(self) -> None:
        with contextlib.suppress(ConnectionError):  # The client may give up on a request.
            super().handle()

    def relay(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        while any(part in self.path for part in self.server.held):
            time.sleep(0.05)
        fault = self.server.spoil(next(self.server.numbers), self.command)
        if isinstance(fault, tuple):
            status, answer = fault[0], f"<Error><Code>{fault[1]}</Code><Message>planted</Message></Error>".encode()
        else:
            upstream = http.client.HTTPConnection(self.server.upstream)
            upstream.request(self.command, self.path, body, dict(self.headers))
            response = upstream.getresponse()
            status, answer = response.status, response.read()
            upstream.close()
            for part in self.server.hidden if "list-type=2" in self.path else []:
                answer = re.sub(f"<Contents><Key>[^<]*{re.escape(part)}.*?</Contents>".encode(), b"", answer)
        if fault != "lose":
            self.send_response(status)
            self.send_header("Content-Length", str(len(answer)))
            self.end_headers()
            self.wfile.write(answer[:len(answer) // 2] if fault == "cut" else answer)
        self.close_connection = fault in ("lose", "cut")

    do_GET = do_PUT = do_POST = relay

    def log_message(self, format: str, *arguments: object) -> None:
        pass


class SilentServer:
    """Takes connections and never answers, as a machine that has hung does."""

    def __init__(self, folder: Path) -> None:
        self.listener = socket.create_server(("127.0.0.1", 0), backlog=1024)
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"

    def connections(self) -> int:
        """How many were made since the last call."""
        self.listener.setblocking(False)
        for count in itertools.count():
            try:
                self.listener.accept()[0].close()
            except BlockingIOError:
                break
        return count

    def stop(self) -> None:
        self.listener.close()
