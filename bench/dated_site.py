"""A site on MinIO with a calendar of its own, whose commands tell what they asked of the store."""

import contextlib
import os
from collections import Counter
from pathlib import Path
from typing import Iterator
from urllib.parse import quote
from xml.etree import ElementTree

from harness import MOST_SECONDS, Bench, Figures, Sheaf, Simfs, Site, run, simfs
from relays import slow_link

from programs import Line
from servers import Minio

DAY = 86400
DELAY_MILLISECONDS = 20


def children_cpu_seconds() -> float:
    """Of the commands that have ended, with their jobs and walkers. The servers have not."""
    return os.times().children_user + os.times().children_system


def costs(summary: Line) -> Figures:
    """Sums over a run's stages."""
    total: Counter[str] = Counter()
    for stage in summary["stages"]:
        total.update({name: amount for name, amount in stage.items() if name != "name"})
    serial = sum(stage["seconds"] for stage in summary["stages"] if stage["name"] in ("planning", "concluding"))
    return {"s": summary["seconds"], "serial_s": serial, "cpu_s": summary.get("cpu_s", 0),
            "reads": total["reads"], "read_MB": total["read_bytes"] / 1e6,
            "writes": total["writes"], "written_MB": total["written_bytes"] / 1e6, "listings": total["listings"]}


class DatedSite(Site):
    def __init__(self, source: Simfs, repo: Sheaf, judged: bool, store: Minio) -> None:
        super().__init__(source, repo, judged)
        self.store = store
        self.day = 0
        self.watches_memory = False
        self.later = repo.folder / "later.so"
        run("clang++-19", "-O2", "-shared", "-fPIC", "-o", self.later, Path(__file__).with_name("later.cpp"))

    def command(self, *arguments: object) -> Line:
        before = children_cpu_seconds()
        summary = self.repo(*arguments, "--json", timeout=MOST_SECONDS).summary
        return summary | {"cpu_s": children_cpu_seconds() - before}

    def night(self, changes: int, *options: object, mode: str = "log") -> Line:
        """A day passes, in which so many files change, unevenly. Then comes a backup, which is not judged."""
        self.pass_day(changes, "--seed", self.day + 1)
        before = children_cpu_seconds()
        self.last_night = self.backup(*options, mode=mode, judge=False, memory=self.watches_memory)
        return self.last_night.summary | {"cpu_s": children_cpu_seconds() - before}

    def pass_day(self, changes: int = 0, *churn: object) -> None:
        if changes:
            simfs("churn", self.source, "--files", changes, *churn, timeout=MOST_SECONDS)
        self.day += 1
        simfs("set", self.source, "--clock-skew", self.day * DAY)
        self.repo.env |= {"LD_PRELOAD": str(self.later), "LATER_SECONDS": str(self.day * DAY)}

    @contextlib.contextmanager
    def delayed(self) -> Iterator[None]:
        """Meanwhile each request waits 20 ms."""
        with slow_link(self.repo.folder, self.store.address, DELAY_MILLISECONDS) as link:
            self.repo.env["SHEAF_REPOSITORY"] = self.repo.location.replace(self.store.address, link)
            try:
                yield
            finally:
                self.repo.env["SHEAF_REPOSITORY"] = self.repo.location

    def sizes(self, folder: str) -> list[int]:
        """Of the repository's objects in that folder."""
        sizes: list[int] = []
        after = ""
        while True:
            page = run("curl", "-fsS", "--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{Minio.USER}:{Minio.SECRET}",
                       "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD",
                       f"{self.store.url}/sheaf?list-type=2&prefix=repo%2F{folder}%2F{after}")
            objects = ElementTree.fromstring(page.out).findall("{*}Contents")
            if not objects:
                return sizes
            sizes += [int(entry.findtext("{*}Size", "")) for entry in objects]
            after = "&start-after=" + quote(objects[-1].findtext("{*}Key", ""), safe="")


@contextlib.contextmanager
def dated_site(bench: Bench, files: int, sizes: str = "tiny", mds: int = 8) -> Iterator[DatedSite]:
    with contextlib.ExitStack() as stack:
        source = stack.enter_context(bench.cluster("--files", bench.scaled(files), "--sizes", sizes, mds=mds))
        folder = stack.enter_context(bench.scratch())
        store = Minio(folder / "minio")
        stack.callback(store.stop)
        # The listings of a single server do not lag.
        repo = Sheaf(folder, store.location(), {**store.env, "SHEAF_S3_LISTING_LAG": "0"})
        stack.callback(repo.stop)
        repo("init", "--ledger", folder / "ledger")
        yield DatedSite(source, repo, bench.judged, store)
