"""What the kernel offers to the tests. It is asked, since under `as_rhel8` its release tells nothing."""

import ctypes
import os
import platform
from pathlib import Path

import pytest

from programs import BIN


def has_fanotify_of_linux_5_17() -> bool:
    report_directory_name_and_target = 0x1e00
    group = int(ctypes.CDLL(None).fanotify_init(report_directory_name_and_target, os.O_RDONLY))
    if group >= 0:
        os.close(group)
    return group >= 0


RECORDS_CHANGES = has_fanotify_of_linux_5_17()
IS_TRACED = "TracerPid:\t0\n" not in Path("/proc/self/status").read_text()
# A process has one tracer at most. If there is one already, it is taken to be this.
AS_RHEL8: list[object] = [] if IS_TRACED else [BIN / "as_rhel8"]

needs_fanotify = pytest.mark.skipif(not RECORDS_CHANGES, reason="needs the fanotify of Linux 5.17")
needs_strace = pytest.mark.skipif(IS_TRACED, reason="the tests are being traced already")
needs_x86_64 = pytest.mark.skipif(platform.machine() != "x86_64", reason="needs x86-64")
# Each is a command to run Sheaf under.
KERNELS = [pytest.param([], id="own"), pytest.param(AS_RHEL8, id="rhel8", marks=needs_x86_64)]
