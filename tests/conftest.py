"""With CI set, a test that cannot run is a failure, so that no green run hides it."""

import os

import pytest

# In the reasons of tests that need a filesystem which few machines have.
MAY_BE_SKIPPED = ("SHEAF_LUSTRE", "SHEAF_CEPH", "./dev guest")


@pytest.hookimpl(hookwrapper=True, trylast=True)
def pytest_runtest_makereport():
    report = (yield).get_result()
    if not os.environ.get("CI") or not report.skipped or hasattr(report, "wasxfail"):
        return
    reason = report.longrepr[-1]
    if not any(word in reason for word in MAY_BE_SKIPPED):
        report.outcome, report.longrepr = "failed", f"CI allows no such skip. {reason}"
