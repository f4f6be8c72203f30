"""Restores of a storm that have jobs, into targets whose users watch them and work there meanwhile.

A round restores one snapshot into a new directory, spoils that, and rolls it back to another with `--overwrite`.
"""

import contextlib
import itertools
import random
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Callable

from programs import Line
from storm_site import Site
from storm_users import PROJECTS, contents, inventory

EXCLUDED = "mine"
TRIES = 15
# No saved file has a serial or a version as high as these.
FIRST_STRANGER, FIRST_EDIT = 1_000_001, 1_000_000


class Round:
    def __init__(self, site: Site, chance: random.Random, scratch: Path) -> None:
        self.site, self.chance, self.scratch, self.host = site, chance, scratch, chance.choice(site.hosts.jobs)
        self.kind, name = chance.choice(["url", "mount", "disk"]), f"back-{next(site.numbers)}"
        self.root = (site.work if self.kind == "disk" else site.target_mount) / name
        self.place = f"{site.target}/{name}" if self.kind == "url" else self.root
        self.beside = self.root.with_name(f"{name}-beside")
        self.up = threading.Lock() if self.kind == "disk" else site.target_up
        self.strangers, self.versions = itertools.count(FIRST_STRANGER), itertools.count(FIRST_EDIT)
        self.glimpses: dict[str, list[object]] = {}
        self.edits: list[Line] = []
        self.paths: list[Path] = []  # of the files that the users may rewrite
        self.last_run = ""

    def write(self, path: Path) -> Line:
        serial, version = int(path.name[1:].partition("~")[0]), next(self.versions)
        with path.open("wb") as file:
            file.write(contents(serial, version))
        return {"path": str(path.relative_to(self.root)), "serial": serial, "version": version, "at": time.time()}

    def add_stranger(self, directory: Path) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self.write(directory / f"f{next(self.strangers)}")

    def run_name(self) -> str:
        """The restore's own directory in the target tells one run from the next."""
        return " ".join(sorted(path.name for path in self.root.glob(".sheaf-" + 16 * "?")))

    def watch(self) -> None:
        """Reads each project as soon as it is in sight, and rewrites one of its files."""
        for project in (f"p/p{number}" for number in range(PROJECTS)):
            if project not in self.glimpses and (self.root / project).exists():
                files = [file._replace(path=f"{project}/{file.path}") for file in inventory(self.root / project)]
                self.glimpses[project] = list(files)
                if files and self.chance.random() < 0.2:
                    self.edits.append(self.write(self.root / self.chance.choice(files).path))

    def follow(self) -> None:
        self.last_run = self.run_name() or self.last_run

    def work(self) -> None:
        """Makes or rewrites a file, but only once the restore has begun."""
        self.follow()
        if (run := self.run_name()) and self.chance.random() < 0.3:
            path = self.chance.choice(self.paths)
            with contextlib.suppress(FileNotFoundError):  # The restore has removed its directory.
                edit = self.write(path) if self.chance.random() < 0.5 else self.write(
                    path.with_name(f"f{next(self.strangers)}"))
                self.edits.append({**edit, "run": run})

    def restore(self, snapshot: str, user: Callable[[], None], *options: object) -> bool:
        site, chance, attempts = self.site, self.chance, []
        scratch = () if self.kind == "disk" else ("--scratch", self.scratch)
        cap = chance.choice([600, 1500]) * (1 if self.kind == "url" else 4)  # A mount counts as one server.
        options += (*scratch, "--max-ops", cap, "--checkpoint-interval", 0.3, "--no-layouts")
        with self.up:
            before = inventory(self.root)
        self.glimpses, self.edits, ended = {}, [], threading.Event()

        def use() -> None:
            while not ended.wait(0.05):
                with self.up:
                    user()

        with ThreadPoolExecutor(1) as thread:
            using = thread.submit(use)
            for _ in range(TRIES):
                host = self.host if self.kind == "disk" else ""
                attempts.append(asked := site.ask("restore", snapshot, self.place, *options, host=host,
                                                  snapshot=snapshot))
                if asked["code"] in (0, 3) or "forgotten" in asked["said"]:
                    break
                time.sleep(2)
            ended.set()
            using.result()
        if scratch and "forgotten" in asked["said"]:  # Its run may have opened, and `join` would take that.
            site.ask("abort", *scratch, unchecked=True)
        with self.up:
            site.note("target", kind_of=self.kind, requests=[each["number"] for each in attempts], before=before,
                      glimpses=self.glimpses, edits=self.edits, last_run=self.last_run, files=inventory(self.root),
                      beside=inventory(self.beside), left=self.run_name())
        return asked["code"] in (0, 3)

    def fill(self, snapshot: str, projects: list[str]) -> bool:
        order = self.site.work / f"{self.root.name}.order"
        order.write_text("\n".join(self.chance.sample(projects, min(len(projects), 2))))
        is_in_order = bool(projects) and self.chance.random() < 0.35
        return self.restore(snapshot, self.watch, *("--in-order", order) * is_in_order)

    def spoil(self) -> None:
        """One saved directory becomes a link that leads out of the target."""
        chance = self.chance
        with self.up:
            self.beside.mkdir()
            (self.beside / f"f{FIRST_STRANGER}").write_bytes(contents(FIRST_STRANGER, 0))
            for linked in chance.sample(deep := sorted(self.root.glob("p/*/d*")), min(len(deep), 1)):
                shutil.rmtree(linked)
                linked.symlink_to(self.beside)
            files = [self.root / file.path for file in inventory(self.root)]
            directories = sorted({self.root, *(path.parent for path in files)})
            for path in chance.sample(files, min(len(files), 40)):
                if chance.random() < 0.5:
                    self.write(path)
                else:
                    path.unlink()
            for directory in [self.root, *chance.choices(directories, k=40)]:
                self.add_stranger(directory / chance.choice(["", "", "new/below", EXCLUDED]))
            # Those that are to go or to be replaced are the likeliest to be harmed.
            found = inventory(self.root)
            self.paths = [self.root / file.path for file in found
                          if file.version >= FIRST_EDIT or chance.random() < 0.05]
        time.sleep(1.1)  # The simfs mount has whole seconds.

    def roll_back(self, snapshot: str) -> bool:
        self.spoil()
        return self.restore(snapshot, self.chance.choice([self.work, self.work, self.follow]),
                            "--overwrite", self.chance.choice(["if-changed", "always"]), "--exclude", EXCLUDED)

    def clear(self) -> None:
        with self.up:
            for folder in (self.root, self.beside):
                shutil.rmtree(folder, ignore_errors=True)
