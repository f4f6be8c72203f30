"""check, forget and prune, on real directories."""

import os
import random
import shutil

import pytest

from checkpoint_gate import HeldRun
from programs import run
from trees import flip

JOBS = ("--jobs", 2, "--walkers", 2)


class Tree:
    """Files of random bytes, and what each snapshot of them must hold."""

    def __init__(self, repo, path):
        self.repo, self.path = repo, path
        self.random = random.Random(1)
        self.files, self.saved = {}, {}
        path.mkdir()

    def write(self, names, size=20000):
        for name in names:
            self.files[name] = self.random.randbytes(size)
            (self.path / name).write_bytes(self.files[name])

    def remove(self, names):
        for name in names:
            del self.files[name]
            (self.path / name).unlink()

    def backup(self, *options):
        summary = self.repo.backup(self.path, *options)
        self.saved[summary["snapshot"]] = dict(self.files)
        return summary["snapshot"]

    def listed(self):
        return [line["id"] for line in self.repo.json("snapshots")]

    def verify(self, snapshots=None):
        for snapshot in snapshots or self.listed():
            out = self.path.parent / "out"
            self.repo("restore", snapshot, out)
            assert {path.name: path.read_bytes() for path in out.iterdir()} == self.saved[snapshot]
            shutil.rmtree(out)

    def live_bytes(self):
        return sum(map(len, {data for snapshot in self.listed() for data in self.saved[snapshot].values()}))


@pytest.fixture
def tree(repo, tmp_path):
    return Tree(repo, tmp_path / "tree")


def names(start, stop, step=1):
    return [f"file-{number}" for number in range(start, stop, step)]


def objects(repo, folder=""):
    return sorted(path for path in (repo.path / folder).rglob("*") if path.is_file())


def size_of(repo):
    return sum(path.stat().st_size for path in objects(repo))


def size_without_pack_tables(repo):
    paths = (path for path in objects(repo) if "pack-" not in str(path.relative_to(repo.path)))
    return sum(path.stat().st_size for path in paths)


def cut(path):
    path.chmod(0o600)
    os.truncate(path, path.stat().st_size - 1)


@pytest.mark.parametrize("damage, options", [
    (flip, ["--read-data"]), (flip, ["--read-data", *JOBS]),
    (cut, []), (os.unlink, []),
])
def test_check_names_damaged_files_and_the_next_backup_stores_them_again(repo, tree, damage, options):
    tree.write(names(0, 300))
    tree.write(["large"], 9 << 20)
    first = tree.backup()
    packs = objects(repo, "packs")
    tree.write(names(300, 310))
    second = tree.backup()
    assert repo("check", "--json", *options).summary["verdict"] == "sound"

    pack = max(packs, key=lambda path: path.stat().st_size)
    damage(pack)
    found = repo("check", "--json", *options, code=1)
    [problem] = found.lines("problem")
    assert pack.name in problem["message"] and problem["snapshots"] == [first, second]
    damaged = {line["path"] for line in found.lines("damaged_file")}
    repo("restore", second, tree.path.parent / "part", code=3)
    assert damaged and damaged == set(tree.files) - set(os.listdir(tree.path.parent / "part"))

    tree.verify([tree.backup()])
    repo("forget", first, second, "--prune", code=None)
    repo("check", "--read-data")


@pytest.mark.parametrize("folder, damage", [
    ("segments", flip), ("segments", os.unlink), ("manifests", flip), ("manifests", os.unlink), ("snapshots", flip),
])
def test_a_damaged_catalog_stops_prune_and_is_replaced_by_a_full_backup(repo, tree, folder, damage):
    tree.write(names(0, 300), 100)
    first = tree.backup()
    for path in objects(repo, folder) + objects(repo, "twin/" + folder):
        damage(path)
    assert all(first in str(line) for line in repo("check", "--json", code=1).lines("problem"))
    before = objects(repo, "packs")
    if folder == "snapshots":
        assert "its data stays" in repo("prune", code=3).stderr
    else:
        assert "nothing was deleted" in repo("prune", code=1).stderr
    assert objects(repo, "packs") == before

    # Without the manifest a backup cannot tell that the source is still the same filesystem, so it asks.
    tree.verify([tree.backup(*["--full"] * (folder == "manifests"))])
    repo("forget", first, "--prune")
    repo("check", "--read-data")


def test_a_backup_that_drops_a_damaged_base_says_why(repo, tree):
    tree.write(names(0, 300), 100)
    tree.backup()
    for path in objects(repo, "segments") + objects(repo, "twin/segments"):
        os.unlink(path)
    repo("check", code=1)
    summary = repo.backup(tree.path)
    assert summary["mode"] == "full"
    assert "damage" in summary["rescan_reason"]


def test_a_snapshot_that_has_dropped_off_the_list_is_missed(repo, tree):
    tree.write(names(0, 3))
    tree.backup()
    entries = objects(repo, "snapshots") + objects(repo, "twin/snapshots")
    tree.backup()
    for entry in entries:
        entry.unlink()
    advice = repo("check", code=1).stdout.split("`")[1].split()
    repo("prune", code=1)
    repo(*advice[1:])
    repo("check")


