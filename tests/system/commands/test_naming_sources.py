"""Which source a command means, above all one that removes snapshots or overwrites files."""

import collections

import pytest

from mounts import Local, needs_root
from trees import write

ONE_JOB = ["--jobs", 1, "--walkers", 1]


def counts(repo):
    return collections.Counter(line["source"] for line in repo.json("snapshots", env={"SHEAF_CONFIG": None}))


def save(repo, directory, name=None, dates=("2020-01-15", "2020-02-15", "2020-03-15")):
    write(directory / "file", b"x")
    for date in dates:
        repo.backup(directory, *(["--name", name] if name else []), "--time", date, *ONE_JOB)


def configure(repo, tmp_path, text):
    repo.env["SHEAF_CONFIG"] = str(write(tmp_path / "site.toml", text.encode()))


def table(name, path, more=""):
    return f"[[source]]\nname = '{name}'\npath = '{path}'\n{more}\n"


@pytest.mark.parametrize("kind", ["two tables", "one table", "key"])
def test_the_configuration_never_names_the_source_that_all_removes(repo, tmp_path, kind):
    for name in ("home", "lab"):
        save(repo, tmp_path / name, name, ["2020-01-15"])
    home, lab = table("home", tmp_path / "home"), table("lab", tmp_path / "lab")
    configure(repo, tmp_path, {"two tables": home + lab, "one table": home, "key": "[forget]\nsource = 'home'"}[kind])
    assert "--all needs --source" in repo("forget", "--all", code=2).stderr
    assert counts(repo) == {"home": 1, "lab": 1}
    repo("forget", "--source", "home", "--all")
    assert counts(repo) == {"lab": 1}


@pytest.mark.parametrize("text", [
    "[forget]\nall = true", "[forget]\nforce = true", "[forget]\nsnapshots = ['3fa9']", "[hold]\nrelease = true",
    "[lock]\nforgotten = ['home']", "[erase]\npath = 'ann'",
    "[backup]\naccept-new-filesystem = true",
])
def test_a_file_cannot_confirm_a_loss(repo, tmp_path, text):
    configure(repo, tmp_path, text)
    assert "site.toml:2: " in repo("snapshots", code=2).stderr


@pytest.mark.parametrize("configured", [[], ["login"], ["home", "login"]])
def test_a_name_is_never_taken_for_another_sources_directory(repo, tmp_path, configured):
    paths = {"home": tmp_path / "lustre/home", "login": tmp_path / "home"}
    for name, path in paths.items():
        save(repo, path, name, ["2020-01-15"])
    configure(repo, tmp_path, "".join(table(name, paths[name]) for name in configured))
    repo("forget", "--source", "home", "--all", cwd=tmp_path)
    assert counts(repo) == {"login": 1}
    repo("forget", "--source", "home", "--all", cwd=tmp_path, code=1)
    assert counts(repo) == {"login": 1}
    repo("forget", "--source", "./home", "--all", cwd=tmp_path)
    assert not counts(repo)


@pytest.mark.parametrize("kind", ["table", "name", "path"])
def test_a_new_sources_rules_leave_an_old_one_alone(repo, tmp_path, kind):
    save(repo, tmp_path / "data", "archive")
    new = tmp_path / "lustre/data"
    source = {"table": table("data", new), "name": f"[backup]\nname = 'data'\nsource = '{new}'",
              "path": f"[backup]\nsource = '{tmp_path}/data'"}[kind]
    configure(repo, tmp_path, "[forget]\nkeep-last = 1\n" + source)
    assert "no snapshot" in repo("forget", cwd=tmp_path, code=1).stderr
    assert counts(repo) == {"archive": 3}
    if kind != "path":
        assert "no snapshot" in repo("ls", "latest", cwd=tmp_path, code=1).stderr


@pytest.mark.parametrize("typed", ["old", "new"])
def test_a_source_that_is_named_by_a_path_keeps_its_own_rules(repo, tmp_path, typed):
    save(repo, tmp_path / "old", "home")
    configure(repo, tmp_path, "[forget]\nkeep-last = 1\n" + table("home", tmp_path / "new", "keep-monthly = 2"))
    repo("forget", "--source", tmp_path / typed)
    assert counts(repo) == {"home": 2}


