"""Every command with default settings, beside restic's, in seconds. All lies in memory, and output is thrown away.

The repository has a full backup, and a night that changed 1% of the files. With --against, another build of Sheaf takes
turns too. SHEAF_TOOLS="sheaf restic" runs only those.
"""

import contextlib
import json
import multiprocessing
import os
import shlex
import signal
import subprocess
import time
from pathlib import Path
from typing import Callable, Iterator

from harness import MOST_SECONDS, Bench, Figures, run, simfs, timed, wait_until
from large import YOUNG_SECONDS, make_file
from programs import BIN, PASSWORD, Background, environment, words
from rates import in_memory

# Sheaf's arguments, and restic's where it has the command. FIRST and LAST are the snapshots.
Commands = dict[str, tuple[str, str]]
READING: Commands = {
    "generate": ("generate bash", "generate --bash-completion completion"),
    "snapshots": ("snapshots", "snapshots"),
    "set": ("set", ""),
    "hold": ("hold LAST --reason audit", ""),
    "receipts": ("receipts", ""),
    "metrics": ("metrics", ""),
    "projects": ("projects --all", ""),
    "skipped": ("skipped latest", ""),
    "explain": ("explain FILE", ""),
    "versions": ("versions FILE", "find FILE"),
    "ls": ("ls latest DIRECTORY -l", "ls -l latest DIRECTORY"),
    "dump_file": ("dump latest FILE", "dump latest FILE"),
    "restore_file": ("restore latest one --path FILE --no-layouts", "restore latest -t one --include FILE"),
    "ls_all": ("ls latest -lR", "ls -l latest"),
    "find": ("find latest --name '*7.h'", "find -s latest '*7.h'"),
    "du": ("du latest", "stats latest"),
    "report": ("report latest --output -", ""),
    "diff": ("diff FIRST LAST", "diff FIRST LAST"),
    "verify": ("verify latest", ""),
    "check": ("check", "check"),
    "read_data": ("check --read-data", "check --read-data"),
    "copy": ("copy --to copy", "-r copy copy --from-repo repo"),
    "dump": ("dump latest", "dump latest /"),
}
RESTORING: Commands = {"restore": ("restore latest out", "restore latest -t out")}
CHANGING: Commands = {
    "forget": ("forget FIRST", "forget FIRST"),
    "prune": ("prune --max-unused 0", "prune --max-unused 0"),
    "erase": ("erase --source tree --path FILE --reason asked --keep-elsewhere", "rewrite --forget --exclude FILE"),
    "release": ("release SOURCE --name tree", ""),
    "rebuild_ledger": ("rebuild-ledger --ledger ledger", ""),
    # Last, since each later command would try both keys.
    "key": ("--ledger ledger key add --new-password-file password", "key add --new-password-file password"),
}


class Tool:
    """Sheaf or restic, with a new repository in `folder`."""

    def __init__(self, program: list[object], folder: Path, source: object) -> None:
        self.program, self.folder, self.source = program, folder, source
        self.is_restic = program[0] == "restic"
        self.env = {"XDG_CACHE_HOME": str(folder / "cache"), "TMPDIR": str(folder), "RESTIC_FROM_PASSWORD": PASSWORD}
        for tool in ("SHEAF", "RESTIC"):
            self.env |= {f"{tool}_REPOSITORY": str(folder / "repo"), f"{tool}_PASSWORD": PASSWORD}
        self.names = {"SOURCE": str(source)}
        self.figures: Figures = {}
        (folder / "password").write_text("another")
        (folder / "password").chmod(0o600)
        run(*program, "-r", folder / "copy", "init", env=self.env)
        self.time("init", "init")

    def start(self, line: str) -> subprocess.Popen[bytes]:
        arguments = (self.names.get(word, word) for word in shlex.split(line))
        with (self.folder / "errors").open("wb") as errors:
            return subprocess.Popen(words([*self.program, "--quiet", *arguments]), env=environment(self.env),
                                    cwd=self.folder, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=errors)

    def time(self, name: str, line: str) -> None:
        started = time.monotonic()
        assert self.start(line).wait() == 0, (line, (self.folder / "errors").read_bytes()[-500:])
        self.figures[name] = time.monotonic() - started

    def time_all(self, commands: Commands) -> None:
        for name, lines in commands.items():
            if lines[self.is_restic]:
                self.time(name, lines[self.is_restic])

    def back_up(self, name: str) -> str:
        arguments = ["."] if self.is_restic else [str(self.source), "--name", "tree"]
        cwd = self.source if self.is_restic else None
        started = time.monotonic()
        out = run(*self.program, "backup", *arguments, "--json", "-q", env=self.env, cwd=cwd, timeout=MOST_SECONDS).out
        self.figures[name] = time.monotonic() - started
        return str(json.loads(out.splitlines()[-1])["snapshot_id" if self.is_restic else "snapshot"])

    def choose(self, file: str) -> None:
        self.names |= {"FILE": file, "DIRECTORY": os.path.dirname(file)}

    @contextlib.contextmanager
    def mounted(self) -> Iterator[Path]:
        """Also times the way to one file's bytes."""
        (self.folder / "mount").mkdir()
        top = self.folder / "mount" / ("snapshots/latest" if self.is_restic else "latest")
        started = time.monotonic()
        with self.start("mount mount") as mount:
            try:
                wait_until(top.exists, "the mount")
                subprocess.run(["cat", f"{top}{self.names['FILE']}"], stdout=subprocess.DEVNULL, check=True)
                self.figures["mount"] = time.monotonic() - started
                yield top
            finally:
                mount.send_signal(signal.SIGINT)

    def time_beside_open_run(self) -> None:
        command = [*self.program, "backup", self.source, "--name", "capped", "--max-rate", "1M", "--json"]
        backup = Background(command, self.folder / "capped", self.env)
        try:
            backup.wait_for("checkpoint")
            self.time("status", "status")
            self.time("limit", "limit --max-rate 2M")
            backup.process.send_signal(signal.SIGINT)
            backup.wait(code=None)
            self.time("abort", "abort")
        finally:
            backup.kill()


