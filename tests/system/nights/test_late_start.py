"""A backup that starts just after its `--stop-at` says that it may take the day."""

from datetime import datetime, timezone

import pytest

from programs import time_of_day
from trees import write


@pytest.mark.parametrize("hours, is_late", [(-0.1, True), (7, False)])
def test_a_late_start_says_until_when_it_may_run(repo, tmp_path, hours, is_late):
    stop_at = datetime.fromtimestamp(time_of_day() + hours * 3600, timezone.utc).strftime("%H:%M:%S")
    source = write(tmp_path / "source/file", b"data").parent
    said = repo("backup", source, "--jobs", 1, "--walkers", 1, "--stop-at", stop_at).stderr
    assert ("may run until" in said) == is_late
