"""An HTTP proxy in front of a test server, which spoils some of its answers."""

import contextlib
import http.client
import itertools
import re
import select
import socket
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Callable

from servers import free_port

# Given a request's number and method: None passes it on. "lose" and "cut" pass it on too, and then
# send none or half of the answer. A status and an S3 error code answer in the server's place,
# and so do "page", with a web page and status 200, and "removed", which claims that a deletion is done.
# "late" answers 504, and keeps the request for the test to pass on.
Fault = str | tuple[int, str] | None
Spoil = Callable[[int, str], Fault]
Headers = dict[str, str]  # by their names in lower case


def has_hung_up(client: socket.socket) -> bool:
    poll = select.poll()
    poll.register(client, select.POLLRDHUP)
    return bool(poll.poll(0))


class FaultyProxy(ThreadingHTTPServer):
    request_queue_size = 256

    def __init__(self, folder: Path, upstream: str, spoil: Spoil, host: str = "127.0.0.1") -> None:
        # No other test gets its port, even once it has stopped.
        super().__init__((host, free_port()), Handler)
        self.address = f"{host}:{self.server_port}"
        self.upstream = upstream
        self.spoil = spoil
        # Likewise, by a request's method and path.
        self.spoil_path: Callable[[str, str], Fault] = lambda method, path: None
        # Listings lack the keys that hold any of these.
        self.hidden: list[str] = []
        # Requests wait for as long as their paths hold any of these.
        self.held: list[str] = []
        self.ever_held = False
        # The status with which it answers a conditional write in the server's place.
        self.answer_to_conditions: int | None = None
        self.before_write: Callable[[str], None] = lambda path: None
        # May change the status and the headers of the server's answers.
        self.rewrite: Callable[[int, Headers], tuple[int, Headers]] = lambda status, headers: (status, headers)
        self.rewrite_body: Callable[[bytes], bytes] = lambda body: body
        self.add_to_head: Callable[[str], Headers] = lambda path: {}
        # The method, the path and the headers of each request.
        self.requests: list[tuple[str, str, Headers]] = []
        # The paths of the reads that the server has answered with 404.
        self.denied: list[str] = []
        # Each passes one "late" request on.
        self.late: list[Callable[[], object]] = []
        # How many requests their senders had given up by the time that they were passed on.
        self.left = 0
        self.numbers = itertools.count()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def pass_on(self, method: str, path: str, body: bytes, headers: Headers) -> bytes:
        with contextlib.closing(http.client.HTTPConnection(self.upstream)) as upstream:
            upstream.request(method, path, body, headers)
            return upstream.getresponse().read()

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
        if self.command == "PUT":
            self.server.before_write(self.path)
        while any(part in self.path for part in self.server.held):
            self.server.ever_held = True
            time.sleep(0.05)
        self.server.requests.append((self.command, self.path, {k.lower(): v for k, v in self.headers.items()}))
        fault = self.server.spoil(next(self.server.numbers), self.command)
        fault = fault or self.server.spoil_path(self.command, self.path)
        if self.server.answer_to_conditions and "If-None-Match" in self.headers:
            fault = self.server.answer_to_conditions, "NotImplemented"
        self.server.left += has_hung_up(self.connection)
        headers: Headers = {}
        if fault == "page":
            status, answer = 200, b"<html>Sorry, that is not allowed.</html>"
        elif fault == "removed":
            status, answer = 200, b"<DeleteResult></DeleteResult>"
        elif fault == "late":
            request = self.command, self.path, body, dict(self.headers)
            self.server.late.append(lambda: self.server.pass_on(*request))
            status, answer = 504, b"<html>Gateway Time-out</html>"
        elif isinstance(fault, tuple):
            status, answer = fault[0], f"<Error><Code>{fault[1]}</Code><Message>planted</Message></Error>".encode()
        else:
            upstream = http.client.HTTPConnection(self.server.upstream)
            upstream.request(self.command, self.path, body, dict(self.headers))
            response = upstream.getresponse()
            status, answer = response.status, self.server.rewrite_body(response.read())
            status, headers = self.server.rewrite(status, {
                name.lower(): value for name, value in response.getheaders()
                if name.lower().startswith(("etag", "content-range", "x-amz-", "x-minio-"))})
            upstream.close()
            if (self.command, status) == ("GET", 404):
                self.server.denied.append(self.path)
            if self.command == "HEAD":
                headers["content-length"] = response.getheader("content-length", "0")
                headers |= self.server.add_to_head(self.path)
            for part in self.server.hidden if "list-type=2" in self.path else []:
                answer = re.sub(f"<Contents><Key>[^<]*{re.escape(part)}.*?</Contents>".encode(), b"", answer)
        if fault != "lose":
            self.send_response_only(status)
            for header in ({"content-length": str(len(answer))} | headers).items():
                self.send_header(*header)
            # An empty answer cannot be cut, so the client would send its next request on a connection that is closing.
            if fault == "cut" and not answer:
                self.send_header("connection", "close")
            self.end_headers()
            if self.command != "HEAD":
                self.wfile.write(answer[:len(answer) // 2] if fault == "cut" else answer)
        self.close_connection = fault in ("lose", "cut")

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = relay

    def log_message(self, format: str, *arguments: object) -> None:
        pass


class ScriptedServer(ThreadingHTTPServer):
    """Answers each request with what `answer` makes of its method, its path and its headers."""

    def __init__(self, folder: Path, answer: Callable[[str, str, Headers], tuple[int, str]]) -> None:
        super().__init__(("127.0.0.1", 0), ScriptedHandler)
        self.address = f"127.0.0.1:{self.server_port}"
        self.answer = answer
        self.paths: list[str] = []
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def stop(self) -> None:
        self.shutdown()
        self.server_close()


class ScriptedHandler(BaseHTTPRequestHandler):
    server: ScriptedServer

    def reply(self) -> None:
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.paths.append(self.path)
        status, text = self.server.answer(self.command, self.path, {k.lower(): v for k, v in self.headers.items()})
        with contextlib.suppress(ConnectionError):
            self.send_response(status)
            self.send_header("Content-Length", str(len(text.encode())))
            self.end_headers()
            self.wfile.write(text.encode())

    do_GET = do_PUT = do_POST = reply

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
