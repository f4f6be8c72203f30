"""The configuration file, the manual page, completion and the shipped examples."""

import tomllib
from pathlib import Path

import pytest

from programs import PASSWORD, run

EXAMPLES = Path(__file__).resolve().parents[3] / "packaging" / "examples"
UNSET = {"SHEAF_REPOSITORY": None, "SHEAF_PASSWORD": None}


@pytest.mark.parametrize("saved", [str, lambda text: "\ufeff\n\n" + text.replace("\n", "\r\n")])
def test_file_supplies_options_and_the_command_line_overrules_it(repo, tmp_path, saved):
    tree = tmp_path / "tree"
    tree.mkdir()
    for name in ("a.tmp", "b.log", "c"):
        (tree / name).write_text(name)
    (tmp_path / "password").write_text(saved(PASSWORD + "\n"))
    config = tmp_path / "sheaf.toml"
    config.write_text(saved(f'repo = "{repo.location}"\npassword-file = "{tmp_path}/password"\n[backup]\n'
                            f'source = "{tree}"\nexclude = ["*.tmp", "*.log"]\njobs = 1\nwalkers = 2\nfull = true\n'))
    repo("backup", "--config", config, env=UNSET)
    assert repo.paths() == [b"c"]
    assert repo("backup", "--exclude", "c", "--rescan", "--json",
                env={**UNSET, "SHEAF_CONFIG": str(config)}).summary["mode"] == "rescan"
    assert repo.paths() == []  # a list adds to the file's


@pytest.mark.parametrize("text, line, cause", [
    ("\n[backup]\njbos = 4\n", 3, "'jbos' is not an option"),
    ("[backup]\n\njobs = 'many'\n", 3, "--jobs"),
    ("[backup]\nmax-ops = -1\n", 2, "whole number"),
    ("[backup]\nmax-rate = '-5M'\n", 2, "-5M"),
    ("[backup]\njobs = 0\n", 2, "--jobs"),
    ("[backup]\nfull = 'perhaps'\n", 2, "true or false"),
    ("[backup]\nstop-at = 'dawn'\n", 2, "--stop-at"),
    ("[backup]\nrescan-every = '7 days'\n", 2, "--rescan-every"),
    ("[backup]\nexclude = ['a', './scratch']\n", 2, "./scratch"),
    ("[backup]\nlisten = 'host:port'\n", 2, "--listen"),
    ("[backup]\ntime = 'yesterday'\n", 2, "yesterday"),
    ("[backup]\nname = 'Home'\n", 2, "--name"),
    ("[backup]\nrelease-view = 'true'\n", 2, "needs 'make-view'"),
    ("[backup]\ngreedy = true\nno-greedy = true\n", 3, "set twice"),
    ("[check]\ninstalments = 13\nread-data = true\n", 3, "cannot stand beside 'instalments'"),
    ("[copy]\nto = '~/second'\n", 2, "no shell"),
    ("[copy]\nto = '$HOME/second'\n", 2, "no shell"),
    ("[backup]\nexclude = '''\n*.tmp\n*.log\n'''\n", 2, "list of patterns"),
    ("[bakcup]\njobs = 1\n", 2, "not a command"),
    ("jobs = 1\n", 1, "[table]"),
    ("quiet = true\nrepo = /no/quotes\n", 2, ""),
])
def test_mistake_is_named_with_its_line(repo, tmp_path, text, line, cause):
    (tmp_path / "sheaf.toml").write_text(text)
    message = repo("status", "--config", tmp_path / "sheaf.toml", code=2).stderr
    assert f"sheaf.toml:{line}: " in message and cause in message


def test_a_tilde_is_text_where_no_path_is_meant(repo, tmp_path):
    (tmp_path / "sheaf.toml").write_text("[restore]\nsuffix = '~'\n[find]\nname = '~*'\n"
                                         "[backup]\nexclude = ['~$*']\nmake-view = '~/view'\n")
    assert repo("status", "--config", tmp_path / "sheaf.toml").stderr == ""


def test_a_flag_that_is_false_excludes_nothing_and_every_long_name_is_a_key(repo, tmp_path):
    (tmp_path / "tree").mkdir()
    (tmp_path / "sheaf.toml").write_text("[backup]\nfull = false\nrescan = true\nno-greedy = true\n")
    repo.backup(tmp_path / "tree", "--config", tmp_path / "sheaf.toml")
    options = repo.json("snapshots", "--long")[0]["options"]
    assert (options["rescan"], options["greedy"]) == (["true"], ["false"])


def test_missing_and_endless_files_are_refused(repo, tmp_path):
    assert "No such file" in repo("status", "--config", tmp_path / "none", code=2).stderr
    assert "over 1 MiB" in repo("status", "--config", "/dev/zero", code=2).stderr


def test_example_configuration_is_accepted(repo):
    assert "forget" in tomllib.loads((EXAMPLES / "sheaf.toml").read_text())
    assert repo("generate", "man", "--config", EXAMPLES / "sheaf.toml").stdout


def test_manual_page_renders_every_command(sheaf):
    page = run("man", "--warnings", "-l", "-", input=sheaf("generate", "man").out, env={"MANWIDTH": "200"})
    assert page.stderr == ""
    for text in ("sheaf backup", "--exclude-file", "sheaf restore", "SHEAF_REPOSITORY", "EXIT STATUS"):
        assert text in page.stdout
    assert "sheaf walker" not in page.stdout


@pytest.mark.parametrize("typed, expected", [
    ("sheaf bac", "backup"), ("sheaf -r x backup --exclude-f", "--exclude-file"),
])
def test_bash_completes(sheaf, typed, expected):
    script = sheaf("generate", "bash").stdout
    script += f'\nCOMP_WORDS=({typed}); COMP_CWORD={typed.count(" ")}; _sheaf; echo "${{COMPREPLY[@]}}"'
    assert run("bash", "-c", script).stdout.strip() == expected
