"""Runs the built `sheaf` and `simfs` as their users do."""

import contextlib
import json
import os
import signal
import subprocess
import time
from pathlib import Path
from typing import Any, Callable, Iterator, Mapping, Sequence, TypeVar

BIN = Path(os.environ.get("SHEAF_BIN", Path(__file__).resolve().parents[2] / "build" / "bin"))
PASSWORD = "correct horse"
COMMAND_TIMEOUT_SECONDS = 300

Line = dict[str, Any]
Environment = Mapping[str, str | None]  # additions; None takes a variable out
T = TypeVar("T")

# What all limits in seconds go by, and what makes files older. The `clock` fixture puts its own here.
now: Callable[[], float] = time.monotonic
skip: Callable[[float], None] = time.sleep


class Result:
    """What a command printed. `out` is the exact bytes of `stdout`."""

    def __init__(self, code: int, out: bytes, err: bytes) -> None:
        self.code = code
        self.out = out
        self.stdout = os.fsdecode(out)
        self.stderr = os.fsdecode(err)

    def lines(self, kind: str | None = None) -> list[Line]:
        """The JSON lines, or those of one type."""
        parsed = [json.loads(line) for line in self.out.splitlines()]
        return [line for line in parsed if kind in (None, line["type"])]

    @property
    def summary(self) -> Line:
        return self.lines("summary")[-1]


def environment(extra: Environment | None = None) -> dict[str, str]:
    """Ours, less whatever could point a test at the developer's own repository, account or proxy."""
    ours: dict[str, str | None] = {
        name: value
        for name, value in os.environ.items()
        if name == "SHEAF_BIN" or not name.startswith(("SHEAF_", "AWS_")) and not name.lower().endswith("_proxy")
    }
    ours |= {"AWS_CONFIG_FILE": os.devnull, "AWS_SHARED_CREDENTIALS_FILE": os.devnull}
    merged = {name: value for name, value in {**ours, **(extra or {})}.items() if value is not None}
    if "EVENT_CLOCK" in merged and (extra or {}).get("LD_PRELOAD"):
        merged["LD_PRELOAD"] = f"{ours['LD_PRELOAD']} {merged['LD_PRELOAD']}"
    return merged


def words(command: Sequence[object]) -> list[str]:
    return [os.fsdecode(word) if isinstance(word, bytes) else str(word) for word in command]


@contextlib.contextmanager
def limited_to(seconds: float) -> Iterator[float]:
    """Gives the timeout for a wait in true time. On a test's clock that only ends a hang, and the limit is checked."""
    if now is time.monotonic:
        yield seconds
        return
    began = now()
    yield max(seconds, 2 * COMMAND_TIMEOUT_SECONDS)
    assert (taken := now() - began) <= seconds, f"it took {taken:.0f} s, of {seconds}"


def run(*command: object, code: int | None = 0, env: Environment | None = None, **options: Any) -> Result:
    """Runs a command to its end, and requires the exit code unless that is None."""
    if "input" not in options:
        options.setdefault("stdin", subprocess.DEVNULL)
    with limited_to(options.pop("timeout", COMMAND_TIMEOUT_SECONDS)) as timeout:
        done = subprocess.run(words(command), env=environment(env), capture_output=True, timeout=timeout, **options)
    result = Result(done.returncode, done.stdout, done.stderr)
    if code not in (None, result.code):
        printed = f"{result.stdout[-3000:]}\n{result.stderr[-3000:]}"
        message = f"{' '.join(words(command))}: exit code {result.code}, not {code}\n{printed}"
        # A worker of pytest dies of a message that is not UTF-8, and takes the whole run with it.
        raise AssertionError(message.encode(errors="backslashreplace").decode())
    return result


def time_of_day() -> float:
    """As the test's programs see it."""
    return float(run("date", "+%s.%N").stdout)


def wait_until(ready: Callable[[], T | None], what: str, seconds: float = 60) -> T:
    """Polls until `ready` returns something true, and returns that."""
    deadline = now() + seconds
    while not (value := ready()):
        if now() > deadline:
            raise TimeoutError(f"waited {seconds} s for {what}")
        time.sleep(0.02)
    return value


class Background:
    """A command in a session of its own. It prints to files, so it never waits for a reader."""

    def __init__(self, command: Sequence[object], log: Path, env: Environment | None = None) -> None:
        self.out, self.err = Path(f"{log}.out"), Path(f"{log}.err")
        with self.out.open("wb") as out, self.err.open("wb") as err:
            self.process = subprocess.Popen(
                words(command), env=environment(env), stdin=subprocess.DEVNULL, stdout=out, stderr=err,
                start_new_session=True)
        self._session_ended = False

    def running(self) -> bool:
        return self.process.poll() is None

    def lines(self, kind: str | None = None) -> list[Line]:
        """The whole JSON lines so far."""
        return Result(0, self.out.read_bytes().rpartition(b"\n")[0], b"").lines(kind)

    def wait_for(self, kind: str, accept: Callable[[Line], bool] = lambda line: True,
                 seconds: float = COMMAND_TIMEOUT_SECONDS) -> Line:
        """The first line of that type that is accepted. Fails if the command ends without one."""
        def find() -> Line | None:
            running = self.running()
            found = next(filter(accept, self.lines(kind)), None)
            assert found or running, f"the command ended without such a {kind} line:\n{self.err.read_text()}"
            return found
        return wait_until(find, f"a {kind} line", seconds)

    def pids(self, role: str = "") -> list[int]:
        """Its live processes, or those of one role: "job" or "walker"."""
        listed = run("ps", "--sid", self.process.pid, "-o", "pid=,stat=,args=", code=None).stdout
        rows = [row.split() for row in listed.splitlines()]
        # Once the command has been waited for and its session is empty, the number can go to another test's command.
        if self.process.returncode is not None and (not rows or any(int(row[0]) == self.process.pid for row in rows)):
            self._session_ended = True
        if self._session_ended:
            return []
        return [int(row[0]) for row in rows if not row[1].startswith("Z") and (not role or row[3:4] == [role])]

    def signal_all(self, number: int) -> None:
        for pid in self.pids():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def kill(self) -> None:
        """Kills the command and all that it started, as a crash of the machine would."""
        with contextlib.suppress(ProcessLookupError):
            if self.running():
                os.killpg(self.process.pid, signal.SIGKILL)
        while self.pids():
            self.signal_all(signal.SIGKILL)
        self.process.wait()

    def wait(self, code: int | None = 0, seconds: float = COMMAND_TIMEOUT_SECONDS) -> Result:
        with limited_to(seconds) as timeout:
            result = Result(self.process.wait(timeout), self.out.read_bytes(), self.err.read_bytes())
        assert code in (None, result.code), f"exit code {result.code}\n{result.stdout[-3000:]}\n{result.stderr[-3000:]}"
        return result


