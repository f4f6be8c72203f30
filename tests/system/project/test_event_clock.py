"""The tests' own clock must neither cut a wait short nor change what it has said of a file."""

from programs import run
from trees import write


def times_of(file):
    return run("stat", "--format=%.9Y %.9Z", file).stdout.split()


def test_a_wait_lasts_its_time_on_the_clock(hurried_clock):
    began, ended = map(float, run("sh", "-c", "date +%s.%N; sleep 10; date +%s.%N").stdout.split())
    assert 10 <= ended - began < 11 and ended <= hurried_clock.now()


def test_a_skip_makes_only_earlier_files_older(clock, tmp_path):
    before = times_of(write(tmp_path / "old"))
    clock.skip(3600)
    assert times_of(tmp_path / "old") == before
    assert 3600 <= float(times_of(write(tmp_path / "new"))[1]) - float(before[1]) < 3601
    run("cp", "-p", tmp_path / "new", tmp_path / "copy")
    assert times_of(tmp_path / "copy")[0] == times_of(tmp_path / "new")[0]
