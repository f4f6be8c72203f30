#!/usr/bin/python3
"""Prints where the time of one backup on several machines went, as Markdown. docs/scale.md says how to record it."""

import argparse
import math
import statistics
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path

import floor
from traces import Amounts, Line, Machine, Series, Span, lines_of, source_series, total_of

Spans = list[tuple[float, float]]
SHARES = ("compute", "send", "disk", "stolen", "source", "window", "store", "other", "commit", "no work")
REQUESTS = ("metadata", "data", "store_read", "store_write", "ledger", "task")
LEAST_SHARE_OF_A_ROW = 0.01


@dataclass
class Stage:
    """One time that a stage ran."""
    span: Span
    finished: list[tuple[float, Machine]]  # the earliest first. One that had no shard has finished at the start.

    def mark(self, share: float) -> float:
        return self.finished[math.ceil(share * len(self.finished)) - 1][0]


@dataclass
class Row:
    name: str
    stages: list[Stage] = field(default_factory=list)

    def seconds(self, share: float) -> float:
        return sum(stage.mark(share) - stage.span.began for stage in self.stages)

    def spans(self, share: float = 1) -> Spans:
        return [(stage.span.began, stage.mark(share)) for stage in self.stages]


def stage_of(span: Span, machines: list[Machine]) -> Stage:
    def finished(machine: Machine) -> float:
        return min(span.ended, max([span.began, *(shard.ended for shard in machine.shards
                                                  if shard.stamp == span.stamp and shard.began < span.ended)]))

    stage = Stage(span, sorted(((finished(machine), machine) for machine in machines), key=lambda pair: pair[0]))
    # The stage that only awaits the background tasks has no shards of its own.
    if stage.mark(1) == span.began:
        stage.finished = [(span.ended, machine) for machine in machines]
    return stage


def rows_of(machines: list[Machine], began: float, ended: float) -> list[Row]:
    """The lead's work between stages counts as one in which all machines finish together."""
    spans = sorted((span for machine in machines for span in machine.stages), key=lambda span: span.began)
    # A lead that is replaced leaves its stage without an end, and the next begins that again.
    spans = list({span.stamp: Span(span.stamp, span.name, next(s.began for s in spans if s.stamp == span.stamp),
                                   span.ended) for span in spans}.values())
    rows: dict[str, Row] = {}
    small, between, beside = Row("Smaller stages"), Row("Between stages"), Row("Background tasks")
    last = began
    for span in [*spans, Span(0, "", ended, ended)]:
        if span.began > last:
            between.stages.append(stage_of(Span(0, "", last, span.began), machines))
        if span.name:
            stage = stage_of(span, machines)
            rows.setdefault(span.name, Row(span.name)).stages.append(stage)
            last = stage.mark(1)
    for name, row in list(rows.items()):
        if row.seconds(1) < LEAST_SHARE_OF_A_ROW * (ended - began):
            small.stages += rows.pop(name).stages
    shards = [shard for machine in machines for shard in machine.shards]
    for stamp in {shard.stamp for shard in shards if shard.ended - shard.began > 1}:
        own = [shard for shard in shards if shard.stamp == stamp]
        span = Span(stamp, "", min(shard.began for shard in own), max(shard.ended for shard in own))
        if span.ended > max([0, *(stage.ended for stage in spans if stage.stamp == stamp)]) + 1:
            beside.stages.append(stage_of(span, machines))
    return [row for row in (*rows.values(), small, between, beside) if row.stages]


def core_seconds(machine: Machine, spans: Spans) -> dict[str, float]:
    """By SHARES. Sheaf's own code computes, and all else that keeps a core busy counts as sending. The idle time is
    dealt out by what the walkers slept for. Where fewer had tasks than there are cores, the rest waited for their job
    to commit, or for work."""
    cores, waits = total_of([machine.hardware], spans), total_of(machine.waits, spans)
    compute = min(cores["busy"], sum(n for key, n in cores.items() if key.startswith("sheaf") and key.endswith("user")))
    weights = {name: waits[name] for name in ("source", "window", "store", "other")}
    unused = max(0, sum(cores[name] for name in ("busy", "idle", "disk", "stolen")) - waits["with tasks"])
    held = waits["job with a shard"] / (waits["job with a shard"] + waits["job without"] or 1)
    weights |= {"commit": unused * held, "no work": unused * (1 - held)}
    return {"compute": compute, "send": cores["busy"] - compute, "disk": cores["disk"], "stolen": cores["stolen"],
            **{name: cores["idle"] * weight / (sum(weights.values()) or 1) for name, weight in weights.items()}}


