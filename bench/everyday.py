"""The commands that users call, beside restic's, in seconds. All lies in memory, and output is thrown away."""

import json
import multiprocessing
import shlex
import signal
import subprocess
from pathlib import Path

from harness import MOST_SECONDS, Bench, Figures, run, timed, wait_until
from large import make_file
from programs import BIN, PASSWORD, environment
from rates import in_memory

# Sheaf's arguments and restic's. FIRST and LAST are the two snapshots.
COMMANDS = {
    "restore": ("restore latest out", "restore latest -t out"),
    "copy": ("copy --to copy", "-r copy copy --from-repo repo"),
    "check": ("check", "check"),
    "read_data": ("check --read-data", "check --read-data"),
    "find": ("find latest --name '*7.h'", "find -s latest '*7.h'"),
    "du": ("du latest", "stats latest"),
    "diff": ("diff FIRST LAST", "diff FIRST LAST"),
    "ls": ("ls latest -lR", "ls -l latest"),
    "dump": ("dump latest", "dump latest /"),
}


def time_commands(source: Path, folder: Path, is_restic: bool) -> Figures:
    program = ["restic", "-o", "local.connections=32"] if is_restic else [str(BIN / "sheaf")]
    env = {"XDG_CACHE_HOME": str(folder / "cache"), "TMPDIR": str(folder), "RESTIC_FROM_PASSWORD": PASSWORD}
    for tool in ("SHEAF", "RESTIC"):
        env |= {f"{tool}_REPOSITORY": str(folder / "repo"), f"{tool}_PASSWORD": PASSWORD}

    def start(*arguments: str) -> subprocess.Popen[bytes]:
        return subprocess.Popen([*program, "--quiet", *arguments], env=environment(env), cwd=folder,
                                stdout=subprocess.DEVNULL)

    def call(line: str) -> None:
        assert start(*(names.get(word, word) for word in shlex.split(line))).wait() == 0, line

    def back_up() -> str:
        lines = run(*program, "backup", ".", "--json", "--quiet", env=env, cwd=source, timeout=MOST_SECONDS).out
        return str(json.loads(lines.splitlines()[-1])["snapshot_id" if is_restic else "snapshot"])

    def read_mount() -> None:
        top = folder / "mount" / ("snapshots/latest" if is_restic else "latest")
        wait_until(top.exists, "the mount")
        run("bash", "-o", "pipefail", "-c", "tar -c -b 2048 . | cat >/dev/null", cwd=top, timeout=MOST_SECONDS)

    for repository in ("repo", "copy"):
        run(*program, "-r", folder / repository, "init", env=env)
    names = {"FIRST": back_up()}
    run(BIN / "bare", "change", source)
    names["LAST"] = back_up()
    figures = {name: timed(lambda: call(lines[is_restic])) for name, lines in COMMANDS.items()}
    assert run(BIN / "bare", "digest", source).out == run(BIN / "bare", "digest", folder / "out").out
    if not is_restic:
        figures["verify"] = timed(lambda: call("verify latest"))
    (folder / "mount").mkdir()
    with start("mount", "mount") as mount:
        try:
            return figures | {"mount": timed(read_mount)}
        finally:
            mount.send_signal(signal.SIGINT)


def beside_restic(source: Path) -> Figures:
    figures: Figures = {}
    for prefix in ("", "restic_"):
        with in_memory() as folder:
            figures |= {prefix + name: value for name, value in time_commands(source, folder, bool(prefix)).items()}
    return figures


def commands_small(bench: Bench) -> Figures:
    """Each command, and restic's, on a copy of /usr/include."""
    with in_memory() as source:
        for copy in range(bench.scaled(1)):
            run("cp", "-a", "/usr/include", source / str(copy))
        return beside_restic(source)


def commands_large(bench: Bench) -> Figures:
    """The same on four files of 512 MiB that compress 2:1."""
    with in_memory() as source, multiprocessing.Pool() as pool:
        pool.starmap(make_file, [(source / str(number), 512 << 20, True) for number in range(bench.scaled(4))])
        return beside_restic(source)


BENCHMARKS = (commands_small, commands_large)
