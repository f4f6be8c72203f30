"""A slip on the command line, in a script or in the machine's set-up does no harm."""

import os
import signal

import pytest

from programs import BIN, PASSWORD, run
from trees import write

SMALL = ["--jobs", 1, "--walkers", 2]
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")


@pytest.fixture
def tree(tmp_path):
    for name in ("a", "secret/key", "-cache/junk"):
        write(tmp_path / "tree" / name, b"x")
    return tmp_path / "tree"


@pytest.fixture
def slow_tree(tmp_path):
    for number in range(1000):
        write(tmp_path / "slow" / str(number), b"x")
    return tmp_path / "slow"


@pytest.mark.parametrize("slip, cause", [
    (["--scratch=", "--dry-run"], "--scratch: its value is empty"),
    (["--scratch", "--dry-run"], "--dry-run is an option"),
    (["--source", "-n"], "-n is an option"),
    (["--source", ""], "--source: its value is empty"),
])
def test_an_empty_variable_is_refused(sheaf, slip, cause):
    assert cause in sheaf("forget", "--keep-last", 1, *slip, code=2).stderr


def test_the_configuration_is_read_where_it_is_named_and_only_there(repo, tree, tmp_path):
    (tmp_path / "site.toml").write_text('[backup]\nexclude = ["secret"]\n')
    repo("-qc", tmp_path / "site.toml", "backup", tree, "--exclude", "-cache", *SMALL)
    assert repo.paths() == [b"a"]


def test_a_key_of_endless_dots_is_refused(sheaf, tmp_path):
    (tmp_path / "deep.toml").write_text('"a".' * 200000 + "a = 1\n")
    assert "dots" in sheaf("-c", tmp_path / "deep.toml", "snapshots", code=2).stderr


def test_the_password_of_the_environment_beats_the_configured_one(repo, tmp_path):
    write(tmp_path / "other", b"another")
    (tmp_path / "site.toml").write_text(f'password-file = "{tmp_path}/other"\n')
    repo("-c", tmp_path / "site.toml", "snapshots")
    assert "wrong password" in repo("-p", tmp_path / "other", "snapshots", code=1).stderr


def test_a_password_file_of_several_lines_makes_no_key_but_still_opens_an_old_one(sheaf, tmp_path):
    file = tmp_path / "password"
    file.write_text(f"{PASSWORD}\nthe real secret\n")
    file.chmod(0o600)
    assert "several lines" in sheaf("-p", file, "init", code=2).stderr
    sheaf("init")
    assert "several lines" in sheaf("key", "add", "--new-password-file", file, code=2).stderr
    assert "only the first line" in sheaf("-p", file, "snapshots").stderr
    file.write_text(f"{PASSWORD}\r\n\r\n")
    assert sheaf("-p", file, "snapshots").stderr == ""
    file.chmod(0o644)
    assert "every user can read" in sheaf("-p", file, "snapshots").stderr


def test_latest_is_the_configured_sources_or_says_whose_it_is(repo, tree, tmp_path):
    (tmp_path / "site.toml").write_text(f'[backup]\nsource = "{tree}"\n')
    repo.backup(tree, *SMALL)
    repo.backup(tree / "secret", "--name", "second", *SMALL)
    configured = repo("-c", tmp_path / "site.toml", "ls", "latest")
    assert "secret" in configured.stdout and configured.stderr == ""
    assert "the latest snapshot is of second" in repo("ls", "latest").stderr


@pytest.mark.parametrize("options", [[], ["--json"]])
def test_a_log_on_a_full_disk_stops_no_backup(repo, tree, options):
    run("sh", "-c", '"$@" >/dev/full 2>&1', "-", BIN / "sheaf", "backup", tree, *SMALL, *options, env=repo.env, code=1)
    assert [line["verdict"] for line in repo.json("snapshots")] == ["complete"]


def stop_a_run(repo, *arguments):
    command = repo.start("backup", *arguments, *SMALL)
    command.wait_for("progress")
    command.process.send_signal(signal.SIGINT)
    command.wait(4)


def test_a_repeated_command_leaves_the_caps_and_a_changed_one_sets_them(repo, slow_tree):
    def cap():
        return repo.json("limit")[0]["max_ops"]

    stop_a_run(repo, slow_tree, "--max-ops", 20)
    stop_a_run(repo, slow_tree)
    assert cap() == 20
    repo("limit", "--max-ops", 10)
    stop_a_run(repo, slow_tree, "--max-ops", 20)
    assert cap() == 10
    assert repo.backup(slow_tree, "--max-ops", 0, *SMALL)["files"] == 1000