def test_instalments_read_every_pack_once(repo, tree):
    for night in range(8):
        tree.write(names(night, night + 1))
        tree.backup()
    summaries = [repo("check", "--instalments", 4, "--json").summary for _ in range(4)]
    assert sum(summary["packs_read"] for summary in summaries) == summaries[0]["packs"]

    # Once damage is found, every check finds it, until it is mended.
    pack = objects(repo, "packs")[0]
    flip(pack, -1)
    repo("check")
    found = [repo("check", "--instalments", 4, "--json", code=None).summary["damaged_files"] for _ in range(4)]
    assert found == sorted(found) and found[-1] == 1
    repo("check", code=1)
    flip(pack, -1)
    repo("check")
    assert repo("check", "--json").summary["packs_read"] == 0


def test_forget_follows_the_calendar(repo, tree):
    tree.write(names(0, 1))
    days = ["2024-01-10", "2024-01-31", "2024-02-15", "2024-03-01 01:00:00", "2024-03-01 02:00:00", "2024-03-02"]
    ids = [tree.backup("--time", day) for day in days]
    policy = ["--keep-daily", 2, "--keep-monthly", 3]
    planned = repo("forget", *policy, "--dry-run", "--json").lines("snapshot")
    assert [line["action"] for line in planned] == ["forget", "keep", "keep", "forget", "keep", "keep"]
    assert tree.listed() == ids
    repo("forget", *policy)
    assert tree.listed() == [ids[1], ids[2], ids[4], ids[5]]
    assert "has been forgotten" in repo("ls", ids[0], code=1).stderr


@pytest.mark.parametrize("arguments", [
    [], ["--keep-last", 0], ["--keep-last", "-1"], ["--keep-daily", "1x"], ["--keep-within", "2w"],
    ["--keep-within", ""], ["latest", "--keep-last", 1], [""],
])
def test_forget_refuses_what_makes_no_sense(repo, arguments):
    repo("forget", *arguments, code=2)


def test_forget_refuses_after_a_sharp_fall_until_it_is_accepted(repo, tree):
    tree.write(names(0, 20), 10)
    ids = [tree.backup(), tree.backup()]
    tree.remove(names(0, 15))
    ids.append(tree.backup())
    assert "sharp fall" in repo("forget", "--keep-last", 2, code=1).stderr
    assert "stays" in repo("forget", ids[0], "latest", code=1).stderr
    assert tree.listed() == ids
    repo("forget", "--keep-last", 2, "--force")
    repo("forget", "--keep-last", 1)
    assert tree.listed() == ids[2:]


@pytest.mark.parametrize("options", [(), JOBS])
def test_prune_keeps_the_repository_near_its_live_data(repo, tree, options):
    tree.write(names(0, 600))
    tree.write(["large"], 9 << 20)
    tree.backup()
    for night in range(3):
        tree.write(names(night, 600, 3) + ["large"])
        tree.backup()
        repo("forget", "--keep-last", 2)
        before = objects(repo), size_of(repo)
        planned = repo("prune", "--dry-run", "--json", *options).summary
        assert (objects(repo), size_of(repo)) == before
        size = size_without_pack_tables(repo)
        done = repo("prune", "--json", *options).summary
        assert done["bytes_freed"] == size - size_without_pack_tables(repo)
        assert done["bytes_freed"] == pytest.approx(planned["bytes_freed"], rel=0.02)
        assert size_of(repo) <= 1.3 * tree.live_bytes()
    assert list(repo.path.glob("packs/ffffffff*/*")) and not objects(repo, "moved")
    assert repo("prune", "--json").summary["bytes_freed"] == 0
    repo("check", "--read-data")
    tree.verify()


def test_a_night_after_a_prune_follows_the_bundles_in_few_requests(repo, tree):
    tree.write(names(0, 60))
    tree.backup()
    asked, rewritten = [], 0
    for night in range(12):
        tree.write(names(night % 5, 60, 7 + night))
        stages = {stage["name"]: stage for stage in repo.backup(tree.path, "--jobs", 1, "--walkers", 1)["stages"]}
        assert "seal/older uses" not in stages
        asked.append(stages["seal/packs"]["reads"] + stages["seal/packs"]["listings"])
        repo("forget", "--keep-last", 3)
        rewritten += repo("prune", "--max-unused", 10, "--json").summary["packs_rewritten"]
    # By the fifth night prune removes something each time.
    assert rewritten > 2 and max(asked) <= 1.5 * asked[4] <= 45, asked
    for folder in ("pack-layers", "twin/pack-layers"):
        shutil.rmtree(repo.path / folder)
    assert "lost" in repo.backup(tree.path)["rescan_reason"]


def half_dead(tree):
    tree.write(names(0, 1000), 100000)
    tree.backup()
    tree.remove(names(0, 1000, 2))
    tree.backup()
    tree.repo("forget", "--keep-last", 1)


