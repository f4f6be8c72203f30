"""Long tests begin first. With CI set, a test that cannot run is a failure, so that no green run hides it."""

import collections
import os
from pathlib import Path

import pytest

# In the reasons of tests that need a filesystem which few machines have.
MAY_BE_SKIPPED = ("SHEAF_LUSTRE", "SHEAF_CEPH", "./dev guest")

# The tests that would hold up the end if they began late. Only their order depends on this file, so it may be stale.
DURATIONS = Path(__file__).with_name("durations.txt")
LONG_SECONDS = 10

seconds_taken = collections.Counter()


def pytest_addoption(parser):
    parser.addoption("--store-durations", action="store_true", help=f"rewrite {DURATIONS.name} from this run")


def pytest_collection_modifyitems(items):
    rows = (line.split(" ", 1) for line in DURATIONS.read_text().splitlines())
    known = {name: int(seconds) for seconds, name in rows}
    items.sort(key=lambda item: -known.get(item.nodeid, 0))


def pytest_runtest_logreport(report):
    seconds_taken[report.nodeid] += report.duration


def pytest_terminal_summary(config):
    if config.getoption("--store-durations") and not hasattr(config, "workerinput"):
        DURATIONS.write_text("".join(f"{seconds:.0f} {name}\n" for name, seconds in sorted(seconds_taken.items())
                                     if seconds >= LONG_SECONDS))


@pytest.hookimpl(hookwrapper=True, trylast=True)
def pytest_runtest_makereport():
    report = (yield).get_result()
    if not os.environ.get("CI") or not report.skipped or hasattr(report, "wasxfail"):
        return
    reason = report.longrepr[-1]
    if not any(word in reason for word in MAY_BE_SKIPPED):
        report.outcome, report.longrepr = "failed", f"CI allows no such skip. {reason}"
