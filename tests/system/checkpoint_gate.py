"""Holds a run at a named point, for as long as the test likes. tests/gate/preload.cpp is the other side."""

import contextlib
import os
import signal
import struct
from pathlib import Path
from typing import Sequence

from programs import BIN, COMMAND_TIMEOUT_SECONDS, Result, Sheaf, wait_until

LIBRARY = BIN / "checkpoint_gate.so"
STATE, WANTED = struct.Struct("qq"), struct.Struct("qq64s")


def states_of(*pids: int) -> set[str]:
    """Of all their threads. Empty if one has just ended."""
    try:
        return {stat.read_text().rpartition(") ")[2][0]
                for pid in pids for stat in Path(f"/proc/{pid}/task").glob("*/stat")}
    except OSError:
        return set()


class HeldRun:
    """Starts a command, and returns once all of its processes have been stopped at a checkpoint.

    That is the first one in `phase` with which they have saved so many files. It has just been committed, or with
    `committed=False` its objects are durable and it is about to be. `prefix` is a command to run it under.
    """

    def __init__(self, repo: Sheaf, *command: object, phase: str = "", saved: int = 0, committed: bool = True,
                 prefix: Sequence[object] = ()) -> None:
        assert LIBRARY.exists(), f"{LIBRARY} is missing: build the target cheap_key"
        self.committed = committed
        self.gate = repo.folder / f"gate-{len(repo.started)}"
        self.gate.write_bytes(STATE.pack(0, 0) + WANTED.pack(saved, committed, phase.encode()))
        # Last, since any other prefix may set a library of its own.
        preload = ("sh", "-c", 'LD_PRELOAD="$LD_PRELOAD $0" exec "$@"', LIBRARY)
        self.command = repo.start(*command, prefix=(*prefix, *preload), env={"CHECKPOINT_GATE": str(self.gate)})
        assert self._is_held(), f"it has ended before that checkpoint:\n{self.command.err.read_text()}"

    @property
    def saved(self) -> int:
        """The files in this command's committed checkpoints."""
        return int(STATE.unpack_from(self.gate.read_bytes())[1])

    def _is_held(self) -> bool:
        def has_stopped_or_ended() -> bool:
            holder = STATE.unpack_from(self.gate.read_bytes())[0]
            # Under a tracer, only that shows as stopped.
            return bool(holder and "T" in states_of(holder, self.command.process.pid)) or not self.command.running()
        wait_until(has_stopped_or_ended, "the checkpoint", COMMAND_TIMEOUT_SECONDS)
        return self.command.running()

    def go_on(self) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.command.process.pid, signal.SIGCONT)

    def go_on_until(self, phase: str = "", saved: int = 0) -> bool:
        """To the next such checkpoint. False if the command ends first."""
        with self.gate.open("r+b", buffering=0) as gate:
            os.pwrite(gate.fileno(), WANTED.pack(saved, self.committed, phase.encode()), STATE.size)
            gate.write(struct.pack("q", 0))
        self.go_on()
        return self._is_held()

    def finish(self, code: int | None = 0) -> Result:
        self.go_on()
        return self.command.wait(code)

    def kill(self) -> None:
        self.command.kill()

    def interrupt(self) -> Result:
        """Its jobs wake only once the command has had its turn, and so find the order to stop."""
        own = self.command.process
        own.send_signal(signal.SIGINT)
        own.send_signal(signal.SIGCONT)
        status = Path(f"/proc/{own.pid}/status")
        wait_until(lambda: f"ShdPnd:\t{0:016}" in status.read_text() and states_of(own.pid) == {"S"}, "the order")
        return self.finish(code=4)
