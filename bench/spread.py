"""What more walkers cost the store, on the same work."""

from collections import Counter

from harness import Bench, Figures, Sheaf, Site

from faulty_proxy import FaultyProxy
from servers import Minio


def requests_of(bench: Bench, jobs: int) -> Counter[str]:
    """By method and folder. A proxy counts them."""
    with bench.scratch() as folder, bench.cluster("--files", bench.scaled(3_000_000), "--sizes", "tiny") as source:
        store = Minio(folder / "minio")
        proxy = FaultyProxy(folder, store.address, lambda number, method: None)
        try:
            repo = Sheaf(folder, f"s3:http://{proxy.address}/sheaf/repo", store.env)
            repo("init", "--ledger", folder / "ledger")
            proxy.requests.clear()
            site = Site(source, repo, bench.judged)
            site.backup("--greedy", "--jobs", jobs, "--walkers", 8, judge=False)
            counts = Counter(f"{method}_{(path.partition('?')[0].split('/') + ['list'] * 2)[3]}"
                             for method, path, _ in proxy.requests)
            site.judge()
            return counts
        finally:
            proxy.stop()
            store.stop()


def requests(bench: Bench) -> Figures:
    """The requests to MinIO of a backup of 3 million tiny files, with 8 walkers and with 256."""
    few, many = requests_of(bench, 1), requests_of(bench, 32)
    kinds = ("PUT_packs", "PUT_segments", "PUT_runs", "GET_segments", "GET_runs", "DELETE_runs")
    return {"8": few.total(), "256": many.total(), "ratio": many.total() / few.total(),
            **{f"{walkers}_{kind}": counts[kind] for walkers, counts in ((8, few), (256, many)) for kind in kinds}}


BENCHMARKS = (requests,)
