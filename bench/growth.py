"""How the store's requests and bytes grow with files, nights and jobs, by the `stages` of Sheaf's own summaries."""

import os
import statistics

from dated_site import DatedSite, children_cpu_seconds, costs, dated_site
from harness import Bench, Figures, simfs

LOG_ALONE = ("--rescan-every", 0)
POLICY = ("--keep-daily", 30, "--keep-monthly", 12)
NIGHTS = int(os.environ.get("SHEAF_BENCH_NIGHTS", 60))
ROUNDS = 3
ROWS_STAGES = ("seal/sums", "seal/tops", "seal/packs")
JUDGED_FILES = 6_000_000
WEEK = 7


def flatten(scenes: dict[str, Figures]) -> Figures:
    return {f"{scene}_{name}": value for scene, figures in scenes.items() for name, value in figures.items()}


def ratios(before: Figures, after: Figures) -> Figures:
    return {name: after[name] / before[name] for name in before if before[name]}


def mean(runs: list[Figures]) -> Figures:
    return {name: statistics.mean(figures[name] for figures in runs) for name in runs[0]}


def catalog_megabytes(site: DatedSite) -> float:
    """Of all snapshots, without the twins."""
    return sum(site.sizes("segments")) / 1e6


def content_objects(site: DatedSite) -> int:
    return len(site.sizes("packs") + site.sizes("moved"))


def rolling(bench: Bench) -> Figures:
    """A night of 20,000 changes in 2 million files by the log alone, as a whole rescan, and with the rolling rescan."""
    with dated_site(bench, 2_000_000) as site:
        site.backup(judge=False)
        catalog, changes = catalog_megabytes(site), bench.scaled(20_000)
        scenes = {"log": costs(site.night(changes, *LOG_ALONE)),
                  "rescan": costs(site.night(changes, "--rescan", mode="rescan")),
                  "default": costs(site.night(changes))}
        with site.delayed():
            summary = site.night(changes)
        assert "sweep" in [stage["name"] for stage in summary["stages"]], summary
        scenes["default_20ms"] = costs(summary)
        site.judge()
    for figures in scenes.values():
        figures["catalogs"] = figures["read_MB"] / catalog
    return {"catalog_MB": catalog, **flatten(scenes)}


def default_nights(bench: Bench, files: int) -> Figures:
    runs: dict[str, list[Figures]] = {"idle": [], "log": [], "default": []}
    with dated_site(bench, files, mds=16) as site:
        site.backup(judge=False)
        catalog = catalog_megabytes(site)
        site.watches_memory = True
        with site.delayed():
            # The default nights come first, since a share grows with the days that have had none.
            for scene in ["default"] * ROUNDS + ["log"] * ROUNDS + ["idle"]:
                changes = 0 if scene == "idle" else bench.scaled(100_000)
                figures = costs(site.night(changes, *(() if scene == "default" else LOG_ALONE)))
                last = site.last_night
                runs[scene].append(figures | {"catalogs": figures["read_MB"] / catalog, "floor_s": last.floor,
                                              "walker_MiB": last.memory.get("walker", 0)})
        site.judge("--part", f"1/{max(1, bench.scaled(files) // JUDGED_FILES)}")
    return {"catalog_MB": catalog, **flatten({scene: mean(each) for scene, each in runs.items()})}


def night(bench: Bench) -> Figures:
    """The same 100,000 changes in 10 and in 100 million files at 20 ms: by default, by the log alone, and none."""
    few, many = default_nights(bench, 10_000_000), default_nights(bench, 100_000_000)
    return flatten({"few": few, "many": many, "growth": ratios(few, many)})


