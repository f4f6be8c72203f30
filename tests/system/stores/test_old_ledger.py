"""Any command may be the first to meet a ledger that was put back from a copy, or replaced."""

import shutil
import signal

import pytest

from programs import wait_until
from runs.test_joiners import ONE, fill
from sources.test_site_commands import View


class Scene:
    def __init__(self, sheaf, folder):
        self.sheaf, self.ledger, self.copy, self.tree = sheaf, folder / "ledger", folder / "copy", folder / "tree"
        fill(self.tree, 100)
        sheaf.init(self.ledger)

    def leave_open(self, *options):
        """Copies the ledger, and then stops a backup. Returns its id."""
        shutil.copytree(self.ledger, self.copy)
        backup = self.sheaf.start("backup", self.tree, *ONE, "--max-ops", 1, "--checkpoint-interval", 0.02, *options)
        wait_until(lambda: list(self.sheaf.path.glob("resume/*/[0-9]*")), "a resume point")
        backup.wait_for("progress", lambda line: line["phase"] not in ("", "open"))
        backup.process.send_signal(signal.SIGINT)
        backup.wait(code=4)
        return self.sheaf("status", "--json", code=None).lines("status")[0]["run"]

    def put_back(self):
        shutil.rmtree(self.ledger)
        self.copy.rename(self.ledger)

    def finish(self, *options):
        """Returns the ids of all snapshots."""
        self.sheaf.backup(self.tree, *ONE, "--max-ops", 0, *options)
        return [line["id"] for line in self.sheaf.json("snapshots")]


@pytest.fixture
def scene(sheaf, tmp_path):
    return Scene(sheaf, tmp_path)


@pytest.mark.parametrize("code, command", [(0, ["prune"]), (1, ["set", "vault", "on"]), (1, ["release", "TREE"])])
def test_no_command_overlooks_the_backup_that_the_ledger_has_forgotten(sheaf, scene, code, command):
    scene.finish()
    run = scene.leave_open("--full")
    scene.put_back()
    sheaf(*(scene.tree if word == "TREE" else word for word in command), code=code)
    assert run in scene.finish()


def test_abort_gives_up_the_backup_that_the_ledger_has_forgotten(sheaf, scene):
    run = scene.leave_open()
    scene.put_back()
    assert run in sheaf("status").stderr
    assert run in sheaf("abort").stdout
    assert run not in scene.finish()


def test_a_run_that_was_given_up_does_not_displace_the_next(sheaf, scene, tmp_path):
    scene.leave_open()
    shutil.rmtree(scene.copy)
    shutil.copytree(scene.ledger, tmp_path / "with-the-first")
    sheaf("abort")
    second = scene.leave_open()
    scene.copy = tmp_path / "with-the-first"
    scene.put_back()
    assert second in scene.finish()


def test_the_forgotten_backup_keeps_its_view_and_then_releases_it(scene, tmp_path):
    view = View(tmp_path)
    scene.finish(*view.options)
    run = scene.leave_open(*view.options, "--full")
    scene.put_back()
    assert run in scene.finish(*view.options)
    assert not view.path.exists()


def test_a_ledger_that_was_replaced_serves_no_command(sheaf, scene, tmp_path):
    run = scene.leave_open()
    sheaf("limit", "--max-ops", 0)
    sheaf("rebuild-ledger", "--ledger", tmp_path / "new")
    for command in (("abort",), ("join", *ONE), ("abort", "--keep"), ("limit", "--max-ops", 5)):
        assert "has replaced the ledger" in sheaf(*command, "--ledger", scene.ledger, code=1).stderr
    assert run in scene.finish()


def test_a_rebuilt_ledger_has_the_caps_that_were_set_last(sheaf, scene):
    scene.leave_open()
    sheaf("limit", "--max-ops", 2)
    shutil.rmtree(scene.ledger)
    sheaf("rebuild-ledger")
    assert sheaf.json("limit")[0]["max_ops"] == 2
    again = sheaf.start("backup", scene.tree, *ONE, "--max-ops", 1)
    again.wait_for("progress")
    assert sheaf.json("limit")[0]["max_ops"] == 2


def test_a_rebuild_leaves_an_open_backup_alone_that_the_stale_ledger_has(sheaf, scene):
    run = scene.leave_open()
    shutil.rmtree(scene.copy)
    shutil.copytree(scene.ledger, scene.copy)
    sheaf.backup(scene.tree, *ONE, "--name", "other")
    scene.put_back()
    assert sheaf("rebuild-ledger", "--json").summary["runs_resumed"] == 0
    assert sheaf("status", "--json", code=None).lines("status")[0]["run"] == run


def test_a_joiner_ends_a_published_run_that_an_old_ledger_shows_as_open(sheaf, scene, tmp_path):
    run = scene.leave_open()
    scene.copy = shutil.copytree(scene.ledger, tmp_path / "with-the-run")
    scene.finish()
    heads = next(scene.ledger.rglob("heads"))
    shutil.copytree(heads, scene.copy / heads.relative_to(scene.ledger), dirs_exist_ok=True)
    scene.put_back()
    sheaf("join", *ONE)
    assert scene.finish()[:-1] == [run]
