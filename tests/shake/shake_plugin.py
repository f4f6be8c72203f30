"""What `shake.py` adds to pytest and to each of its workers: the repeats, the lags, the late waking and the rates."""

import collections
import ctypes
import functools
import inspect
import os
import re
import subprocess
import sys
import tempfile
import time
import zlib
from pathlib import Path
from typing import Any, Callable, Generator, Iterator

import pytest

import programs

CLONE_NEWNS = 0x20000
LATE_SECONDS, MOST_LATE_WAKINGS = 3, 8
# A wait is given up as hung once its run has taken so long, and so many times the longest of so many that have passed.
HUNG_SECONDS, HUNG_FACTOR, ENOUGH_PASSES = 30, 3, 10

plain_wait_until = programs.wait_until


class Run:
    """One run of a test. All runs of that test note in one file how long they took to pass."""

    def __init__(self, nodeid: str, folder: Path) -> None:
        name, _, number = nodeid.rpartition(" #")
        self.passes = folder / f"passes-{zlib.crc32(os.fsencode(name))}"
        self.passes.touch()
        self.late_wakings = MOST_LATE_WAKINGS if int(number) % 4 == 0 else 0
        self.began = time.monotonic()

    def note_pass(self) -> None:
        with self.passes.open("a") as file:
            print(time.monotonic() - self.began, file=file)

    def is_hung(self) -> bool:
        taken = time.monotonic() - self.began
        passes = [float(word) for word in self.passes.read_text().split()] if taken > HUNG_SECONDS else []
        return len(passes) >= ENOUGH_PASSES and taken > HUNG_FACTOR * max(passes)

    def wait_until(self, ready: Callable[[], Any], what: str, seconds: float = 60) -> Any:
        def look() -> Any:
            assert not self.is_hung(), f"it hangs, waiting for {what}"
            return ready()
        value: Any = plain_wait_until(look, what, seconds)
        # A test's clock would stand while the test waits for a core.
        if self.late_wakings > 0 and programs.now is time.monotonic:
            self.late_wakings -= 1
            print(f"the test wakes {LATE_SECONDS} s late after {what}")
            time.sleep(LATE_SECONDS)
        return value


class Program(pytest.File):
    """One of the C++ tests."""

    def collect(self) -> Iterator[pytest.Item]:
        for line in subprocess.check_output([self.path, "--gtest_list_tests"], text=True).splitlines():
            if not line.startswith(" "):
                suite = line.split()[0]
            else:
                yield Case.from_parent(self, name=suite + line.split()[0])


class Case(pytest.Item):
    def runtest(self) -> None:
        done = subprocess.run([self.path, f"--gtest_filter={self.name}"], capture_output=True, errors="replace")
        if done.returncode != 0:
            print(done.stdout, done.stderr)
            lines = (done.stdout + done.stderr).splitlines()
            pytest.fail(next((line for line in lines if line.endswith("Failure")), f"code {done.returncode}"))


@functools.cache
def text_at(commit: str, path: Path) -> str:
    return subprocess.run(["git", "show", f"{commit}:./{os.path.relpath(path)}"], capture_output=True, text=True).stdout


def is_new(item: pytest.Item, commit: str | None) -> bool:
    """By the test's own lines, and not by those of the functions that it calls."""
    if commit is None or not isinstance(item, pytest.Function):
        return True
    return inspect.getsource(item.function) not in text_at(commit, item.path)


def cause_of(report: pytest.TestReport) -> str:
    """The test's own line, and the error without its folders."""
    lines = report.longreprtext.splitlines()
    place = next((line.partition(": in ")[0].rpartition("/")[2] for line in lines if ": in test_" in line), report.when)
    error = next((line[1:] for line in lines if line.startswith("E ")), lines[-1])
    return f"{place}: " + re.sub(r"/\S+/", "", error).strip()[:140]


class Shaking:
    def __init__(self, options: Any) -> None:
        self.options = options
        self.present: Run | None = None
        self.runs: collections.Counter[str] = collections.Counter()
        self.failures: dict[str, list[pytest.TestReport]] = collections.defaultdict(list)

    def wait_until(self, ready: Callable[[], Any], what: str, seconds: float = 60) -> Any:
        return (self.present.wait_until if self.present else plain_wait_until)(ready, what, seconds)

    def pytest_sessionstart(self) -> None:
        setattr(programs, "wait_until", self.wait_until)

    def pytest_collect_file(self, file_path: Path, parent: pytest.Collector) -> Any:
        is_program = file_path.name.endswith("_test") and os.access(file_path, os.X_OK)
        return Program.from_parent(parent, path=file_path) if is_program else None

    @pytest.hookimpl(hookwrapper=True)  # type: ignore[misc]
    def pytest_collection_modifyitems(self, items: list[Any]) -> Iterator[None]:
        yield
        chosen = {(item.parent, item.name): item.nodeid for item in items if is_new(item, self.options.since)}
        items.clear()
        for number in range(self.options.repeats):
            parents = {parent for parent, _ in chosen}
            fresh = {(parent, item.name): item for parent in parents for item in parent.collect()}
            for key, name in chosen.items():
                fresh[key]._nodeid = f"{name} #{number}"
                items.append(fresh[key])

    def pytest_runtestloop(self) -> None:
        ctypes.CDLL(None).unshare(CLONE_NEWNS)

    @pytest.hookimpl(hookwrapper=True)  # type: ignore[misc]
    def pytest_runtest_call(self, item: pytest.Item) -> Generator[None, Any, None]:
        command = [sys.executable, "-S", str(Path(__file__).with_name("lags.py")), self.options.longest_pause]
        with tempfile.TemporaryFile("w+") as log:
            lags = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=log, env=dict[str, str](),
                                    start_new_session=True)
            lags.wait()
            self.present = Run(item.nodeid, Path(self.options.shake_folder))
            if (yield).excinfo is None:
                self.present.note_pass()
            self.present = None
            lags.communicate(b"end")
            log.seek(0)
            item.add_report_section("call", "lags", log.read())

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        name = report.nodeid.rpartition(" #")[0]
        self.runs[name] += report.when == "teardown"
        if report.failed:
            self.failures[name].append(report)

    def pytest_unconfigure(self, config: pytest.Config) -> None:
        if hasattr(config, "workerinput"):
            return
        say = config.get_terminal_writer().line
        for name, reports in sorted(self.failures.items(), key=lambda each: -len(each[1]) / self.runs[each[0]]):
            say(f"{len({report.nodeid for report in reports})} of {self.runs[name]} failed: {name}", red=True)
            for cause, count in collections.Counter(map(cause_of, reports)).most_common():
                say(f"    {count} x {cause}")
        say(f"{len(self.failures)} of {len(self.runs)} tests failed, in {self.runs.total()} runs")
        if self.failures:
            with tempfile.NamedTemporaryFile("w", prefix="shake-", delete=False, errors="replace") as log:
                for report in (report for reports in self.failures.values() for report in reports):
                    print("====", report.nodeid, report.longreprtext, *dict(report.sections).values(),
                          sep="\n", file=log)
            say(f"Each failure, and what lagged before it, is in {log.name}")


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--repeats", type=int)
    for name in ("--since", "--longest-pause", "--shake-folder"):
        parser.addoption(name)


def pytest_configure(config: pytest.Config) -> None:
    config.pluginmanager.register(Shaking(config.option))
