#!/usr/bin/python3
"""Plays a site's season on the real programs, and holds each snapshot against an exact model.

The tree changes only between commands. So a complete snapshot must restore to the tree of its night, and every snapshot
must go on restoring as it first did: after forget, prune and copy, kills of each, a lost cache or ledger, and an
upgrade. It needs root, PYTHONPATH=tests/system, and minio and etcd for `--store s3`. It prints each command, and ends
with an error if a promise is broken. A seed fixes what is drawn, but not where a kill or a deadline falls.
"""

import argparse
import contextlib
import itertools
import os
import random
import shutil
import signal
import tempfile
import time
from datetime import datetime
from pathlib import Path
from typing import Callable, Collection

from mounts import Local, SimfsMount
from programs import BIN, PASSWORD, Background, Line, Result, Simfs, simfs
from season_tree import MARKER, Inventory, Tree, differences, inventory, with_new_rights
from servers import Etcd, Minio

WITH_JOBS = ("backup", "restore", "prune", "check", "copy", "verify")
UNCAPPED = ("--max-ops", 0, "--max-rate", 0)
STEPS_BEFORE_UPGRADE = 8


def seconds(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


class Commands:
    """Runs Sheaf on the origin or the copy, and kills it now and then."""

    def __init__(self, folder: Path, options: argparse.Namespace, stack: contextlib.ExitStack) -> None:
        self.folder, self.stack, self.chance = folder, stack, random.Random(options.seed + 1)
        self.program, self.numbers = (options.old or BIN) / "sheaf", itertools.count()
        self.env = {"XDG_CACHE_HOME": str(folder / "cache"), "SHEAF_PASSWORD": PASSWORD, "SHEAF_S3_LISTING_LAG": "0"}
        if options.seed % 3:
            self.env |= {"SHEAF_TEST_SEGMENT_BYTES": "3000", "SHEAF_TEST_LIST_LENGTH": "3"}
        self.places = {name: str(folder / name) for name in ("origin", "copy")}
        ledger: list[str] = []
        if options.store == "s3":
            minio = Minio(folder / "minio")
            stack.callback(minio.stop)
            etcd = Etcd(folder / "etcd")
            stack.callback(etcd.stop)
            self.env |= minio.env
            self.places, ledger = {name: minio.location(name) for name in self.places}, ["--ledger", etcd.location]
        for name in self.places:
            self.ask("init", *ledger, repo=name)

    @property
    def upgraded(self) -> bool:
        return bool(self.program == BIN / "sheaf")

    def start(self, *words: object, repo: str = "origin") -> Background:
        if words[0] in WITH_JOBS:
            words += ("--jobs", self.chance.choice([1, 1, 2]), "--walkers", self.chance.choice([1, 2]))
        print(repo if self.upgraded else f"{repo}, old release", *words, flush=True)
        log = self.folder / f"log-{next(self.numbers)}"
        command = Background([self.program, "-r", self.places[repo], *words, "--json"], log, self.env)
        self.stack.callback(lambda: command.kill() if command.running() else None)
        return command

    def ask(self, *words: object, repo: str = "origin", codes: Collection[int] = (0,)) -> Result:
        return self.end(self.start(*words, repo=repo), codes)

    @staticmethod
    def end(command: Background, codes: Collection[int]) -> Result:
        result = command.wait(None)
        assert result.code in codes, f"exit code {result.code}\n{result.stdout[-2000:]}\n{result.stderr[-2000:]}"
        return result

    def insist(self, *words: object, repo: str = "origin", codes: Collection[int] = (0,)) -> Result:
        """Gives the same command again after each kill."""
        for _ in range(self.chance.choice([0, 0, 1, 2]) if self.upgraded else 0):
            command, victim = self.start(*words, repo=repo), self.chance.choice(["machine", "command", "walker"])
            time.sleep(0.3 + self.chance.uniform(0, self.chance.choice([0.3, 0.6, 1.5])))
            if victim == "walker" or not command.running():
                for walker in command.pids("walker")[:1]:
                    with contextlib.suppress(ProcessLookupError):
                        os.kill(walker, signal.SIGKILL)
                return self.end(command, codes)
            if victim == "command":
                command.process.terminate()
                command.wait(None)
            command.kill()
            if command.process.returncode in set(codes) - {4}:
                return command.wait(None)
        return self.ask(*words, repo=repo, codes=codes)

    def snapshots(self, repo: str = "origin") -> list[Line]:
        return self.ask("snapshots", repo=repo).lines("snapshot")


class Season:
    def __init__(self, folder: Path, options: argparse.Namespace, stack: contextlib.ExitStack) -> None:
        self.folder, self.options, self.chance = folder, options, random.Random(options.seed)
        self.sheaf = Commands(folder, options, stack)
        self.cluster: Simfs | None = None
        source: Local | SimfsMount
        if options.source in ("simfs", "mount"):
            self.cluster = Simfs(folder / "simfs", "--preset", "empty", "--mds", 3, "--oss", 3, "--latency-us", 20)
            stack.callback(self.cluster.stop)
            source = SimfsMount(folder / "source", self.cluster)
        else:
            source = Local(folder / "source", "xfs" if options.source == "xfs" else "ext4")
        stack.callback(source.stop)
        self.target = Local(folder / "target", self.chance.choice(["ext4", "xfs"]))
        stack.callback(self.target.stop)
        self.tree = Tree(source.path, self.chance)
        self.source = self.cluster if options.source == "simfs" else source.path
        self.period = self.chance.choice(["7d", "20s", "60s", "3min"])
        self.excluded: list[str] = []
        self.nights: list[tuple[float, Inventory]] = []
        self.restored: dict[str, Inventory] = {}  # by snapshot, as it first was
        self.last_complete: tuple[int, Inventory] = (0, {})  # its night, and its restore

    def restore(self, snapshot: str, *options: object, repo: str = "origin") -> tuple[int, Inventory]:
        out = self.target.path / "out"
        shutil.rmtree(out, ignore_errors=True)
        result = self.sheaf.insist("restore", snapshot, out, "--no-layouts", *options, repo=repo, codes=(0, 3))
        assert not any(result.summary.get(kind) for kind in ("damaged", "failed", "unread", "kept")), result.stdout
        return result.code, inventory(out)

    def trees_since(self, then: float) -> list[Inventory]:
        first = max((night for night, (began, _) in enumerate(self.nights) if began <= then), default=0)
        return [tree for _, tree in self.nights[first:]]

    @staticmethod
    def require_copies(wanted: Inventory, trees: list[Inventory], got: Inventory) -> None:
        lost = [path for path, entry in wanted.items() if all(tree.get(path) == entry for tree in trees)
                and "data" in entry and got.get(path, {}).get("data") != entry["data"]]
        assert not lost, f"it lacks untouched files: {lost[:5]}"

    def judge(self, snapshot: Line, oldest_look: str | None) -> None:
        code, got = self.restore(snapshot["id"])
        self.restored[snapshot["id"]] = got
        if not self.options.old:  # which may have altered rights
            assert not (wrong := with_new_rights(got, [tree for _, tree in self.nights])), f"wrong rights: {wrong[:5]}"
        if snapshot["verdict"] == "complete":
            # These lists name nothing, so only the rolling rescan finds a change.
            since = snapshot["time"] if snapshot["mode"] != "list" else oldest_look
            trees = self.trees_since(seconds(since) if since else 0)
            wrong = [path for path in differences(trees[-1], got)
                     if all(tree.get(path) == trees[-1].get(path) for tree in trees)
                     and (len(trees) == 1 or path in trees[-1] and got.get(path, {}).get("data") !=
                          trees[-1][path].get("data"))]
            assert code == 0 and not wrong, f"exit code {code}, and these differ from the tree: {wrong[:5]}"
            self.last_complete = len(self.nights) - 1, got
        else:
            ever = {entry.get("data") for _, tree in self.nights for entry in tree.values()}
            assert all(entry.get("data") in ever for entry in got.values()), "it has contents that never were"
            night, then = self.last_complete
            self.require_copies(then, [tree for _, tree in self.nights[night:]], got)

    def judge_projects(self, snapshot: Line) -> None:
        rows = self.sheaf.ask("projects", "--all", codes=(0, 3)).lines("project")
        assert sum(row["files"] for row in rows) == snapshot["files"], rows
        for row in rows:
            if not row["path"] or row["state"] not in ("saved", "proved") or self.options.source == "list":
                continue
            trees = self.trees_since(seconds(row["saved"]))
            inside = {path: entry for path, entry in trees[0].items() if path.startswith(row["path"] + "/")}
            self.require_copies(inside, trees, self.restored[snapshot["id"]])

    def change_rules(self) -> list[object]:
        """The options that leave things out tonight."""
        if not self.sheaf.upgraded or self.options.seed % 2 or self.options.source == "list":
            return []
        self.tree.scan()
        names = [str(path.relative_to(self.tree.root)) for path in self.tree.directories[1:] + self.tree.files[::20]]
        if self.chance.random() < 0.6:
            self.excluded = [name for name in self.excluded if self.chance.random() < 0.6]
            self.excluded += self.chance.sample(names, self.chance.randint(0, 2))
        if self.chance.random() < 0.3:
            for marker in sorted(self.tree.root.rglob(MARKER))[:1]:
                marker.unlink()
            (self.chance.choice(self.tree.directories[1:]) / MARKER).write_text("x")
        return ["--exclude-if-present", MARKER, *(f"--exclude=/{name}" for name in self.excluded)]

    def lose_ledger_midway(self, *words: object) -> None:
        command = self.sheaf.start(*words, "--max-ops", 200, "--checkpoint-interval", 0.02)
        time.sleep(self.chance.uniform(1, 3))
        command.kill()
        shutil.rmtree(self.folder / "origin/ledger")
        self.sheaf.ask("rebuild-ledger")
        self.sheaf.ask("prune", "--max-unused", 0)

    def night(self, may_fail: bool = True, beside_prune: bool = False) -> int:
        chance, listed = self.chance, self.options.source == "list"
        self.tree.change(chance.choice([0, 3, 30, 150]), in_place=listed and chance.random() < 0.8)
        rules = self.change_rules()
        tree = inventory(self.tree.root, self.excluded, obeys_markers=bool(rules))
        self.nights.append((time.time(), tree))
        words = ["backup", self.source, "--name", "site", "--rescan-every", self.period, *rules,
                 *chance.choice([*7 * [()], ("--full",), ("--rescan",)])]
        if listed:
            (self.folder / "list").write_text("from token\nend token\n")
            words += ["--changes", self.folder / "list"]
        trouble = chance.choice(["", "", "", "short", "short", "server", "ledger", "log"]) if may_fail else ""
        trouble = trouble if trouble == "short" or self.sheaf.upgraded else ""
        limits: tuple[object, ...] = UNCAPPED
        if trouble == "short":
            limits = ("--stop-at", "5s", *chance.choice([("--max-ops", 40), ("--max-ops", 400), ("--max-rate", "2M")]))
        elif trouble == "server" and self.cluster:
            simfs("down", self.cluster.folder, chance.choice(["mds1", "mds2", "oss0", "oss1"]))
            limits += ("--stop-at", "40s")
        elif trouble == "log" and self.cluster:
            simfs("set", self.cluster, "--drop-readers")
        elif trouble == "ledger" and self.options.store == "dir" and not beside_prune:
            self.lose_ledger_midway(*words)
        codes = (0, 3) if limits == UNCAPPED else (0, 3, 4)
        # A run that has missed its deadline stays open, and the next command publishes it.
        tries = (self.sheaf.insist(*words, *limits, codes=codes) for _ in range(5))
        result = next((each for each in tries if each.summary.get("snapshot")), None)
        assert result, "five nights have had no snapshot"
        if trouble == "server" and self.cluster:
            simfs("up", self.cluster.folder)
        else:
            assert not result.summary["errors"], result.summary
        assert not (self.cluster and result.summary["missed_changes"]), "this log leaves nothing out"
        snapshots = self.sheaf.snapshots()
        for snapshot in snapshots:
            if snapshot["id"] not in self.restored:
                self.judge(snapshot, result.summary.get("oldest_look") if snapshot is snapshots[-1] else None)
        if self.sheaf.upgraded:
            self.judge_projects(snapshots[-1])
        return result.code

    def read_again(self, repo: str, most: int = 1) -> None:
        ids = [snapshot["id"] for snapshot in self.sheaf.snapshots(repo)]
        for snapshot in self.chance.sample(ids, min(most, len(ids))):
            wrong = differences(self.restored[snapshot], self.restore(snapshot, repo=repo)[1])
            assert not wrong, f"{snapshot} is no longer what it was: {wrong[:5]}"

    def forget(self, repo: str) -> None:
        # Exit code 1 is the guard against a sharp fall.
        if self.sheaf.snapshots(repo):
            self.sheaf.ask("forget", "--keep-last", self.chance.randint(1, 3), repo=repo, codes=(0, 1))

    def prune(self, repo: str = "origin") -> None:
        self.forget(repo)
        words = ("prune", "--max-unused", self.chance.choice([0, 0, 5, 15]))
        if self.sheaf.upgraded and repo == "origin" and self.chance.random() < 0.6:
            command = self.sheaf.start(*words)
            self.chance.choice([lambda: self.night(beside_prune=True), lambda: self.read_again(repo), self.copy])()
            self.sheaf.end(command, (0, 3))
        else:
            self.sheaf.insist(*words, repo=repo)
        self.read_again(repo)

    def copy(self) -> None:
        # Exit code 3 names a snapshot that the origin forgot before it was copied.
        result = self.sheaf.insist("copy", "--to", self.sheaf.places["copy"], codes=(0, 1, 3))
        assert result.code != 1 or "newest" in result.stderr, result.stderr
        self.read_again("copy")

    def upkeep(self) -> None:
        repo = self.chance.choice(list(self.sheaf.places))
        match self.chance.choice(["check", "verify", "cache", "ledger", "prune"]):
            case "check":
                self.sheaf.insist("check", "--read-data", repo=repo)
            case "verify":
                self.sheaf.ask("verify", "latest", "--no-compare")
            case "cache":
                shutil.rmtree(self.folder / "cache", ignore_errors=True)
            case "ledger":
                self.sheaf.ask("rebuild-ledger")
            case "prune":
                self.prune("copy")

    def play(self) -> None:
        steps: list[Callable[[], object]] = [self.night, self.prune, self.copy, self.upkeep]
        self.night(may_fail=False)
        self.copy()
        for step in range(self.options.steps):
            if step == STEPS_BEFORE_UPGRADE and not self.sheaf.upgraded:
                self.prune()
                self.sheaf.program = BIN / "sheaf"
                self.read_again("origin")
            self.chance.choices(steps, [5, 3, 2, 4])[0]()
        assert any(self.night(may_fail=False) == 0 for _ in range(4)), "no night is complete any more"
        self.copy()
        for repo in self.sheaf.places:
            self.forget(repo)
            self.sheaf.ask("prune", "--max-unused", 0, repo=repo)
            self.sheaf.ask("check", "--read-data", repo=repo)
            self.read_again(repo, most=9)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seed", type=int)
    parser.add_argument("--steps", type=int, default=16)
    parser.add_argument("--source", choices=["ext4", "xfs", "simfs", "mount", "list"], default="simfs",
                        help="a list is ext4 with lists of changes that name nothing")
    parser.add_argument("--store", choices=["dir", "s3"], default="dir")
    parser.add_argument("--old", type=Path, metavar="DIR", help="the programs of release 0.4.0, for the first steps")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="season-") as folder, contextlib.ExitStack() as stack:
        Season(Path(folder), options, stack).play()
    print("the season holds")


if __name__ == "__main__":
    main()
