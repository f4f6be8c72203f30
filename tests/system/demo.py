"""`./dev demo`: two nights of a simulated filesystem and a restore, each checked against ground truth."""

import contextlib
import os
import shlex
import signal
import sys
import tempfile
import time
from pathlib import Path

from programs import Background, Line, Sheaf, Simfs, simfs, wait_until, words

CORES = len(os.sched_getaffinity(0))
FILES = min(max(60_000 * CORES, 200_000), 1_500_000)
CHANGES_A_SECOND = min(500 * CORES, 5000)
JOBS = ("--jobs", 4, "--walkers", max(CORES // 8, 1))


def heading(text: str) -> None:
    print(f"\n== {text}", flush=True)


def show(*command: object) -> None:
    print(f"$ {shlex.join(words(command))}", flush=True)


def kill_a_walker(backup: Background) -> None:
    backup.wait_for("progress", lambda line: bool(line["busy_walkers"]))
    victim = wait_until(lambda: backup.pids("walker"), "a walker")[0]
    show("kill", "-9", victim)
    with contextlib.suppress(ProcessLookupError):
        os.kill(victim, signal.SIGKILL)


def follow(command: Background) -> Line:
    """Prints a command's progress about once a second, and returns its summary."""
    seen, shown_at = 0, 0.0
    while True:
        running = command.running()
        for line in command.lines()[seen:]:
            seen += 1
            if line["type"] == "warning":
                print(f"   {line['message']}", flush=True)
            elif line["type"] == "progress" and line["seconds"] >= shown_at + 1:
                shown_at = line["seconds"]
                print(f"   {shown_at:5.1f} s  {line['phase']:<13} {line['saved']:>9,} files saved, "
                      f"{line['busy_walkers']} of {line['walkers']} walkers busy", flush=True)
        if not running:
            return command.wait().summary
        time.sleep(0.2)


def back_up(sheaf: Sheaf, source: Simfs, with_a_kill: bool = False) -> None:
    show("sheaf", "backup", source, *JOBS)
    backup = sheaf.start("backup", source, *JOBS)
    if with_a_kill:
        kill_a_walker(backup)
    summary = follow(backup)
    print(f"   {summary['verdict']} ({summary['mode']}): {summary['files']:,} files, "
          f"of which {summary['files_read']:,} were read, in {summary['seconds']:.1f} s; "
          f"{len(backup.lines('steal'))} steals between jobs")
    show("simfs", "judge", source)
    simfs("judge", source, env=sheaf.env)
    print("   the judge agrees: nothing is lost, doubled, torn or stale")


def demo(folder: Path, started: contextlib.ExitStack) -> None:
    def cluster(name: str, *options: object) -> Simfs:
        show("simfs", "up", folder / name, *options)
        made = Simfs(folder / name, *options)
        started.callback(made.stop)
        return made

    heading(f"A parallel filesystem of {FILES:,} files, and an encrypted repository")
    source = cluster("source", "--files", FILES, "--sizes", "tiny")
    sheaf = Sheaf(folder / "sheaf", folder / "repository")
    started.callback(sheaf.stop)
    show("sheaf", "init")
    sheaf("init")

    heading("A full backup, while users change files and rename directories, and a walker is killed")
    show("simfs", "churn", source, "--rate", CHANGES_A_SECOND)
    churn = source.start_churn("--seconds", 3600, "--rate", CHANGES_A_SECOND)
    back_up(sheaf, source, with_a_kill=True)

    heading("The users go home. An incremental finds their changes in the logs, without a walk")
    churn.process.terminate()
    churn.wait(code=None)
    back_up(sheaf, source)
    show("sheaf", "snapshots")
    print(sheaf("snapshots").stdout, end="")

    heading("A restore into an empty filesystem")
    target = cluster("target", "--preset", "empty")
    show("sheaf", "restore", "latest", target, *JOBS)
    follow(sheaf.start("restore", "latest", target, *JOBS))
    show("simfs", "diff", source, target)
    simfs("diff", source, target)
    print("   the same in bytes, metadata and striping layouts")


def main() -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    began = time.monotonic()
    with tempfile.TemporaryDirectory(prefix="sheaf-demo-") as folder, contextlib.ExitStack() as started:
        demo(Path(folder), started)
    heading(f"Done in {time.monotonic() - began:.0f} s. All servers are stopped, and their files removed")


if __name__ == "__main__":
    main()
