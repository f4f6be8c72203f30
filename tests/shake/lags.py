"""lags.py LONGEST_PAUSE: makes the processes of its parent's test lag, and prints each spell. It ends with its first
input. It has to start quickly, so it imports little."""

import contextlib
import ctypes
import math
import os
import random
import select
import sys
import threading
import time
from pathlib import Path
from typing import Callable

libc = ctypes.CDLL(None)
PTRACE_SEIZE, PTRACE_INTERRUPT = 0x4206, 0x4207

SPELL_SECONDS = (0.2, 1.5)
SLICE_SECONDS = (0.001, 0.01)
SHORTEST_PAUSE_SECONDS = 0.02
# So many spells lag. After a test's first seconds ever fewer do, so that a long test is not much longer.
LAGGING_SHARE, FULL_STRENGTH_SECONDS = 0.25, 8
# A thread can have only one tracer, and a browser has too many threads.
SPARED = ("strace", "as_rhel8", "chrom", "clock_keeper")


class Shaker:
    def __init__(self, longest_pause: float) -> None:
        self.longest_pause = longest_pause
        self.began = time.monotonic()
        self.test = os.getppid()
        self.keepers: list[int] = []
        self.holding_the_clock = threading.Lock()

    def run(self) -> None:
        # As an orphan, it is not among those whose work moves the test's clock.
        if os.fork() != 0:
            return
        os.nice(-20)
        family, seen, found = set[int](), {os.getpid()}, {self.test}
        while True:
            for pid in found - seen:
                family.add(pid)
                threading.Thread(target=self.shake, args=[pid]).start()
            seen |= found
            if select.select([sys.stdin], [], [], 0.02 * self.weariness())[0]:
                os._exit(0)
            # A server that has left its parent still has the mounts of the test's worker.
            orphans = children_of(1, 1) - seen
            found = {pid for pid in orphans if mounts_of(pid) == mounts_of(os.getpid())}
            seen |= orphans - found
            family = {pid for pid in family if os.path.exists(f"/proc/{pid}")}
            found = found.union(*(children_of(pid, pid) for pid in family),
                                *(children_of(self.test, thread) for thread in threads_of(self.test)))

    def weariness(self) -> float:
        return max(1, (time.monotonic() - self.began) / FULL_STRENGTH_SECONDS)

    def shake(self, pid: int) -> None:
        while name := "the test" if pid == self.test else name_of(pid):
            if name.startswith("clock_keeper"):
                return self.keepers.append(pid)
            age, spell = time.monotonic() - self.began, random.uniform(*SPELL_SECONDS)
            if name.startswith(SPARED) or random.random() * self.weariness() > LAGGING_SHARE:
                time.sleep(spell)
                continue
            pause = math.exp(random.uniform(math.log(SHORTEST_PAUSE_SECONDS), math.log(self.longest_pause)))
            remainders = random.choice([(0, 1), (0, 1), (0,), (1,)])
            print(f"at {age:.1f} s: {name} ({pid}) lags for {spell:.1f} s, in pauses of {pause:.2f} s", flush=True)
            while time.monotonic() < self.began + age + spell:
                time.sleep(random.uniform(*SLICE_SECONDS))
                self.pause([thread for thread in threads_of(pid) if thread % 2 in remainders], pause)

    def pause(self, threads: list[int], seconds: float) -> None:
        # The test's clock stands too, as it does while a thread waits for a core.
        with contextlib.ExitStack() as stack:
            if self.keepers:
                stack.enter_context(self.holding_the_clock)
            hold(self.keepers, lambda: hold(threads, lambda: time.sleep(seconds)))


def hold(threads: list[int], meanwhile: Callable[[], None]) -> None:
    """Unlike SIGSTOP, a tracer is seen by no parent, undoes no test's own SIGSTOP, and lets go when it ends."""
    def trace() -> None:
        for thread in threads:
            if libc.ptrace(PTRACE_SEIZE, thread, None, None) == 0:
                libc.ptrace(PTRACE_INTERRUPT, thread, None, None)
        meanwhile()
    if not threads:
        return meanwhile()
    tracer = threading.Thread(target=trace)
    tracer.start()
    tracer.join()
    # The kernel lets go a little after Python has seen the thread end.
    while os.path.exists(f"/proc/self/task/{tracer.native_id}"):
        time.sleep(0.0005)


def name_of(pid: int) -> str:
    with contextlib.suppress(OSError):
        program, *words = Path(f"/proc/{pid}/cmdline").read_text(errors="replace").split("\0")
        return " ".join([Path(program).name, *words[:1]]).strip()[:40]
    return ""


def threads_of(pid: int) -> list[int]:
    with contextlib.suppress(OSError):
        return [int(name) for name in os.listdir(f"/proc/{pid}/task")]
    return []


def children_of(pid: int, thread: int) -> set[int]:
    with contextlib.suppress(OSError), open(f"/proc/{pid}/task/{thread}/children", "rb", buffering=0) as file:
        return {int(word) for word in file.read().split()}
    return set()


def mounts_of(pid: int) -> str:
    with contextlib.suppress(OSError):
        return os.readlink(f"/proc/{pid}/ns/mnt")
    return ""


if __name__ == "__main__":
    Shaker(float(sys.argv[1])).run()
