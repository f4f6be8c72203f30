"""Each side of the largest site's shape by itself, from a full run to a prune: its jobs, its files and its nights."""

from dated_site import dated_site
from growth import POLICY, WEEK, flatten, mean
from harness import MOST_SECONDS, Bench, Figures, simfs
from segments import figures_of, upkeep_memory

YEAR = 365


def most_jobs(bench: Bench) -> Figures:
    """The memory of 1,000 jobs of one walker: a full run of 10 million files, a night that changes 1%, and a prune."""
    with bench.site(10_000_000, mds=8) as site:
        width = ("--jobs", 1000, "--walkers", 1)
        scenes = {"full": site.backup(*width, memory=True, judge=False)}
        simfs("churn", site.source, "--files", bench.scaled(100_000))
        scenes["night"] = site.backup(*width, mode="log", memory=True)
        site.repo("forget", "--keep-last", 1)
        scenes["prune"] = site.measure(site.source, "prune", "--json", *width, memory=True)
        return {"leads": scenes["full"].summary["leads"],
                **flatten({name: figures_of(measured) for name, measured in scenes.items()})}


def most_errands(bench: Bench) -> Figures:
    """A default night of 1,000 jobs on MinIO, whose rolling rescan runs beside it: 10 million files, 1% changed."""
    with dated_site(bench, 10_000_000) as site:
        site.backup(judge=False)
        site.watches_memory = True
        summary = site.night(bench.scaled(100_000), "--jobs", bench.scaled(1000), "--walkers", 1)
        assert any(stage["name"] == "sweep" for stage in summary["stages"]), "it has sent no errands"
        site.judge()
        return {"leads": summary["leads"], **figures_of(site.last_night), "cpu_s": summary["cpu_s"]}


def most_files(bench: Bench) -> Figures:
    """The time and memory of 300 million files: a full run, a night that changes 1%, a prune and a check."""
    with bench.site(300_000_000) as site:
        full = site.backup(memory=True, judge=False)
        simfs("churn", site.source, "--files", bench.scaled(3_000_000), timeout=MOST_SECONDS)
        night = site.backup(mode="log", memory=True, judge=False)
        upkeep = upkeep_memory(site)
        site.judge()
        return flatten({"full": figures_of(full), "night": figures_of(night), **upkeep})


def most_nights(bench: Bench) -> Figures:
    """A year of default nights that change 1% of 2 million files, with weekly prunes: the first and last week."""
    with dated_site(bench, 2_000_000) as site:
        site.watches_memory = True
        site.backup(judge=False)
        nights, prunes = [], []
        for day in range(1, YEAR + 1):
            cpu_seconds = site.night(bench.scaled(20_000))["cpu_s"]
            nights.append(figures_of(site.last_night) | {"cpu_s": cpu_seconds})
            site.repo("forget", *POLICY)
            if day % WEEK == 0:
                prunes.append(figures_of(site.measure(site.source, "prune", "--json", memory=True)))
        site.judge()
        site.check_contents()
    peaks = {role: max(figures.get(role, 0) for figures in nights + prunes) for role in ("job_MiB", "walker_MiB")}
    return flatten({"most": peaks, "first": mean(nights[:WEEK]), "last": mean(nights[-WEEK:]),
                    "first_prune": prunes[0], "last_prune": prunes[-1]})


BENCHMARKS = (most_jobs, most_errands, most_files, most_nights)
