"""Tests that run side by side must not give their servers one port."""

import socket
import sys
from pathlib import Path
from urllib.parse import urlsplit

from programs import BIN, run
from servers import free_port

DRAW = """
import itertools, random, sys
import servers
draws = itertools.chain([int(sys.argv[1])], servers.PORTS)
random.SystemRandom.choice = lambda self, ports: next(draws)
print(servers.free_port())
"""


def port_of_another_process(first_draw):
    helpers = {"PYTHONPATH": str(Path(__file__).parents[1])}
    return int(run(sys.executable, "-B", "-c", DRAW, first_draw, env=helpers).stdout)


def test_a_port_is_nobody_elses_before_its_server_has_bound_it():
    port = free_port()
    assert port_of_another_process(port) != port


def test_a_stopped_simfs_starts_again_though_another_has_taken_its_port(simfs_up):
    first, second = (simfs_up("--files", 10, "--mds", 1, "--oss", 1) for _ in range(2))
    first.stop()
    with socket.create_server((urlsplit(second.url).hostname, urlsplit(first.url).port)):
        run(BIN / "simfs", "up", first.folder)


def test_a_port_that_is_in_use_is_passed_over():
    with socket.create_server(("127.0.0.1", 0)) as server:
        port = server.getsockname()[1]
        assert port_of_another_process(port) != port
