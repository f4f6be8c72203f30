"""What stands between Sheaf and its servers, to make them distant or slow. Each relay is built in `folder`."""

import contextlib
import subprocess
from pathlib import Path
from typing import Iterator, NamedTuple

from harness import run

Prefix = tuple[object, ...]


def built(folder: Path, name: str) -> Path:
    program = folder / name
    if not program.exists():
        run("clang++-19", "-std=c++20", "-O2", "-o", program, Path(__file__).with_name(f"{name}.cpp"))
    return program


def started(stack: contextlib.ExitStack, *command: object) -> tuple["subprocess.Popen[str]", str]:
    """Returns once the command has printed a line, and with that line."""
    process = stack.enter_context(
        subprocess.Popen(list(map(str, command)), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
    stack.callback(process.kill)
    assert process.stdout and (line := process.stdout.readline())
    return process, line.strip()


@contextlib.contextmanager
def slow_link(folder: Path, address: str, milliseconds: int, prefix: Prefix = ()) -> Iterator[str]:
    """To a server on 127.0.0.1. Gives the address to use in its place."""
    with contextlib.ExitStack() as stack:
        _, port = started(stack, *prefix, built(folder, "slow_link"), address.partition(":")[2], milliseconds)
        yield f"127.0.0.1:{port}"


class Traffic(NamedTuple):
    reads: int
    writes: int
    bytes_down: int
    bytes_up: int

    def since(self, earlier: "Traffic") -> "Traffic":
        return Traffic(*(after - before for before, after in zip(earlier, self)))


class FullStore:
    """In front of a store on 127.0.0.1."""

    def __init__(self, stack: contextlib.ExitStack, folder: Path, address: str) -> None:
        self._relay, port = started(stack, built(folder, "full_store"), address.partition(":")[2])
        self.address = f"127.0.0.1:{port}"

    def limit(self, requests: float = 1e18, bytes_down: float = 1e18, bytes_up: float = 1e18) -> Traffic:
        """Sets what the store can do in a second. Returns all that has passed so far."""
        assert self._relay.stdout
        print(requests, bytes_down, bytes_up, file=self._relay.stdin, flush=True)
        return Traffic(*map(int, self._relay.stdout.readline().split()))


def two_networks(stack: contextlib.ExitStack, folder: Path, tunnel: str) -> tuple[int, int]:
    """Two new network namespaces, at 10.9.9.1 and 10.9.9.2. Returns a process in each. It needs root."""
    near, far = (started(stack, "unshare", "-n", "sh", "-c", "echo; exec cat")[0].pid for _ in range(2))
    started(stack, *inside(near), built(folder, tunnel), far)
    for end, device, host in ((near, "near", 1), (far, "far", 2)):
        run(*inside(end), "sh", "-c", f"ip addr add 10.9.9.{host}/24 dev {device} && ip link set lo up && "
            f"ip link set {device} mtu 60000 txqueuelen 10000 up")
    return near, far


def inside(pid: int) -> Prefix:
    """What runs a command in the network of that process."""
    return ("nsenter", "-t", pid, "-n")
