"""The main job on real input: installed software, before and after an upgrade. SHEAF_LONG=1 takes all of /usr."""

import os
import random
import shutil
import sys

from event_clock import on_clock
from mounts import Local, needs_root
from programs import run
from trees import assert_identical, settle

LONG = bool(os.environ.get("SHEAF_LONG"))
CHANGES = 2000 if LONG else 150


def upgrade(tree):
    """What package managers, compilers and administrators do."""
    chance = random.Random(1)
    files = sorted(path for path in tree.rglob("*") if path.is_file() and not path.is_symlink())
    for number, path in enumerate(chance.sample(files, CHANGES)):
        new = path.with_name(path.name + ".new")
        if number % 5 == 0:
            shutil.copy2(chance.choice([each for each in files[:50] if each.exists()]), new)
            new.rename(path)
        elif number % 5 == 1:  # with the same size and mtime
            before = path.stat()
            path.write_bytes(path.read_bytes()[::-1])
            os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
        elif number % 5 == 2:
            os.link(path, new)
        elif number % 5 == 3:
            path.chmod(0o600)
        else:
            path.unlink()
    doomed, moved = chance.sample(sorted({path.parent for path in files if path.parent.parent != tree} - {tree}), 2)
    moved.rename(tree / "moved")
    shutil.rmtree(doomed, ignore_errors=True)
    run(sys.executable, "-m", "compileall", "-q", "-o", 2, next(tree.rglob("email/mime")).parent, code=None)
    return len(files)


@on_clock
@needs_root
def test_installed_software_through_an_upgrade(repo, owned, tmp_path):
    mount = tmp_path if LONG else owned(Local, "ext4").path
    tree, original = mount / "tree", "/usr" if LONG else os.path.dirname(os.__file__)
    run("cp", "-a", original, tree, timeout=3000)

    def back_up_and_compare():
        print(summary := repo.backup(tree))
        assert summary["verdict"] == "complete"
        repo("restore", "latest", mount / "copy")
        assert_identical(tree, mount / "copy")
        shutil.rmtree(mount / "copy")
        return summary

    settle(tree)
    back_up_and_compare()
    files = upgrade(tree)
    assert CHANGES // 3 < back_up_and_compare()["files_read"] < files // 2
    repo("check", "--read-data")
