"""With several sources, or a name that is typed, upkeep and answers concern the right ones."""

import os
import shutil
import urllib.request

import pytest

from upkeep.test_mending import SMALL, files_in
from trees import flip, write


@pytest.fixture
def site(repo, tmp_path):
    """The options for a configuration of two sources, each with a snapshot."""
    for name in ("home", "lab"):
        for number in range(3):
            write(tmp_path / name / f"{name}-{number}", os.urandom(10000))
    tables = "".join(f"[[source]]\nname = '{name}'\npath = '{tmp_path / name}'\n" for name in ("home", "lab"))
    options = ("-c", write(tmp_path / "site.toml", tables.encode()))
    repo("backup", *options, *SMALL)
    return options


@pytest.mark.parametrize("configured", [False, True])
def test_force_accepts_no_fall_that_was_not_named(repo, site, tmp_path, configured):
    for path in [*files_in(tmp_path / "home")[1:], *files_in(tmp_path / "lab")[1:]]:
        path.unlink()
    repo("backup", *site, *SMALL)
    forget = ("forget", "--keep-last", 1, *(site if configured else ()))
    assert "give --source" in repo(*forget, "--force", code=2).stderr
    assert "--force --source home" in repo(*forget, code=1).stderr
    assert "the fall of home to 1 files is accepted" in repo(*forget, "--force", "--source", "home").stderr
    repo(*forget, code=1)
    assert sorted(line["source"] for line in repo.json("snapshots")) == ["home", "lab", "lab"]


def test_a_drill_of_the_latest_takes_each_source(repo, site):
    home = next(line["id"] for line in repo.json("snapshots") if line["source"] == "home")
    flip(files_in(repo.path / "packs" / home)[0])
    drills = repo("verify", "latest", *site, "--json", code=1).lines("summary")
    assert sorted((line["source"], line["verdict"]) for line in drills) == [("home", "failed"), ("lab", "passed")]


def test_a_drill_fails_for_a_source_that_was_never_saved(repo, site):
    repo("forget", "--source", "lab", "--all")
    assert "no snapshot of lab" in repo("verify", "latest", *site, code=1).stderr


def test_explain_of_a_relative_path_asks_each_source(repo, site):
    def answers(path):
        return [(line["source"], line["state"]) for line in repo.json("explain", path, *site)]
    assert answers("home-0") == [("home", "saved")] and answers("lab-0") == [("lab", "saved")]
    assert answers("other") == [("home", "unknown"), ("lab", "unknown")]


def test_a_configured_forget_knows_the_name_that_its_backups_were_given(repo, tmp_path):
    tree = write(tmp_path / "tree/file", b"x").parent
    text = f"[backup]\nsource = '{tree}'\n[forget]\nkeep-last = 1\n"
    config = ("-c", write(tmp_path / "site.toml", text.encode()))
    for _ in range(2):
        repo.backup(tree, "--name", "archive", *SMALL)
    assert "set `name`" in repo("forget", *config, code=1).stderr
    for _ in range(2):
        repo("backup", *config, "--name", "nightly", *SMALL)
    repo("forget", *config)
    assert [line["source"] for line in repo.json("snapshots")] == ["archive", "archive", "nightly"]


def test_served_metrics_follow_the_ledger(sheaf, tmp_path):
    def ledger_is_up(url):
        text = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url).read().decode()
        return next(line for line in text.splitlines() if line.startswith('sheaf_up{part="ledger"')).endswith(" 1")
    sheaf.init(tmp_path / "old")
    noted, typed = (sheaf.start("metrics", "--listen", "127.0.0.1:0", *options).wait_for("listening")["url"]
                    for options in ((), ("--ledger", tmp_path / "old")))
    sheaf("rebuild-ledger", "--ledger", tmp_path / "new")
    assert not ledger_is_up(typed)
    sheaf.backup(write(tmp_path / "tree/file", b"x").parent, *SMALL)
    shutil.rmtree(tmp_path / "old")
    assert ledger_is_up(noted)
