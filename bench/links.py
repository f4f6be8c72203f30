#!/usr/bin/python3
"""The floor that a test site's network sets: moves bytes as a run does, and does nothing with them.

    bench/links.py serve                          on each server of the site, for ten minutes
    bench/links.py move GB_IN GB_OUT HOST...      on each job's machine at once; prints the seconds
"""

import socket
import socketserver
import struct
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

PORT = 7900
ORDER = struct.Struct("!?Q")  # whether the server sends, and how many pieces
PIECE = 1 << 20


def send(link: socket.socket, pieces: int) -> None:
    piece = bytes(PIECE)
    for _ in range(pieces):
        link.sendall(piece)
    link.shutdown(socket.SHUT_WR)


def drain(link: socket.socket) -> None:
    room = bytearray(PIECE)
    while link.recv_into(room, PIECE, socket.MSG_WAITALL):
        pass


class Handler(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        sends, pieces = ORDER.unpack(self.request.recv(ORDER.size, socket.MSG_WAITALL))
        if sends:
            send(self.request, pieces)
        drain(self.request)


def stream(host: str, inward: bool, pieces: int) -> None:
    with socket.create_connection((host, PORT)) as link:
        link.sendall(ORDER.pack(inward, pieces))
        if not inward:
            send(link, pieces)
        drain(link)


def move(gb_in: float, gb_out: float, hosts: list[str]) -> None:
    began = time.monotonic()
    with ThreadPoolExecutor(2 * len(hosts)) as pool:
        streams = [pool.submit(stream, host, inward, round(gb * 1e9 / PIECE / len(hosts)))
                   for host in hosts for inward, gb in ((True, gb_in), (False, gb_out))]
    for each in streams:
        each.result()
    print(f"{time.monotonic() - began:.1f}")


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["serve"]:
            socketserver.ThreadingTCPServer.request_queue_size = socket.SOMAXCONN  # all machines connect at once
            server = socketserver.ThreadingTCPServer(("", PORT), Handler)
            threading.Timer(600, server.shutdown).start()
            server.serve_forever()
        case ["move", gb_in, gb_out, *hosts] if hosts:
            move(float(gb_in), float(gb_out), hosts)
        case _:
            sys.exit(__doc__)
