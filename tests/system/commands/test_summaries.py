"""What the commands say to people."""

from trees import write

ONE = ("--jobs", 1, "--walkers", 1)


def test_a_night_without_trouble_ends_with_its_projects(repo, tmp_path):
    write(tmp_path / "tree/ann/file")
    for _ in range(2):
        lines = repo("backup", tmp_path / "tree", *ONE).stdout.splitlines()
        assert lines[-1] == "1 project is saved, 1 with proof" and len(lines) <= 4
    assert "(ids: " in repo("backup", tmp_path / "tree", "--dry-run").stdout


def test_a_source_that_is_long_overdue_is_told_in_days(repo, tmp_path):
    for project in "abc":
        write(tmp_path / "tree" / project / "file")
    repo.backup(tmp_path / "tree", *ONE, "--time", "346h")
    said = repo("status").stdout
    assert "(14 days ago). 4 projects are late: see" in said


def test_a_list_of_open_files_is_not_ignored_silently(repo, tmp_path):
    tree = write(tmp_path / "tree/file").parent
    said = repo("backup", tree, *ONE, "--open-files-command", f"touch {tmp_path}/asked").stderr
    assert "--open-files-command is not run" in said and not (tmp_path / "asked").exists()
