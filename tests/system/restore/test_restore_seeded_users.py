"""Random users around restores that are stopped at random. SHEAF_SEEDS sets how many seeds run."""

import itertools
import os
import random
import shutil
import signal

import pytest

from kernel import needs_strace
from mounts import Local, Overlay, needs_root
from programs import run, wait_until
from restore.scenes import ONE, killed_at, readable
from restore.test_restore_seeded import SEEDS, survey
from trees import write

pytestmark = needs_root
DIRECTORIES = ["a", "a/s", "a/s/t", "b", "b/s", "c"]
FILES = [f"{directory}/{name}" for directory in DIRECTORIES for name in "fg"]


def contents(top):
    return {path: path.read_bytes() for path in top.rglob("[fg]") if ".sheaf-" not in str(path)}


class Movers:
    """Each of their files has bytes of its own. What they write or move after the beginning is theirs."""

    def __init__(self, top, chance):
        self.top, self.home, self.chance, self.numbers = top, top / "site/home", chance, itertools.count()
        for site, path in itertools.product(["site", *(f"spare{number}" for number in range(4))], FILES):
            self.write(top / site / "home" / path)
        self.at_first, self.spares, self.theirs, self.touched = contents(top), sorted(top.glob("spare*")), set(), set()

    def write(self, path):
        write(path, b"version %d" % next(self.numbers))

    def work(self):
        how = self.chance.choice(["edit", "replace", "put aside", "swap", "swap", "swap, and set the time back"])
        path = self.chance.choice(FILES if how in ("edit", "replace") else ["..", ".", *DIRECTORIES])
        here, spare = (self.home / path).resolve(), (self.spares.pop() / "home" / path).resolve()
        print(" ", how, path)
        if not here.exists():
            return
        self.touched.add(path.split("/")[0])
        before = here.parent.stat()
        (aside := self.top / f"aside{next(self.numbers)}").mkdir()
        if how == "edit":
            self.theirs.discard(here.read_bytes())
        self.write(here) if how == "edit" else here.rename(aside / here.name)
        if how not in ("edit", "put aside"):
            spare.rename(here)
        if how.endswith("back"):
            os.utime(here.parent, ns=(before.st_atime_ns, before.st_mtime_ns))
        self.theirs |= {text for path, text in contents(self.top).items()
                        if text.startswith(b"version") and self.at_first.get(path) != text}


def stop_at_random(repo, command, env, chance):
    """Whether the restore is still open."""
    restore, lines = repo.start(*command, env=env), chance.choice([1, 1, 2, 3, 5, 9, 14])
    wait_until(lambda: not restore.running() or len(restore.lines("checkpoint")) >= lines, "a checkpoint")
    if chance.random() < 0.3:
        restore.process.send_signal(signal.SIGINT)
        restore.wait(code=None)
    restore.kill()
    return not [line for line in restore.lines("summary") if line["verdict"] != "incomplete"]


@pytest.mark.parametrize("seed", SEEDS)
def test_nothing_is_replaced_that_users_have_written_or_moved_since_the_beginning(repo, owned, tmp_path, seed):
    for path in FILES:
        write(tmp_path / "source" / path, b"saved")
    snapshot = repo.backup(tmp_path / "source", *ONE)["snapshot"]
    plain = owned(Local, "tmpfs").path
    tops = [plain, plain, owned(Overlay, plain / "layers").path]
    spellings = [(), ("--in-order", write(tmp_path / "order", b"a/s\nb\n")), ("--exclude", "*.tmp"),
                 ("--path", "a", "--path", "b", "--path", "c")]
    for turn in range(4):
        chance = random.Random(f"{seed} {turn}")
        users = Movers(chance.choice(tops) / f"turn{turn}", chance)
        scratch, spelling, env = tmp_path / f"scratch{turn}", chance.choice(spellings), {}
        command = ("restore", "latest", users.home, "--overwrite", "if-changed", "--scratch", scratch, *ONE)
        for stop in range(2):
            print(users.top, spelling)
            if not stop_at_random(repo, (*command, *spelling), env, chance):
                break
            for _ in range(chance.randint(1, 2)):
                users.work()
            elsewhere = chance.sample(["cache", "scratch", "spelling"], 2)
            print("  goes on with another", elsewhere)
            env = {"XDG_CACHE_HOME": str(tmp_path / f"cache{turn}.{stop}")} if "cache" in elsewhere else env
            if "scratch" in elsewhere:
                shutil.rmtree(scratch)
            if "spelling" in elsewhere or stop == 1:
                spelling = chance.choice(spellings) if "spelling" in elsewhere else spelling
                result = repo(*command, *spelling, env=env, code=None)
                print(spelling, result.code, result.stderr)
                now = contents(users.top)
                assert users.theirs <= set(now.values()) and result.code in (0, 3)
                wrong = {path.split("/")[0] for path in FILES if now.get(users.home / path) != b"saved"}
                assert wrong <= users.touched or users.touched & {".", ".."}
                # What has been handed over is its users'.
                assert result.code == 3 or not wrong or "--in-order" in spelling
                break
        repo("hold", "--release", snapshot, code=None)


