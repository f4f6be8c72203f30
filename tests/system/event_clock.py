"""A clock for all programs of a test, which goes as on an idle machine. tests/clock/keeper.cpp says how."""

import math
import os
import subprocess
import tempfile
import threading
import time

import pytest

from programs import BIN

LIBRARY = BIN / "event_clock.so"
KERNEL_TICK_SECONDS = 0.011
HURRIED_PACE = 10

on_clock = pytest.mark.usefixtures("clock")
hurried = pytest.mark.usefixtures("hurried_clock")


class EventClock:
    """`env` puts a program on it. The test's own `time` and `os.stat` stay true, and so do MinIO and etcd."""

    def __init__(self) -> None:
        assert LIBRARY.exists(), f"{LIBRARY} is missing: build the target cheap_key"
        self.pace = 1
        self.asking = threading.Lock()
        # Other accounts cannot reach tmp_path.
        self.file = tempfile.NamedTemporaryFile(prefix="clock-", dir="/dev/shm")
        os.chmod(self.file.name, 0o666)
        self.keeper = subprocess.Popen([BIN / "clock_keeper", self.file.name], stdin=subprocess.PIPE,
                                       stdout=subprocess.PIPE, text=True, bufsize=1)
        self.env = {"EVENT_CLOCK": self.file.name, "LD_PRELOAD": str(LIBRARY)}
        self.now()

    def ask(self, skipped_seconds: float) -> float:
        assert self.keeper.stdin and self.keeper.stdout
        with self.asking:
            if self.keeper.stdin.closed:  # a proxy's thread may outlast its test
                return math.inf
            print(round(skipped_seconds * 1e9), self.pace, file=self.keeper.stdin)
            return int(self.keeper.stdout.readline()) / 1e9

    def now(self) -> float:
        """What time.time() is to the programs."""
        return self.ask(0)

    def skip(self, seconds: float) -> None:
        """That much later, at once. For the time between commands: one that runs would think that it was paused."""
        self.ask(seconds)
        time.sleep(KERNEL_TICK_SECONDS)  # or the next write would be stamped before the skip

    def sleep(self, seconds: float) -> None:
        """Lets the programs have that long."""
        end = self.now() + seconds
        while (left := end - self.now()) > 0:
            time.sleep(min(0.02, left / self.pace))

    def hurry(self) -> None:
        """From now on, time in which every program sleeps passes more quickly than on the true clock."""
        self.pace = HURRIED_PACE
        self.now()

    def close(self) -> None:
        with self.asking:
            self.keeper.communicate()
        self.file.close()