def for_each_tool(bench: Bench, source: object, measure: Callable[[Tool], None]) -> Figures:
    programs: dict[str, list[object]] = {"sheaf": [BIN / "sheaf"]}
    if bench.against:
        programs["other"] = [bench.against / "sheaf"]
    if isinstance(source, Path):
        programs["restic"] = ["restic", "-o", "local.connections=32"]
    figures: Figures = {}
    for name, program in programs.items():
        if name in os.environ.get("SHEAF_TOOLS", name).split():
            with in_memory() as folder:
                measure(tool := Tool(program, folder, source))
            figures |= {f"{name}_{command}": seconds for command, seconds in tool.figures.items()}
    return figures


def on_tree(bench: Bench, source: Path, read_mount: bool) -> Figures:
    files = run("find", source, "-type", "f", "-printf", "/%P\\0").stdout.split("\0")
    deepest = max(files, key=lambda path: (path.count("/"), path))
    time.sleep(YOUNG_SECONDS)

    def measure(tool: Tool) -> None:
        tool.names["FIRST"] = tool.back_up("backup")
        run(BIN / "bare", "change", source)
        tool.names["LAST"] = tool.back_up("night")
        tool.choose(deepest)
        tool.time_all(READING | RESTORING)
        assert run(BIN / "bare", "digest", source).out == run(BIN / "bare", "digest", tool.folder / "out").out
        with tool.mounted() as top:
            if read_mount:
                tool.figures["mount_tar"] = timed(lambda: run(
                    "bash", "-o", "pipefail", "-c", "tar -c -b 2048 . | cat >/dev/null", cwd=top, timeout=MOST_SECONDS))
        change_repository(tool)

    return for_each_tool(bench, source, measure)


def change_repository(tool: Tool) -> None:
    if not tool.is_restic:
        tool.time_beside_open_run()
        assert tool.start("hold LAST --release").wait() == 0
    tool.time_all(CHANGING)


def commands_small(bench: Bench) -> Figures:
    """Each command, and restic's, on a copy of /usr/include."""
    with in_memory() as source:
        for copy in range(bench.scaled(1)):
            run("cp", "-a", "/usr/include", source / str(copy))
        return on_tree(bench, source, read_mount=True)


def commands_many(bench: Bench) -> Figures:
    """The same on 300,000 files of up to 1 KiB."""
    with in_memory() as source:
        run(BIN / "bare", "make", source, bench.scaled(300_000), "tiny", timeout=MOST_SECONDS)
        return on_tree(bench, source, read_mount=False)


def commands_large(bench: Bench) -> Figures:
    """The same on four files of 512 MiB that compress 2:1."""
    with in_memory() as source, multiprocessing.Pool() as pool:
        pool.starmap(make_file, [(source / str(number), 512 << 20, True) for number in range(bench.scaled(4))])
        return on_tree(bench, source, read_mount=True)


def commands_catalog(bench: Bench) -> Figures:
    """Sheaf's alone, on 10 million tiny files from simfs://. The whole is not restored."""
    files = bench.scaled(10_000_000)

    def measure(tool: Tool) -> None:
        tool.names["FIRST"] = tool.back_up("backup")
        simfs("churn", tool.source, "--files", files // 100)
        tool.names["LAST"] = tool.back_up("night")
        found = run(*tool.program, "find", "latest", "-0", "--type", "f", "--name", "*7.json", env=tool.env).stdout
        tool.choose("/" + max(found.split("\0"), key=lambda path: (path.count("/"), path)).lstrip("/"))
        tool.time_all(READING)
        with tool.mounted():
            pass
        change_repository(tool)

    with bench.cluster("--files", files, "--sizes", "tiny") as source:
        return for_each_tool(bench, source, measure)


BENCHMARKS = (commands_small, commands_many, commands_large, commands_catalog)