USERS, GROUPS = [5001, 5002, 5003], [6001, 6002]
LOGINS = [(5001, 6001), (5002, 6002), (5003, 6001, 6002), (5004, 6000), (5005, 6001)]


def draw_rights(path, chance):
    os.chown(path, chance.choice([0, *USERS]), chance.choice(GROUPS))
    is_directory = path.is_dir()
    path.chmod(chance.choice([0o755, 0o755, 0o700, 0o750, 0o2770, 0o711, 0o705] if is_directory else
                             [0o644, 0o644, 0o644, 0o640, 0o600, 0o604]))
    if chance.random() < 0.3:
        whom = chance.choice([f"u:{chance.choice(USERS)}", f"g:{chance.choice(GROUPS)}"])
        run("setfacl", "-m", f"{chance.choice(['', '', 'd:']) * is_directory}{whom}:{chance.choice(['-', 'rx'])}", path)


def disturb(home, chance):
    """No saved version stays in it. Of its directories, some are as they were, and some have any other rights."""
    for path in sorted(contents(home)):
        path.unlink()
        if chance.random() < 0.3:
            write(path, b"other")
    for path in (home / name for name in (*reversed(DIRECTORIES), ".")):
        fate = chance.choice(["stays", "stays", "stays", "other rights", "open", "goes", "made anew"])
        if fate in ("goes", "made anew"):
            shutil.rmtree(path)
        {"other rights": lambda: draw_rights(path, chance), "open": lambda: path.chmod(0o777),
         "made anew": path.mkdir}.get(fate, lambda: None)()


def versions_read(home, login):
    """A file's owner may always read it."""
    paths = [path for path in home.rglob("*") if path.is_file() and path.stat().st_uid != login[0]]
    return {path.read_bytes() for path in readable(paths, *login)}


FIRST_CALLS = ["mkdirat", "fchownat", "fchmod", "utimensat", "linkat", "syncfs"]
OTHER_CALLS = ["renameat,renameat2", "unlinkat", "fsetxattr,setxattr", "fremovexattr,removexattr", "pwrite64,pwritev"]


def stopped_restores(repo, words, turn, chance):
    """Yields None after each stop, and at last the result. The last two turns have checkpoints."""
    if turn >= 10:
        words = [*words, *ONE, "--max-rate", "1G"]
        for _ in range(2):
            print(turn, words, stop_at_random(repo, ("restore", *words), {}, chance))
            yield None
        yield repo.start("restore", *words).wait(code=None)
        return
    for call in (*chance.sample(FIRST_CALLS if turn < 8 else OTHER_CALLS, 2), None):
        kill = killed_at(call, chance.randint(1, 9))
        result = repo.start("restore", *words, prefix=kill if call else ()).wait(code=None)
        print(turn, words, kill[-1], result.code, result.lines("remark"), result.stderr)
        yield None if call else result


@needs_strace
@pytest.mark.parametrize("seed", SEEDS)
def test_nobody_ever_reads_a_version_that_the_source_kept_from_them(repo, owned, open_folder, seed):
    chance = random.Random(seed)
    top = owned(Local, "tmpfs", open_folder / "top")
    home, original = top.path / "home", top.path / "original"
    try:
        for path in FILES:
            write(home / path, path.encode())
        os.link(home / "a/s/f", home / "b/s/f.link")
        for path in (*FILES, *DIRECTORIES, *(["."] if seed % 4 == 0 else [])):
            draw_rights(home / path, chance)
        repo.backup(home, *ONE)
        allowed = {login: versions_read(home, login) | {b"other"} for login in LOGINS}
        home.rename(original)
        for turn in range(12):
            words = ["latest", home]
            if turn > 0:
                run("cp", "-a", original, home)
                (home / "b/s/f.link").unlink()
                disturb(home, chance)
                path = chance.choice(DIRECTORIES + FILES[::2])
                words = chance.choice([words, words, [*words, "--path", path], [f"latest:{path}", home / path]])
                words += chance.choice([[], ["--overwrite", "if-changed"]])
            if turn == 11:
                words = ["latest", home, "--overwrite", "if-changed", "--in-order",
                         write(top.path / "order", path.encode())]
            for result in stopped_restores(repo, words, turn, chance):
                for login in LOGINS:
                    assert versions_read(home, login) <= allowed[login], login
            if turn == 0 or words[2:3] == ["--overwrite"] and words[0] == "latest":
                assert result.code == 0 and survey(home)[0] == survey(original)[0], result.lines("remark")
            shutil.rmtree(home, ignore_errors=True)
    finally:
        top.stop()