def test_backup_takes_a_name_before_a_directory(repo, tmp_path):
    for directory in ("lustre/home", "home"):
        write(tmp_path / directory / "file")
    configure(repo, tmp_path, table("home", tmp_path / "lustre/home") + table("login", tmp_path / "home"))
    repo("backup", "home", *ONE_JOB, cwd=tmp_path)
    assert counts(repo) == {"home": 1}


@pytest.mark.parametrize("option", [["--accept-new-filesystem"], ["--changes", "list"]])
def test_what_is_meant_for_one_source_is_not_applied_to_all(repo, tmp_path, option):
    configure(repo, tmp_path, table("home", tmp_path / "home") + table("lab", tmp_path / "lab"))
    assert "is for one source" in repo("backup", *option, code=2).stderr


@pytest.fixture
def home(repo, tmp_path):
    """Its subdirectory was backed up once, long before it."""
    home = tmp_path / "home"
    write(home / "README", b"of the site")
    write(home / "ann/README", b"january")
    write(home / "ann/deleted", b"only then")
    save(repo, home / "ann", "once", ["2020-01-15"])
    (home / "ann/deleted").unlink()
    write(home / "ann/README", b"june")
    write(home / "ann/chapter", b"new")
    save(repo, home, "home", ["2020-06-15"])
    write(home / "ann/README", b"broken")
    return home


def test_the_newest_snapshot_that_has_the_path_answers(repo, home):
    assert repo("dump", "latest", home / "ann/README").out == b"june"
    assert repo("dump", "2020-03-01", home / "ann/README").out == b"january"
    old = repo("dump", "latest", home / "ann/deleted")
    assert old.out == b"only then" and "This is once" in old.stderr
    assert repo.json("explain", home / "ann/chapter")[0]["state"] == "saved"
    assert {line["source"] for line in repo.json("versions", home / "ann/README")} == {"home", "once"}


def test_doubt_about_the_source_stops_an_overwrite_and_the_configuration_settles_it(repo, home, tmp_path):
    command = ["restore", "latest", home, "--path", home / "ann/README", "--overwrite", "if-changed"]
    assert "--source" in repo(*command, code=2).stderr
    save(repo, home / "ann", "once", ["2020-07-15"])
    configure(repo, tmp_path, table("home", home))
    repo(*command)
    assert ((home / "README").read_bytes(), (home / "ann/README").read_bytes()) == (b"of the site", b"june")


@needs_root
@pytest.mark.parametrize("configured", [False, True])
@pytest.mark.parametrize("how", ["mount", "exclude"])
def test_what_an_outer_source_only_lists_does_not_shadow_the_inner_one(repo, owned, tmp_path, how, configured):
    data, project = tmp_path / "data", tmp_path / "data/project"
    write(project / "file", b"old")
    repo.backup(data, "--name", "data")
    if how == "mount":
        owned(Local, "tmpfs", project)
    write(project / "file", b"new")
    repo.backup(project, "--name", "project")
    repo.backup(data, "--name", "data", *(["--exclude", "/project/*"] if how == "exclude" else []), code=None)
    if configured:
        configure(repo, tmp_path, table("data", data) + table("project", project))
    assert repo("dump", "latest", project / "file").out == b"new"
    repo("restore", f"latest:{project}", tmp_path / "out", *(["--overwrite", "always"] if configured else []))
    assert (tmp_path / "out/file").read_bytes() == b"new"


def test_an_inner_source_whose_backups_have_stopped_yields_to_the_outer_one(repo, home, tmp_path):
    configure(repo, tmp_path, table("home", home) + table("once", home / "ann"))
    repo("restore", f"latest:{home}/ann", home / "ann", "--overwrite", "always")
    assert (home / "ann/README").read_bytes() == b"june"


def test_a_source_takes_the_option_of_backup_that_looks_like_a_rule_of_forget(repo, tmp_path):
    save(repo, tmp_path / "home", "home")
    configure(repo, tmp_path, table("home", tmp_path / "home", "keep-lost = 'never'\nkeep-last = 2"))
    repo("backup", *ONE_JOB)
    repo("forget")
    assert counts(repo) == {"home": 2}
    configure(repo, tmp_path, table("home", tmp_path / "home", "keep-lost = '1d'"))
    assert "30d or more" in repo("backup", *ONE_JOB, code=2).stderr