def shares_of(machines: list[Machine], spans: Spans) -> dict[str, float]:
    each = [core_seconds(machine, spans) for machine in machines]
    sums = {name: sum(seconds[name] for seconds in each) for name in SHARES}
    return {name: seconds / (sum(sums.values()) or 1) for name, seconds in sums.items()}


def busy_share(machine: Machine, spans: Spans, *kinds: str) -> float:
    cores = total_of([machine.hardware], spans)
    return sum(cores[kind] for kind in kinds) / (sum(cores[name] for name in ("busy", "idle", "disk", "stolen")) or 1)


def percentile_ms(counts: Amounts, activity: str, share: float) -> float:
    buckets = sorted((bucket, count) for (name, bucket), count in counts.items() if name == activity and count)
    # Rounding must not leave a rest after the last bucket.
    left = share * sum(count for _, count in buckets) * (1 - 1e-12)
    for bucket, count in buckets:
        if (left := left - count) <= 0:
            return math.pow(2, (bucket + 0.5) / 4) / 1e3
    return 0


def number(value: float) -> str:
    return f"{value:,.0f}" if value >= 10 else f"{value:.1f}"


def percent(share: float) -> str:
    return f"{100 * share:.0f}" if share >= 0.005 else ""


def print_table(title: str, heads: tuple[str, ...], rows: list[list[str]]) -> None:
    print(f"\n{title}\n")
    for cells in (list(heads), ["---"] * len(heads), *rows):
        print("|", " | ".join(cells), "|")


def describe_last(row: Row, machines: list[Machine]) -> list[str]:
    """Of the time that the stage had its longest tail."""
    stage = max(row.stages, key=lambda stage: stage.mark(1) - stage.mark(0.5))
    last, whole, tail = stage.finished[-1][1], [(stage.span.began, stage.mark(1))], [(stage.mark(0.5), stage.mark(1))]
    shard = max((shard for shard in last.shards if shard.stamp == stage.span.stamp and shard.began < stage.mark(1)),
                key=lambda shard: shard.ended)
    compute = {machine: core_seconds(machine, whole)["compute"] for machine in machines}
    doing = sorted(shares_of([last], tail).items(), key=lambda pair: -pair[1])[:2]
    return [row.name, last.name, f"{shard.name} at {number(max(0, shard.began - stage.span.began))} s",
            number(compute[last] / (statistics.mean(compute.values()) or 1)),
            percent(busy_share(last, whole, "stolen")),
            number(total_of(last.waits, tail)["tasks"] / (tail[0][1] - tail[0][0])),
            number(percentile_ms(total_of(last.latencies, tail), "task", 1) / 1e3),
            ", ".join(f"{name} {percent(share)}%" for name, share in doing if percent(share))]


def print_limits(options: argparse.Namespace, summary: Line, capacity: float, machines: list[Machine],
                 whole: Spans) -> None:
    files, changes = options.files, options.changes
    catalog = files * floor.CATALOG_BYTES_FOR_A_FILE
    operations = floor.night_operations(files, changes) if changes else floor.full_operations(files)
    written = (changes or files) * (floor.CONTENT_BYTES_FOR_A_FILE + 2 * floor.CATALOG_BYTES_FOR_A_FILE)
    # A night must read the rolling rescan's share.
    read = catalog / 6 if changes else 0
    limits = {f"Source: {operations / 1e6:,.0f} million operations at {capacity / 1e6:.1f} million a second":
              operations / capacity,
              f"Store and links: {written / 1e9:.1f} GB written at {options.put_rate} GB/s, and {read / 1e9:.1f} GB "
              f"read at {options.get_rate}": (written / options.put_rate + read / options.get_rate) / 1e9}
    cores = total_of([machine.hardware for machine in machines], whole)
    busy = cores["busy"] / sum(cores[name] for name in ("busy", "idle", "disk", "stolen"))
    seconds, limit = summary["seconds"], max(limits.values())
    print_table(f"It took **{number(seconds)} s, which is {seconds / limit:.2f} times the limit**.",
                ("Limit", "Seconds"),
                [*([name, number(least)] for name, least in limits.items()),
                 ["Not a limit: the cores of Sheaf's machines, for what they did in this run", number(busy * seconds)]])
    peaks: defaultdict[str, int] = defaultdict(int)
    for role, size in (pair for machine in machines for _, sample in machine.peaks for pair in sample.items()):
        peaks[role] = max(peaks[role], size)
    read_gb, written_gb = (sum(stage[name] for stage in summary["stages"]) / 1e9
                           for name in ("read_bytes", "written_bytes"))
    print(f"\nIt read {number(read_gb)} GB from the store and wrote {number(written_gb)}. Peak MiB:",
          ", ".join(f"{role} {size}" for role, size in sorted(peaks.items()) if role.startswith("sheaf")) + ".")


