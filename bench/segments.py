"""What the number of segments costs. A few files get tiny segments, and so as many as 10 billion files have."""

import os
import statistics
from pathlib import Path

from dated_site import costs, dated_site
from growth import LOG_ALONE, ROUNDS, WEEK, flatten, mean
from harness import Bench, Figures, Measured, Site

from programs import Line

# Plain bytes in a segment (src/table/table.h).
SMALL_SEGMENTS = "SHEAF_TEST_SEGMENT_BYTES"
NIGHTS = 200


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
    """The worst of three idle nights, and 1,000 changes, at 20 ms: a million files in 10, 8,000 and 74,000 segments."""
    scenes = {}
    for name, segment_bytes in (("usual", 0), ("small", 16384), ("tiny", 1800)):
        with dated_site(bench, 1_000_000) as site:
            if segment_bytes:
                site.repo.env[SMALL_SEGMENTS] = str(segment_bytes)
            site.backup(judge=False)
            site.repo.env.pop(SMALL_SEGMENTS, None)
            scenes[name] = {"segments": float(len(site.sizes("segments")))}
            with site.delayed():
                idle = [site.backup(*LOG_ALONE, mode="log", memory=True, judge=False) for _ in range(ROUNDS)]
                scenes[f"{name}_idle"] = figures_of(max(idle, key=lambda night: night.seconds))
                scenes[f"{name}_changed"] = costs(site.night(1000, *LOG_ALONE))
            site.judge()
    return flatten(scenes)


def catalog_requests(summary: Line) -> int:
    """Without the search for older packs, which follows the runs that are kept."""
    return sum(stage["reads"] + stage["writes"] + stage["listings"]
               for stage in summary["stages"] if stage["name"] != "seal/packs")


def layers(bench: Bench) -> Figures:
    """200 nights that change 1% of 2 million files, by the log alone and with no prune: later weeks over the first."""
    with dated_site(bench, 2_000_000) as site:
        site.backup(judge=False)
        summaries = [site.night(bench.scaled(20_000), *LOG_ALONE) for _ in range(NIGHTS)]
        site.judge()
    nights = [costs(summary) for summary in summaries]
    requests = [catalog_requests(summary) for summary in summaries]
    return {"first": requests[0], "last": requests[-1], "most": max(requests),
            **{f"week_to_{end}": statistics.mean(requests[end - WEEK:end]) for end in (7, 30, 100, NIGHTS)},
            "most_written_MB": max(night["written_MB"] for night in nights),
            **flatten({"first": nights[0], "last": nights[-1], "mean": mean(nights)})}


BENCHMARKS = (lead, segments, layers)