def kill_prune_midway(repo):
    """It has written a joined bundle, which no checkpoint names yet."""
    prune = HeldRun(repo, "prune", "--jobs", 1, "--walkers", 1, phase="compact", committed=False)
    while not list(repo.path.glob("packs/ffffffff*/*")):
        assert prune.go_on_until()
    prune.kill()


def test_a_killed_prune_loses_nothing_and_resumes(repo, tree):
    half_dead(tree)
    kill_prune_midway(repo)
    # What it was just writing is a draft, and those stay for ten minutes.
    for folder in (repo.path / "~drafts").iterdir():
        os.utime(folder, (0, 0))
    repo("check", "--read-data")
    tree.remove(names(1, 800, 2))
    tree.backup()
    repo("forget", "--keep-last", 1, "--force", "--prune", *JOBS)
    assert size_of(repo) <= 1.3 * tree.live_bytes()
    tree.verify()


def test_a_killed_prune_is_not_resumed_on_a_repository_that_was_put_back(repo, tree, tmp_path):
    tree.write(names(0, 1000), 100000)
    tree.backup()
    shutil.copytree(repo.path, tmp_path / "copy")
    tree.remove(names(0, 1000, 2))
    tree.backup()
    repo("forget", "--keep-last", 1)
    kill_prune_midway(repo)
    shutil.rmtree(repo.path)
    (tmp_path / "copy").rename(repo.path)
    repo("prune", *JOBS)
    tree.verify()


def test_prune_leaves_a_paused_backup_alone_and_sweeps_an_aborted_one(repo, tree):
    half_dead(tree)

    def pause_a_backup():
        tree.write(names(1000, 1400), 100000)
        before = set(objects(repo, "packs"))
        backup = HeldRun(repo, "backup", tree.path, "--max-rate", "10M", saved=1, committed=False)
        while not (packs := set(objects(repo, "packs")) - before):
            assert backup.go_on_until()
        return backup, packs

    backup, packs = pause_a_backup()
    assert repo("prune", "--json").summary["packs_rewritten"] > 0
    assert packs <= set(objects(repo, "packs"))
    tree.saved[backup.finish().summary["snapshot"]] = dict(tree.files)

    backup, packs = pause_a_backup()
    repo("abort")
    repo("prune")
    assert not packs & set(objects(repo, "packs"))
    backup.finish(code=1)
    assert len(tree.listed()) == 2
    tree.verify()


@pytest.fixture
def small_disk(sheaf):
    sheaf.path.mkdir(exist_ok=True)
    if run("mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", sheaf.path, code=None).code != 0:
        pytest.skip("mounting a tmpfs takes root")
    yield
    run("umount", "--lazy", sheaf.path)


def test_forget_and_prune_work_on_a_full_disk(small_disk, repo, tree):
    tree.write(names(0, 400), 100000)
    tree.backup()
    tree.write(names(400, 800), 100000)
    tree.backup()
    tree.remove(names(0, 800, 2))
    tree.write(names(401, 800, 2), 100000)
    tree.backup()
    run("dd", "if=/dev/zero", f"of={repo.path}/filler", "bs=1M", code=1)
    assert shutil.disk_usage(repo.path).free == 0
    repo("forget", "--keep-last", 1, "--prune")
    (repo.path / "filler").unlink()
    assert size_of(repo) <= 1.3 * tree.live_bytes()
    tree.verify()


def test_upkeep_on_s3(s3_repo, tmp_path):
    tree = Tree(s3_repo, tmp_path / "tree")
    tree.write(names(0, 300))
    tree.backup()
    tree.write(names(0, 300, 2))
    tree.backup()
    assert s3_repo("forget", "--keep-last", 1, "--prune", "--json", *JOBS).summary["packs_rewritten"] > 0
    s3_repo("check", "--read-data")
    tree.verify()


def test_repair_mends_an_object_from_its_twin(repo, tree):
    tree.write(names(0, 300), 100)
    tree.backup()
    kinds = ("keys", "ledgers", "snapshots", "manifests", "segments")
    victims = [repo.path / "config", *(objects(repo, kind)[0] for kind in kinds)]
    for damage in (flip, os.unlink):
        for victim in victims:
            damage(victim)
        tree.verify()
        assert len(repo("check", "--json", code=1).lines("problem")) == len(victims)
        assert repo("check", "--repair", "--json").summary["repaired"] == len(victims)
        assert repo("check").stderr == ""


def test_a_damaged_header_in_a_bundle_costs_nothing(repo, tree):
    tree.write(names(0, 30))
    tree.backup()
    tree.write(names(0, 30, 2))
    for bundle in objects(repo, "packs"):
        flip(bundle, 5)
    tree.backup()
    tree.verify()
    assert repo("forget", "--keep-last", 1, "--prune", "--json").summary["packs_rewritten"] > 0
    repo("check", "--read-data")
    tree.verify()