def nights_with_rows(bench: Bench, big: int, scenes: dict[str, tuple[object, ...]]) -> dict[str, Figures]:
    """`rows_s` and `rows_reads` are of the stages that add up the sums, of which the last also checks the packs."""
    with bench.site(10_000_000, "--big-directory", big) as site:
        def backup(mode: str) -> Figures:
            before = children_cpu_seconds()
            summary = site.backup(*LOG_ALONE, mode=mode, judge=False).summary
            own = [stage for stage in summary["stages"] if stage["name"].startswith(ROWS_STAGES)]
            return costs(summary | {"cpu_s": children_cpu_seconds() - before}) | {
                "rows_s": sum(stage["seconds"] for stage in own), "rows_reads": sum(stage["reads"] for stage in own)}

        def after(*changes: object) -> Figures:
            simfs("churn", site.source, *changes)
            return backup("log")

        first = backup("full")
        after("--files", 1)  # it looks again at the files that were young
        figures = {scene: mean([after(*changes, "--seed", seed + 2) for seed in range(ROUNDS)])
                   for scene, changes in scenes.items()}
        site.judge("--part", "1/16")
    return {"first": first} | figures


def project_rows(bench: Bench) -> Figures:
    """Nights by the log in 10 million files: one changes, a directory of ten or a million is renamed, 1% change."""
    rename = ("--rename-big",)
    scenes = {"one": ("--files", 1), "rename": rename, "1%": ("--files", bench.scaled(100_000))}
    return flatten(nights_with_rows(bench, 10, {"one": scenes["one"], "rename_ten": rename})
                   | nights_with_rows(bench, bench.scaled(1_000_000), scenes))


def pruning(bench: Bench) -> Figures:
    """A prune after a fifth of 200,000 small files are deleted, and idle nights, prunes and checks before and after."""
    def idle(when: str) -> dict[str, Figures]:
        return {f"night_{when}": costs(site.night(0, *LOG_ALONE)), f"prune_{when}": costs(site.command("prune")),
                f"check_{when}": costs(site.command("check")), when: {"objects": content_objects(site)}}

    with dated_site(bench, 200_000, "small") as site:
        site.backup(judge=False)
        scenes = idle("before")
        simfs("churn", site.source, "--delete", bench.scaled(40_000))
        site.night(0, *LOG_ALONE)
        site.repo("forget", "--keep-last", 1)
        pruned = site.command("prune", "--max-unused", 0)
        assert pruned["packs_rewritten"] > 0, pruned
        scenes["prune"] = {**costs(pruned), "freed_MB": pruned["bytes_freed"] / 1e6}
        scenes["next_night"] = costs(site.night(0, *LOG_ALONE))
        scenes |= idle("after")
        site.judge()
        site.check_contents()
    return flatten(scenes)


def ageing(bench: Bench) -> Figures:
    """60 nights that change 1% of 200,000 small files, each with forget and prune: the last week over the first."""
    with dated_site(bench, 200_000, "small") as site:
        site.backup(judge=False)
        first_check = costs(site.command("check"))
        nights, prunes = [], []
        for _ in range(NIGHTS):
            nights.append(costs(site.night(bench.scaled(2000), *LOG_ALONE)))
            site.repo("forget", *POLICY)
            prunes.append(costs(site.command("prune")))
        last_check = costs(site.command("check"))
        site.judge()
        site.check_contents()
        return {**flatten({"night": ratios(mean(nights[:WEEK]), mean(nights[-WEEK:])),
                           "prune": ratios(mean(prunes[:WEEK]), mean(prunes[-WEEK:])),
                           "check": ratios(first_check, last_check)}),
                "check_catalogs": last_check["read_MB"] / catalog_megabytes(site), "objects": content_objects(site),
                "rewritten/stored": mean(prunes)["written_MB"] / mean(nights)["written_MB"]}


def many_jobs(bench: Bench) -> Figures:
    """A full run of 2 million files, and a night that changes 1%, with 16 and with 128 jobs of one walker at 20 ms."""
    scenes = {}
    for jobs in (16, 128):
        width = ("--jobs", jobs, "--walkers", 1)
        with dated_site(bench, 2_000_000) as site:
            with site.delayed():
                scenes[f"full_{jobs}"] = costs(site.backup(*width, judge=False).summary)
                scenes[f"night_{jobs}"] = costs(site.night(bench.scaled(20_000), *LOG_ALONE, *width))
            site.judge()
    return flatten(scenes)


BENCHMARKS = (rolling, night, project_rows, pruning, ageing, many_jobs)
