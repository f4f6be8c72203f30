"""A project that loses or rewrites over half of its files in one night."""

import os
import shutil

import pytest

from trees import write

SMALL = ("--jobs", 1, "--walkers", 2)


def fill(project, count=100):
    return [write(project / f"d{number % 7}" / f"f{number}", b"%04d" % number) for number in range(count)]


def encrypt_in_place(file):
    times = file.stat()
    file.write_bytes(bytes(byte ^ 0x55 for byte in file.read_bytes()))
    os.utime(file, ns=(times.st_atime_ns, times.st_mtime_ns))


def replace(file):
    write(file.with_suffix(".locked"), b"ruined")
    file.unlink()


def named(repo):
    return [(line["path"], line["before"], line["changed"], line["removed"])
            for line in repo("projects", "--json", code=None).lines("mass_change")]


@pytest.mark.parametrize("options", [(), ("--full",)])
def test_only_projects_that_lost_over_half_are_named(repo, tmp_path, options):
    site = tmp_path / "site"
    files = {name: fill(site / name) for name in ("in place", "replaced", "remade", "half", "touched", "renamed")}
    small = fill(site / "small", 99)
    files["in place"][0].write_bytes(os.urandom(5 << 20))
    first = repo.backup(site, *SMALL)["snapshot"]
    for file in files["in place"][:51] + files["half"][:25] + small:
        encrypt_in_place(file)
    for file in files["replaced"] + files["half"][25:50]:
        replace(file)
    for file in files["touched"]:
        os.utime(file, (1, 1))
        file.chmod(0o600)
    fill(site / "new")
    shutil.rmtree(site / "remade")
    (site / "new").rename(site / "remade")
    (site / "renamed").rename(site / "other name")
    for directory in (site / "other name").iterdir():
        directory.rename(directory.with_suffix(".old"))
    fill(site / "renamed")
    assert repo.backup(site, *SMALL, *options)["projects"]["mass_changed"] == 3
    assert named(repo) == [("in place", first, 51, 0), ("remade", first, 0, 100), ("replaced", first, 0, 100)]
    rows = {line["path"]: (line["changed"], line["removed"])
            for line in repo("projects", "--all", "--json").lines("project")}
    assert (rows["half"], rows["small"]) == ((25, 25), (99, 0))
    assert rows["touched"] == rows["other name"] == rows["renamed"] == (0, 0)


def test_it_is_named_for_a_week_and_alerts_for_a_night(repo, tmp_path):
    files = fill(tmp_path / "site/ann")

    def night(days_ago):
        return repo.backup(tmp_path / "site", *SMALL, "--name", "home", "--time", f"{days_ago}d")["snapshot"]

    def alerts():
        return 'sheaf_projects_mass_changed{source="home"} 1' in repo("metrics").stdout
    good = night(10)
    for file in files:
        encrypt_in_place(file)
    ruined = night(9)
    assert alerts() and f"The snapshot before is {good}.\n" in repo("projects", "--quiet", code=3).stdout
    night(8)
    assert not alerts() and "1 with a MASS CHANGE" in repo("status").stdout
    repo("forget", ruined)
    for file in files:
        replace(file)
    night(3)
    assert [change[1:] for change in named(repo)][0] == (good, 100, 0) and len(named(repo)) == 2
    repo("forget", good)
    assert f"{good}, which is no longer kept" in repo("projects", code=3).stdout
    night(1)
    assert [change[2:] for change in named(repo)] == [(0, 100)]
