"""What the number of segments costs. A few files get tiny segments, and so as many as 10 billion files have."""

import os
from pathlib import Path

from dated_site import costs, dated_site
from growth import LOG_ALONE, flatten
from harness import Bench, Figures, Measured, Site

# Plain bytes in a segment (src/table/table.h).
SMALL_SEGMENTS = "SHEAF_TEST_SEGMENT_BYTES"


def count_objects(folder: Path) -> int:
    return sum(len(names) for _, _, names in os.walk(folder))


def figures_of(measured: Measured) -> Figures:
    return {**costs(measured.summary), **{f"{role}_MiB": peak for role, peak in measured.memory.items()}}


def upkeep_memory(site: Site) -> dict[str, Figures]:
    site.repo("forget", "--keep-last", 1)
    return {command: figures_of(site.measure(site.source, command, "--json", memory=True))
            for command in ("prune", "check")}


def lead(bench: Bench) -> Figures:
    """A full run of 3 million files that leaves 350,000 segments, with 8 jobs. Then a night, a prune and a check."""
    with bench.site(3_000_000, mds=8) as site:
        site.repo.env[SMALL_SEGMENTS] = "1100"
        width = ("--jobs", 8, "--walkers", 1)
        full = site.backup(*width, memory=True, judge=False)
        assert full.summary["leads"] == 1, full.summary
        segments = count_objects(site.repo.path / "segments")
        del site.repo.env[SMALL_SEGMENTS]
        night = site.backup(*width, *LOG_ALONE, mode="log", memory=True)
        return {"segments": segments,
                **flatten({"full": figures_of(full), "night": figures_of(night), **upkeep_memory(site)})}


def segments(bench: Bench) -> Figures:
    """Nights with no change and with 1,000, at 20 ms, over a million files in about 20, 8,000 and 71,000 segments."""
    scenes = {}
    for name, segment_bytes in (("usual", 0), ("small", 16384), ("tiny", 1800)):
        with dated_site(bench, 1_000_000) as site:
            if segment_bytes:
                site.repo.env[SMALL_SEGMENTS] = str(segment_bytes)
            site.backup(judge=False)
            site.repo.env.pop(SMALL_SEGMENTS, None)
            scenes[name] = {"segments": float(len(site.sizes("segments")))}
            with site.delayed():
                scenes[f"{name}_idle"] = figures_of(site.backup(*LOG_ALONE, mode="log", memory=True, judge=False))
                scenes[f"{name}_changed"] = costs(site.night(1000, *LOG_ALONE))
            site.judge()
    return flatten(scenes)


BENCHMARKS = (lead, segments)
