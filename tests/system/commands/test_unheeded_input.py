"""Input is obeyed, or refused with its cause, and a pattern that has no effect is named."""

import pytest

from mounts import Local, needs_root
from trees import write

SMALL = ("--jobs", 1, "--walkers", 2)


@pytest.fixture
def tree(tmp_path):
    for name in ("scratch/keep/f", "scratch/junk", "a/build/k/f", "a/k.o", "a/x.o", "a/t.tex", "t.tex", "logs/d/keep"):
        write(tmp_path / "tree" / name, b"x")
    return tmp_path / "tree"


def options(patterns):
    return [f"--exclude={pattern}" for pattern in patterns.split()]


def test_an_exception_that_can_take_nothing_back_is_refused(repo, tree, tmp_path):
    repo.backup(tree, *SMALL)
    for patterns in ("/scratch/ !/scratch/keep/", "scratch !scratch/keep", "/s* !/scratch/keep",
                     "/scratch/* !/scratch/keep/f", "logs/** !logs/d/keep", "build/ !**/build/k/f", "/*/ !/*/k.o",
                     "/scratch !/scratch/**", "*.o !k.o /scratch !/scratch/*/f"):
        for command in (("backup", tree), ("restore", "latest", tmp_path / "out")):
            said = repo(*command, *options(patterns), code=2).stderr
            assert f"'{patterns.split()[-1]}' can take nothing back" in said


def test_the_advice_of_that_refusal_saves_what_was_meant(repo, tree):
    said = repo("backup", tree, *options("/scratch/ !/scratch/keep/"), code=2).stderr
    assert "Put '!/scratch/' and '/scratch/*' before it" in said
    repo.backup(tree, *options("/scratch/ !/scratch/ /scratch/* !/scratch/keep/"), *SMALL)
    assert [path for path in repo.paths() if path.startswith(b"scratch/")] == [b"scratch/keep", b"scratch/keep/f"]


@pytest.mark.parametrize("patterns, word", [
    ("/scratch/* !/scratch/keep/", ""),
    ("* !*/ !*.tex", ""),
    ("/* !/a *.o !k.o", ""),
    ("/* !/a *.o !/*/k.o", ""),
    ("build/ *.o !k.o", ""),
    ("* !*.tex", "'!*.tex' takes nothing back in the directories that '*' leaves out"),
    ("/scratch/** !/scratch/keep/", "add '!/scratch/keep/**'"),
    ("* !/a", "add '!/a/**'"),
    ("/scratch/** !/scratch/keep/ !/scratch/keep/**", ""),
    ("!k.o *.o", "'!k.o' took nothing back"),
    ("/scratch !keep/", "'!keep/' took nothing back"),
])
def test_any_other_exception_is_named_only_if_it_falls_short(repo, tree, patterns, word):
    said = [line for line in repo("backup", tree, *options(patterns), *SMALL).stderr.splitlines() if "pattern" in line]
    assert [word in line for line in said] == ([True] if word else [])


def test_an_idle_pattern_is_named_on_the_night_that_it_is_added(repo, tree):
    def idle(patterns):
        said = repo("backup", tree, "--quiet", *options(patterns), *SMALL).stderr
        return [line.split("'")[1] for line in said.splitlines()]
    assert idle("*.o *.old") == ["*.old"]
    assert idle("*.o *.old *.tex *.tmp !k.o !m.o") == ["*.tmp", "!m.o"]
    assert idle("*.o *.old *.tex *.tmp !k.o !m.o") == []


def test_a_filers_snapshot_folder_is_named_until_a_pattern_decides(repo, tree):
    (tree / "fileset/.snapshots/monday").mkdir(parents=True)
    (tree / ".zfs").write_text("only a file")
    for _ in range(2):
        said = repo("backup", tree, "--quiet", *SMALL).stderr
        assert "--exclude .snapshots" in said and ".zfs" not in said
    for pattern in ("!.snapshots", ".snapshots"):
        assert repo("backup", tree, "--quiet", "--exclude", pattern, *SMALL).stderr == ""
        assert (b"fileset/.snapshots/monday" in repo.paths()) == pattern.startswith("!")


@needs_root
def test_a_pattern_that_acts_only_on_kept_files_is_not_idle(repo, owned, tree):
    repo.backup(tree, *SMALL)
    owned(Local, "tmpfs", tree / "scratch")
    assert "pattern" not in repo("backup", tree, "--exclude", "junk", *SMALL, code=3).stderr
    assert b"scratch/junk" not in repo.paths()


def test_lists_and_borgs_prefixes_are_named(repo, tree):
    for pattern, word in (("re:^tmp", "Borg"), ("pp:scratch", "Borg"), ("fm:*.o", "Borg"), ("sh:*/tmp", "Borg"),
                          ("*.tmp, *.log", "list"), ("*.tmp,*.log", "list"), ("*.tmp *.log", "list")):
        assert word in repo("backup", tree, "--dry-run", "--exclude", pattern).stderr
    assert repo("backup", tree, "--dry-run", "--exclude", "*,v", "--exclude", "12:00*").stderr == ""


def test_no_path_takes_a_tilde_for_a_name(repo, tree, tmp_path):
    write(tree / "~lock", b"x")
    repo.backup(tree, "--exclude", "~$*", *SMALL)
    work = tmp_path / "work"
    work.mkdir()
    for command in ("--repo=~/x init", "-r new init --ledger=~ann/x", "restore latest ~/x", "check --scratch=~",
                    "dump latest --target=$HOME/x", "report latest --output=${HOME}/x", "backup ~/x", "copy --to=~/x"):
        assert "no shell expands" in repo(*command.split(), cwd=work, code=2).stderr
    for variable in ("SHEAF_REPOSITORY", "SHEAF_LEDGER", "SHEAF_CONFIG", "SHEAF_PASSWORD_FILE"):
        assert f"{variable}: no shell expands" in repo("init", env={variable: "~/x"}, cwd=work, code=2).stderr
    assert list(work.iterdir()) == []
    assert repo("dump", "latest", "~lock").out == b"x"
    repo("restore", "latest", "./~", "--path", "~lock", *SMALL, cwd=work)
    assert (work / "~/~lock").exists()