class Sheaf:
    """The `sheaf` command, bound to a repository and a password.

    `folder` takes logs and the cache, and `prefix` is a command to run it under.
    """

    def __init__(self, folder: Path, location: object, env: Environment | None = None,
                 prefix: Sequence[object] = ()) -> None:
        self.prefix = prefix
        folder.mkdir(parents=True, exist_ok=True)
        self.folder = folder
        self.location = str(location)
        self.env: dict[str, str | None] = {
            "SHEAF_REPOSITORY": self.location,
            "SHEAF_PASSWORD": PASSWORD,
            "XDG_CACHE_HOME": str(folder / "cache"),
            **(env or {}),
        }
        self.started: list[Background] = []

    @property
    def path(self) -> Path:
        """Of a directory repository."""
        return Path(self.location)

    def __call__(self, *arguments: object, env: Environment | None = None, **options: Any) -> Result:
        return run(*self.prefix, BIN / "sheaf", *arguments, env={**self.env, **(env or {})}, **options)

    def init(self, ledger: object = "") -> None:
        """For a test that is not about `init`. Spares every command its scrypt, if the tests' programs are built."""
        if (BIN / "cheap_init").exists():
            run(*self.prefix, BIN / "cheap_init", ledger, env=self.env)
        else:
            self("init", *["--ledger", ledger] * bool(ledger))
            self.cheapen_key()

    def cheapen_key(self) -> None:
        """The same for a repository that a command has made."""
        if (BIN / "cheap_key").exists():
            run(*self.prefix, BIN / "cheap_key", env=self.env)

    def kept_bytes(self) -> int:
        """Of contents and catalogs. A run's `bytes_stored` also has what it noted of others' work on the same disk."""
        paths = (path for folder in ("packs", "moved", "segments") for path in (self.path / folder).rglob("*"))
        return sum(path.stat().st_size for path in paths if path.is_file())

    def json(self, *arguments: object, **options: Any) -> list[Line]:
        return self(*arguments, "--json", **options).lines()

    def backup(self, source: object, *arguments: object, **options: Any) -> Line:
        """Returns the summary."""
        return self("backup", source, *arguments, "--json", **options).summary

    def new_copy(self, location: object, *arguments: object, **options: Any) -> Result:
        """Makes a repository there, and copies to it."""
        self("-r", location, "init")
        return self("copy", "--to", location, *arguments, **options)

    def paths(self, snapshot: str = "latest") -> list[bytes]:
        """Every path in the snapshot, sorted."""
        return sorted(self("ls", snapshot, "-R", "-0").out.split(b"\0")[:-1])

    def start(self, *arguments: object, prefix: Sequence[object] = (), env: Environment | None = None) -> Background:
        """Starts a command with --json. `prefix` is a command to run it under."""
        log = self.folder / f"sheaf-{len(self.started)}"
        command = [*self.prefix, *prefix, BIN / "sheaf", *arguments, "--json"]
        self.started.append(Background(command, log, {**self.env, **(env or {})}))
        return self.started[-1]

    def stop(self) -> None:
        for command in self.started:
            command.kill()


def simfs(*arguments: object, **options: Any) -> Result:
    return run(BIN / "simfs", *arguments, **options)


class Simfs:
    """A simfs cluster on this machine. `options` are those of `simfs up`; str() is its URL."""

    def __init__(self, folder: Path, *options: object, prefix: Sequence[object] = ()) -> None:
        self.folder = folder
        self.prefix = prefix
        # A port is free until its server has started, and while that is down. So no two clusters share an address.
        host = () if "--host" in options else ("--host", "127.{}.{}.{}".format(*(1 + n % 250 for n in os.urandom(3))))
        self.url = run(*prefix, BIN / "simfs", "up", folder, *options, *host).stdout.splitlines()[-1]
        self.started: list[Background] = []

    def __str__(self) -> str:
        return self.url

    def start_churn(self, *options: object) -> Background:
        log = self.folder / f"churn-{len(self.started)}"
        self.started.append(Background([*self.prefix, BIN / "simfs", "churn", self.url, *options], log))
        return self.started[-1]

    def stop(self) -> None:
        for command in self.started:
            command.kill()
        run(*self.prefix, BIN / "simfs", "down", self.folder, code=None)