def print_stages(rows: list[Row], summary: Line, machines: list[Machine], servers: list[Machine],
                 source: Series) -> None:
    print_table("Seconds until half, 90% and all of the machines had finished, and % of their cores up to the 90%.",
                ("Stage", "Half", "90%", "Last", *(name.capitalize() for name in SHARES)),
                [[row.name, *(number(row.seconds(share)) for share in (0.5, 0.9, 1)),
                  *map(percent, shares_of(machines, row.spans(0.9)).values())] for row in rows])

    def requests_and_servers(row: Row) -> list[str]:
        counts = total_of([series for machine in machines for series in machine.latencies], row.spans())
        mds = [seconds / row.seconds(1) for seconds in total_of([source], row.spans()).values()] or [0]
        cores = [busy_share(server, row.spans(), "busy", "stolen") for server in servers] or [0]
        disks = [busy_share(server, row.spans(), "disk") for server in servers] or [0]
        cost = next((stage for stage in summary["stages"] if stage["name"] == row.name), None)
        return [row.name, *("; ".join(number(percentile_ms(counts, name, share)) for share in (0.5, 0.99))
                            if percentile_ms(counts, name, 1) else "" for name in REQUESTS),
                *(f"{statistics.mean(each):.0%}; {max(each):.0%}" for each in (mds, cores, disks)),
                f"{number(cost['read_bytes'] / 1e9)}; {number(cost['written_bytes'] / 1e9)}" if cost else ""]

    print_table("Milliseconds of the median request; of the 99th percentile. How busy the mean server was; the most.",
                ("Stage", "Metadata", "Data", "Store read", "Store write", "Ledger", "Task", "Source's slots",
                 "Servers' cores", "Servers' disks", "GB read; written"), list(map(requests_and_servers, rows)))
    print_table("The last machine, and what it did once half had finished.",
                ("Stage", "Machine", "Its last shard", "Its CPU over the mean", "% stolen", "Tasks under way",
                 "Longest task, s", "Its cores"),
                [describe_last(row, machines) for row in rows if row.seconds(1) - row.seconds(0.5) > 0.5])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path, help="of sheaf backup --json")
    parser.add_argument("folders", type=Path, nargs="+", help="one for each machine, named after it")
    parser.add_argument("--files", type=int, required=True, help="in the tree, which are tiny")
    parser.add_argument("--changes", type=int, default=0, help="since the night before; none for a full backup")
    parser.add_argument("--put-rate", type=float, required=True, help="GB/s, by bench/site.sh put")
    parser.add_argument("--get-rate", type=float, required=True, help="GB/s, by bench/site.sh get")
    options = parser.parse_args()
    summary = next(line for line in lines_of(options.output) if line["type"] == "summary")
    everyone = list(map(Machine, options.folders))
    machines = [machine for machine in everyone if machine.waits]
    servers = [machine for machine in everyone if not machine.waits]
    source, capacity = source_series(next(path for folder in options.folders for path in folder.glob("source.jsonl*")))
    ended = max(series.ends[-1] for machine in machines for series in machine.waits if series.ends)
    began = ended - summary["seconds"]
    print_limits(options, summary, capacity, machines, [(began, ended)])
    print_stages(rows_of(machines, began, ended), summary, machines, servers, source)


if __name__ == "__main__":
    main()
