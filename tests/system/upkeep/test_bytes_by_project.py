"""`stats` against the store's size, and against a model of what each project has had, through drawn nights."""

import os
import random
import shutil
from collections import Counter

import pytest

from commands.test_stats import SMALL, size_of, stats
from nights.test_projects import AS_ANY_USER, back_up_while_busy, site  # noqa: F401
from trees import MIB, write


def counted(repo, *options):
    result = repo("stats", "--by", "project", "--json", *options)
    found = {line["path"]: (line["kept_bytes"], line["newest_bytes"]) for line in result.lines("project")}
    assert result.summary["kept_bytes"] == sum(kept for kept, _ in found.values())
    return found


class Users:
    """No two versions have equal bytes. A project is known by a number, which its name begins with."""

    def __init__(self, root, seed):
        self.root, self.random, self.count = root, random.Random(seed), 0
        for _ in range(4):
            self.start_project()

    def name(self):
        self.count += 1
        return str(self.count)

    def contents(self):
        return self.random.randbytes(5 * MIB if self.random.random() < 0.03 else self.random.randrange(20, 100_000))

    def start_project(self):
        top = self.root / f"{self.name()}-first"
        for _ in range(6):
            write(top / f"d{self.random.randrange(3)}" / f"f{self.name()}", self.contents())

    def files(self):
        return sorted(path for path in self.root.rglob("*") if path.is_file())

    def act(self):
        file = self.random.choice(self.files())
        projects = sorted(path for path in self.root.iterdir() if path.is_dir())
        top = self.random.choice(projects)
        action = self.random.randrange(10)
        if action < 2:
            file.write_bytes(self.contents())
        elif action == 2:
            file.unlink()
        elif action == 3:
            file.rename(top / f"f{self.name()}")
        elif action == 4:
            top.rename(self.root / f"{top.name.split('-')[0]}-{self.name()}")
        elif action == 5 and file.parent.parent not in (self.root, self.root.parent) and top.parent != file.parent:
            file.parent.rename(top / f"d{self.name()}-moved")
        elif action == 6:
            file.chmod(self.random.choice([0o600, 0o644]))
        elif action == 7:
            write(self.random.choice([self.root, top]) / f"f{self.name()}", self.contents())
        elif action == 8:
            self.start_project()
        elif action == 9 and len(projects) > 3:
            shutil.rmtree(top)

    def replace_with_equal_copies(self):
        """Those have other ids, and share the stored bytes unless they move on the same day."""
        for file in self.random.sample(self.files(), 5):
            write(file.with_name("draft"), file.read_bytes()).rename(file)

    def versions(self):
        """Each one's bytes, with the name of its project."""
        return {path.read_bytes(): path.relative_to(self.root).parts[0] if path.parent != self.root else ""
                for path in self.files()}


def expected(snapshots, root):
    names_now = {path.name.split("-")[0]: path.name for path in root.iterdir() if path.is_dir()}
    owners = {}
    for versions in snapshots:
        owners.update(versions)
    kept, newest = Counter(), Counter()
    for contents, name in owners.items():
        name = names_now.get(name.split("-")[0], name)
        kept[name] += len(contents)
        newest[name] += len(contents) * (contents in snapshots[-1])
    return {name: (kept[name], newest[name]) for name in kept}


@pytest.mark.parametrize("seed", range(int(os.environ.get("SHEAF_SEEDS", 2))))
def test_the_totals_agree_with_a_recount(repo, tmp_path, seed):
    users = Users(tmp_path / "home", seed)
    # Jobs and small segments, or one process.
    options = SMALL if seed % 2 else ()
    repo.env.update({"SHEAF_TEST_SEGMENT_BYTES": "512", "SHEAF_TEST_LIST_LENGTH": "3"} if seed % 2 else {})
    kept = {}
    for night in range(8):
        kept[repo.backup(users.root, *SMALL)["snapshot"]] = users.versions()
        if night % 2:
            repo("forget", forgotten := users.random.choice(list(kept)[:-1]))
            del kept[forgotten]
            assert counted(repo, *options) == expected(list(kept.values()), users.root)
        if night % 3 == 2:
            repo("prune")
        assert stats(repo)["stored_bytes"] == size_of(repo)
        if night == 3:
            users.replace_with_equal_copies()
        for _ in range(0 if night in (3, 7) else 10):
            users.act()
    repo("prune", "--max-unused", 0)
    contents = sum(file.stat().st_size for file in (repo.path / "packs").rglob("*.bundle"))
    assert sum(kept for kept, _ in counted(repo).values()) == pytest.approx(contents, rel=0.03)


def test_lost_files_count_for_their_renamed_project(repo, site):  # noqa: F811
    repo.backup(site, *SMALL, AS_ANY_USER, "--projects", "/p/*")
    os.link(site / "p/quiet/d1/file", site / "p/quiet/d2/link")
    shutil.rmtree(site / "p/quiet/d0")
    (site / "p/quiet").rename(site / "p/renamed")
    assert back_up_while_busy(repo, site)["lost"] == 1
    wanted = {"p/renamed": (600, 500), "p/busy": (600, 600), 'p/odd "<b>': (600, 600), "": (4, 4)}
    assert counted(repo) == wanted
    # It is the newest complete one.
    repo("forget", "--keep-last", 1, "--force")
    assert counted(repo) == wanted and "600 B       500 B" in repo("stats", "--by", "project").stdout


def test_extracts_count_for_their_source(repo, tmp_path):
    config = write(tmp_path / "site.toml", f"""[[source]]
name = "home"
path = "{tmp_path / 'home'}"
keep-last = 1
[[source.class]]
name = "long"
projects = ["/ann"]
keep-daily = 9
""".encode())
    write(tmp_path / "home/ann/stays", b"s" * 1000)
    for days_ago in (3, 2, 1):
        for name in ("ann", "bob"):
            write(tmp_path / "home" / name / "changes", os.urandom(100))
        repo("backup", "-c", config, *SMALL, "--time", f"{days_ago}d")
    repo("forget", "-c", config)
    assert counted(repo) == {"ann": (1300, 1100), "bob": (100, 100)}
