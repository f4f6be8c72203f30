"""What a run of many jobs asks of the store. With --against, another build takes turns."""

from harness import MOST_SECONDS, Bench, Figures, run, timed
from large import sink
from programs import BIN, PASSWORD
from rates import in_memory


def crowd_writes(bench: Bench) -> Figures:
    """1,000 jobs of one walker, capped to a minute's work, into an S3 sink: its requests that write."""
    figures: Figures = {}
    with bench.cluster("--files", bench.scaled(2_000_000), "--sizes", "tiny") as source:
        for name, programs in {**({"old": bench.against} if bench.against else {}), "sheaf": BIN}.items():
            with sink(bench) as store, in_memory() as folder:
                env = {"SHEAF_REPOSITORY": store, "SHEAF_PASSWORD": PASSWORD, "XDG_CACHE_HOME": str(folder),
                       "AWS_ACCESS_KEY_ID": "any", "AWS_SECRET_ACCESS_KEY": "any"}
                run(programs / "sheaf", "init", "--ledger", folder / "ledger", env=env)
                options = ("--jobs", bench.scaled(1000), "--walkers", 1, "--max-ops", bench.scaled(6000))
                figures[f"{name}_s"] = timed(
                    lambda: run(programs / "sheaf", "backup", source, *options, env=env, timeout=MOST_SECONDS))
                figures[f"{name}_writes"] = int(run("curl", "-fs", store.removeprefix("s3:") + "?writes=").stdout)
    return figures


BENCHMARKS = (crowd_writes,)
