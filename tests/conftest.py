"""Long tests begin first. With CI set, a test that cannot run is a failure, so that no green run hides it."""

import os

import pytest

# In the reasons of tests that need a filesystem which few machines have.
MAY_BE_SKIPPED = ("SHEAF_LUSTRE", "SHEAF_CEPH", "./dev guest")

# Each of these has tests of a minute or more, which would hold up the end if they began late.
LONGEST = ("tests/mounts/test_seeds.py", "tests/system/stores/", "tests/system/backup/", "tests/system/packages/",
           "tests/system/upkeep/", "tests/system/nights/", "tests/system/sources/")


def pytest_collection_modifyitems(items):
    items.sort(key=lambda item: not item.nodeid.startswith(LONGEST))


@pytest.hookimpl(hookwrapper=True, trylast=True)
def pytest_runtest_makereport():
    report = (yield).get_result()
    if not os.environ.get("CI") or not report.skipped or hasattr(report, "wasxfail"):
        return
    reason = report.longrepr[-1]
    if not any(word in reason for word in MAY_BE_SKIPPED):
        report.outcome, report.longrepr = "failed", f"CI allows no such skip. {reason}"
