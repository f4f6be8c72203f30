"""Nights from a list of changes, and the rolling rescan that finds what a list or a log leaves out."""

import os
import random
import shutil
import time
from pathlib import Path

from mounts import Local, needs_root
from programs import run, simfs
from sample_tree import assert_same, make_many
from trees import settle

BTRFS_CHANGES = Path(__file__).parents[3] / "packaging" / "examples" / "btrfs_changes.py"


def assert_restores(repo, source, target):
    repo("restore", "latest", target)
    assert_same(source, target)


def test_a_list_is_followed_and_the_rolling_rescan_finds_what_it_left_out(repo, tmp_path, clock):
    source, changes = tmp_path / "source", tmp_path / "changes"
    make_many(source, 4, 50)
    for name in ("named", "left out"):
        (source / "d1" / name).write_text("old")
    changes.write_text("from\nend first\n")
    settle(source)
    assert repo.backup(source, "--changes", changes)["mode"] == "full"

    for name in ("named", "left out"):
        (source / "d1" / name).write_text("new")
    (source / "d2").rename(source / "d0" / "moved")
    changes.write_text("from first\nlook d1/named\nlook d2\nbelow d0/moved\nend second\n")
    night = repo.backup(source, "--changes", changes)
    assert (night["mode"], night["files_read"]) == ("list", 1) and night["source_operations"] < 100
    assert repo("dump", "latest", "d1/left out").out == b"old"

    command = 'echo "from $SHEAF_CHANGES_FROM"; echo end third'
    clock.skip(1)
    rolled = repo.backup(source, "--changes-command", command, "--rescan-every", "1s")
    assert rolled["mode"] == "list" and rolled["oldest_look"] > night["oldest_look"]
    assert_restores(repo, source, tmp_path / "copy")
    assert "sheaf_oldest_look_age_seconds{" in repo("metrics").stdout

    for untrusted, reason in ((["--changes-command", command + "; false"], "failed"), (["--changes", changes], "token"),
                              (["--changes", changes], "starts from"), (["--changes", "/absent"], "cannot be opened")):
        summary = repo.backup(source, *untrusted)
        assert summary["mode"] == "rescan" and reason in summary["rescan_reason"]
    assert "--rescan-every" in repo("backup", source, "--rescan-every", "7", code=None).stderr


def test_a_name_that_no_file_can_have_is_absent(repo, tmp_path):
    source, changes = tmp_path / "source", tmp_path / "changes"
    make_many(source, 1, 1)
    changes.write_text(f"from 1\nlook {'x' * 300}\nlook {'y' * 300}/below\nend 1\n")
    assert [repo.backup(source, "--changes", changes)["mode"] for _ in range(2)] == ["full", "list"]


def change_at_random(root, draw):
    paths = sorted(root.rglob("*"))
    directories = [root, *(path for path in paths if path.is_dir())]
    path = draw.choice(paths)
    target = draw.choice(directories) / draw.choice(["a", "b", "c d", "100%", "line\nbreak", os.fsdecode(b"\xff")])
    try:
        draw.choice([target.mkdir, target.mkdir, lambda: target.write_bytes(draw.randbytes(9)),
                     lambda: path.write_bytes(draw.randbytes(9)), lambda: path.rename(target),
                     lambda: draw.choice(directories[1:]).rename(target), lambda: os.link(path, target), path.unlink,
                     lambda: path.chmod(0o750), lambda: os.setxattr(path, "user.a", draw.randbytes(3))])()
    except OSError:
        pass  # the draw made no sense


@needs_root
def test_nights_from_the_differences_of_btrfs_snapshots(repo, owned, tmp_path):
    mount = owned(Local, "btrfs").path
    home = mount / "home"
    run("btrfs", "subvolume", "create", home)
    make_many(home, 6, 5)
    draw = random.Random(1)
    for night in range(int(os.environ.get("SHEAF_SEEDS", 6))):
        for _ in range(40):
            change_at_random(home, draw)
        if night == 2:
            shutil.rmtree(next(path for path in sorted(home.iterdir()) if path.is_dir()))
        if night == 4:
            run("btrfs", "subvolume", "delete", mount / "night 3")
        view = mount / f"night {night}"
        run("btrfs", "subvolume", "snapshot", "-r", home, view)
        summary = repo.backup(view, "--name", "home", "--changes-command", BTRFS_CHANGES, "--rescan-every", "0")
        assert (summary["mode"], summary["proof"]) == ({0: "full", 4: "rescan"}.get(night, "list"), "frozen")
        assert_restores(repo, view, tmp_path / f"copy{night}")


@needs_root
def test_the_btrfs_example_lists_a_view_and_refuses_a_live_subvolume(repo, owned, tmp_path):
    mount = owned(Local, "btrfs").path
    home = mount / "home"
    run("btrfs", "subvolume", "create", home)
    view = f'v={mount}/view-$(date +%s%N); btrfs -q subvolume snapshot -r "$SHEAF_SOURCE_PATH" $v && echo $v'
    for name, options, last_mode in (("views", ["--make-view", view], "list"), ("live", [], "rescan")):
        for night in range(3):
            (home / "file").write_text(f"{name} {night}")
            summary = repo.backup(home, "--name", name, "--changes-command", BTRFS_CHANGES, *options)
            assert repo("dump", summary["snapshot"], "file").stdout == f"{name} {night}"
        assert summary["mode"] == last_mode


def test_the_rolling_rescan_takes_no_churn_for_a_gap(repo, simfs_up):
    fs = simfs_up("--files", 10000, "--sizes", "tiny")
    full = repo.backup(fs)
    fs.start_churn("--seconds", 600, "--rate", 500)
    time.sleep(1)
    night = repo.backup(fs, "--rescan-every", "1s")
    assert (night["mode"], night["verdict"]) == ("log", "complete")
    assert night["source_operations"] > 10000 and night["oldest_look"] > full["oldest_look"]
    simfs("judge", fs, env=repo.env)