def test_a_source_that_goes_away_under_a_run_is_an_outage(repo, slow_tree, tmp_path):
    backup = repo.start("backup", slow_tree, "--max-ops", 20, *SMALL)
    backup.wait_for("progress")
    slow_tree.rename(tmp_path / "away")
    [job] = backup.pids("job")
    os.kill(job, signal.SIGKILL)  # its successor has to open the source
    backup.wait_for("warning", lambda line: "is it mounted here?" in line["message"])
    (tmp_path / "away").rename(slow_tree)
    repo("limit", "--max-ops", 0)
    assert backup.wait().summary["files"] == 1000


def test_a_refused_resume_says_which_options_differ(repo, slow_tree):
    stop_a_run(repo, slow_tree, "--max-ops", 20, "--exclude", "*.old", "--exclude-caches")
    message = repo("backup", slow_tree, "--full", *SMALL, code=2).stderr
    assert "with --exclude '*.old'; with --exclude-caches; without --full" in message


def test_a_changed_exclude_file_applies_from_the_next_run(repo, slow_tree, tmp_path):
    rules = tmp_path / "rules"
    rules.write_text("1\n")
    stop_a_run(repo, slow_tree, "--max-ops", 20, "--exclude-file", rules)
    rules.write_text("1\n2\n")
    command = ["backup", slow_tree, "--max-ops", 0, "--exclude-file", rules, *SMALL]
    assert "apply from the next run" in repo(*command).stderr and len(repo.paths()) == 999
    repo(*command)
    assert len(repo.paths()) == 998


def test_patterns_of_other_tools_and_idle_ones_get_a_warning(repo, tree):
    foreign = ["~/.singularity", "$HOME/raw", "- *.dat", "*.{dat,csv}", "*.dat # big", '"*.dat"', "  *.dat",
               "exclude /.../*.dat"]
    plain = ["secret", "$RECYCLE.BIN/", "~$*", "{a}", "exclude.txt", "#*#"]
    told = repo("backup", tree, "--dry-run", *(f"--exclude={pattern}" for pattern in foreign + plain)).stderr
    assert [pattern for pattern in foreign + plain if f"'{pattern}'" in told] == foreign
    told = repo("backup", tree, "-e", "secret", "-e", ".local/share/Trash", *SMALL).stderr
    assert "'**/.local/share/Trash' matches anywhere" in told and "secret" not in told


@needs_root
def test_a_host_name_that_does_not_resolve_stops_no_backup(repo, tree, private_network):
    run(*private_network, "hostname", "nowhere.invalid")
    run(*private_network, "getent", "hosts", "nowhere.invalid", code=2)
    repo.prefix = private_network
    assert repo.backup(tree, "--listen", "0.0.0.0", *SMALL, timeout=60)["verdict"] == "complete"


@needs_root
def test_the_repository_is_left_out_by_whatever_mount_it_shows(sheaf, tree, tmp_path, private_network):
    for folder in (tree / "other disk", tree / "again [1]", tmp_path / "door"):
        folder.mkdir()
    run(*private_network, "mount", "-t", "tmpfs", "none", tree / "other disk")
    for target in (tree / "again [1]", tmp_path / "door"):
        run(*private_network, "mount", "--bind", tree / "other disk", target)
    sheaf.prefix = private_network
    sheaf.env["SHEAF_REPOSITORY"] = str(tmp_path / "door" / "repo")
    sheaf("init")
    sheaf.backup(tree, "--cross-mounts", "--exclude", "!repo", *SMALL)
    assert [path for path in sheaf.paths() if b"repo" in path] == []
    assert "into itself" in sheaf("backup", tree / "other disk" / "repo" / "keys", code=2).stderr


def test_a_run_resumes_after_its_repository_has_moved(repo, slow_tree, tmp_path):
    inside = slow_tree / "repo"
    repo.path.rename(inside)
    stop_a_run(repo, slow_tree, "--max-ops", 20, "-r", inside)
    run("cp", "-a", inside, repo.path)
    run("rm", "-r", inside)
    result = repo("backup", slow_tree, "--max-ops", 0, *SMALL)
    assert "resuming" in result.stderr and len(repo.paths()) == 1000
