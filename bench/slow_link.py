"""A distant and narrow link to a server, which counts what passes."""

import contextlib
import subprocess
from pathlib import Path
from typing import Iterator, NamedTuple

from harness import run


class Traffic(NamedTuple):
    reads: int
    writes: int
    bytes_down: int
    bytes_up: int

    def since(self, earlier: "Traffic") -> "Traffic":
        return Traffic(*(after - before for before, after in zip(earlier, self)))


class SlowLink:
    def __init__(self, relay: "subprocess.Popen[str]") -> None:
        assert relay.stdin and relay.stdout
        self._orders, self._answers = relay.stdin, relay.stdout
        self.address = f"127.0.0.1:{int(relay.stdout.readline())}"

    def limit(self, rate: float) -> Traffic:
        """Sets the bytes a second in each direction, or no limit for 0. Returns all that has passed so far."""
        print(rate, file=self._orders, flush=True)
        return Traffic(*map(int, self._answers.readline().split()))


@contextlib.contextmanager
def slow_link(folder: Path, address: str, milliseconds: int, prefix: tuple[str, ...] = ()) -> Iterator[SlowLink]:
    """To a server on 127.0.0.1. The relay is built in `folder`, and runs under the command `prefix`."""
    program = folder / "slow_link"
    if not program.exists():
        run("clang++-19", "-std=c++20", "-O2", "-o", program, Path(__file__).with_name("slow_link.cpp"))
    command = [*prefix, str(program), address.partition(":")[2], str(milliseconds)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as relay:
        yield SlowLink(relay)
