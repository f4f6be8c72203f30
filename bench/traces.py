"""Reads what SHEAF_TRACE and bench/sample_machine.py have recorded on one machine."""

import bisect
import contextlib
import gzip
import json
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Iterator

Line = dict[str, Any]
Amounts = defaultdict[Any, float]
# A walker that sleeps with several of these under way is taken to wait for the first.
WAITS = {"backlog": "store", "window": "window", "source": "source", "store_read": "store", "store_write": "store",
         "task": "other"}


def lines_of(path: Path) -> Iterator[Line]:
    with (gzip.open(path) if path.suffix == ".gz" else path.open("rb")) as file:
        for line in file:
            # A process may have been killed in the middle of one.
            with contextlib.suppress(json.JSONDecodeError):
                yield json.loads(line)


class Series:
    """Amounts, each of which has come about evenly between two times."""

    def __init__(self) -> None:
        self.ends: list[float] = []
        self.samples: list[tuple[float, dict[Any, float]]] = []

    def add(self, began: float, ended: float, amounts: dict[Any, float]) -> None:
        self.ends.append(ended)
        # Two samples may fall into one millisecond.
        self.samples.append((min(began, ended - 1e-3), amounts))

    def add_to(self, total: Amounts, began: float, ended: float) -> Amounts:
        for i in range(bisect.bisect(self.ends, began), len(self.ends)):
            start, amounts = self.samples[i]
            if start >= ended:
                break
            share = (min(ended, self.ends[i]) - max(began, start)) / (self.ends[i] - start)
            for key, amount in amounts.items():
                total[key] += share * amount
        return total


@dataclass
class Span:
    stamp: int
    name: str  # of a stage; or how the job came by a shard
    began: float
    ended: float


class Machine:
    def __init__(self, folder: Path) -> None:
        self.name = folder.name
        self.stages: list[Span] = []
        self.shards: list[Span] = []
        self.hardware = Series()
        self.peaks: list[tuple[float, dict[str, int]]] = []
        self.waits: list[Series] = []  # for each process: seconds, by what it waited for
        self.latencies: list[Series] = []  # likewise: counts, by activity and bucket
        for path in folder.glob("machine.jsonl*"):
            samples = list(lines_of(path))
            for before, sample in zip(samples, samples[1:]):
                self.hardware.add(before["time"], sample["time"], sample["gains"])
                self.peaks.append((sample["time"], sample["peak_MiB"]))
        for path in [*folder.glob("job-*"), *folder.glob("walker-*")]:
            self.read_trace(list(lines_of(path)))

    def read_trace(self, lines: list[Line]) -> None:
        if not lines:
            return
        names, is_job, last = lines[0]["activities"], lines[0]["role"] == "job", lines[0]["time"]
        waits, latencies = Series(), Series()
        begun: defaultdict[tuple[str, int], list[Span]] = defaultdict(list)
        for line in lines[1:]:
            event = line.get("event")
            if event in ("stage", "shard"):
                span = Span(line["stamp"], line["name"], line["time"], lines[-1]["time"])
                (self.stages if event == "stage" else self.shards).append(span)
                begun[event, span.stamp].append(span)
            elif event in ("stage ends", "shard ends"):
                begun[event.split()[0], line["stamp"]].pop().ended = line["time"]
            elif not event:
                seconds: Amounts = defaultdict(float)
                for bits, microseconds in line["slept_us"]:
                    under_way = {name for bit, name in enumerate(names) if bits >> bit & 1}
                    if is_job:
                        seconds["job with a shard" if "shard" in under_way else "job without"] += microseconds / 1e6
                    else:
                        seconds[next((WAITS[name] for name in WAITS if name in under_way), "")] += microseconds / 1e6
                if not is_job:
                    seconds["with tasks"] = line["time"] - last - seconds.pop("", 0)
                    seconds["tasks"] = line["under_way"][names.index("task")] * (line["time"] - last)
                waits.add(last, line["time"], seconds)
                latencies.add(last, line["time"], {(names[name], bucket): n for name, bucket, n in line["latencies"]})
                last = line["time"]
        self.waits.append(waits)
        self.latencies.append(latencies)


def total_of(series: list[Series], spans: list[tuple[float, float]]) -> Amounts:
    total: Amounts = defaultdict(float)
    for each in series:
        for began, ended in spans:
            each.add_to(total, began, ended)
    return total


def source_series(path: Path) -> tuple[Series, float]:
    """The busy seconds of each metadata server, and how many operations all can do in a second."""
    series = Series()
    samples = [line for line in lines_of(path) if line["busy_seconds"]]
    for before, sample in zip(samples, samples[1:]):
        series.add(before["time"], sample["time"], {name: max(0, seconds - before["busy_seconds"].get(name, seconds))
                                                    for name, seconds in sample["busy_seconds"].items()})
    return series, max(sample["capacity"] for sample in samples)
