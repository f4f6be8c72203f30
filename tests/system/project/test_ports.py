"""Tests that run side by side must not give their servers one port."""

import socket
import sys
from pathlib import Path

from programs import run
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


def test_a_port_that_is_in_use_is_passed_over():
    with socket.create_server(("127.0.0.1", 0)) as server:
        port = server.getsockname()[1]
        assert port_of_another_process(port) != port
