"""Random trees, restored over randomly damaged and changed targets, with each rule and with kills.

The comparison shares nothing with Sheaf. SHEAF_SEEDS sets how many seeds run, from SHEAF_FIRST_SEED on.
"""

import contextlib
import hashlib
import os
import random
import shutil
import stat
import time
from collections import namedtuple

import pytest

from programs import run
from trees import MIB

FIRST_SEED = int(os.environ.get("SHEAF_FIRST_SEED", 1))
SEEDS = range(FIRST_SEED, FIRST_SEED + int(os.environ.get("SHEAF_SEEDS", 4)))
RULES = [None, "never", "if-newer", "if-changed", "always"]
ROOT = os.geteuid() == 0
EPOCH = 1_600_000_000 * 10**9

Entry = namedtuple("Entry", "kind mode owner mtime contents xattrs")


def survey(root):
    """Each path's Entry, and its inode."""
    entries, inodes = {}, {}
    for path in [root, *root.rglob("*")] if root.exists() else []:
        status, name = path.lstat(), os.path.relpath(path, root)
        kind = stat.S_IFMT(status.st_mode)
        contents = os.readlink(path) if kind == stat.S_IFLNK else None
        if kind == stat.S_IFREG:
            contents = hashlib.md5(path.read_bytes()).hexdigest()
        keys = os.listxattr(path, follow_symlinks=False)
        xattrs = {key: os.getxattr(path, key, follow_symlinks=False) for key in keys}
        entries[name] = Entry(kind, stat.S_IMODE(status.st_mode), (status.st_uid, status.st_gid), status.st_mtime_ns,
                              contents, xattrs)
        inodes[name] = status.st_ino
    return entries, inodes


def is_plain(path):
    return not path.is_symlink() and (path.is_file() or path.is_dir())


def decorate(path, chance):
    if ROOT and chance.random() < 0.3:
        os.chown(path, chance.randint(5001, 5003), chance.randint(5001, 5003), follow_symlinks=False)
    if is_plain(path):
        if chance.random() < 0.2:
            os.setxattr(path, f"user.{chance.randrange(3)}", chance.randbytes(9))
        if chance.random() < 0.08:
            kind = chance.choice(["", "d:"] if path.is_dir() else [""])
            run("setfacl", "-m", f"{kind}u:{chance.randint(1, 9)}:r", path)
        path.chmod(chance.choice([0o755, 0o700, 0o1700, 0o2775] if path.is_dir() else [0o644, 0o600, 0o4755, 0o660]))


def make_tree(root, chance):
    root.mkdir()
    directories, files = [root], []
    for number in range(60):
        path, roll = chance.choice(directories) / f"n{number}", chance.random()
        if roll < 0.2:
            path.mkdir()
            directories.append(path)
        elif roll < 0.35 and files:
            os.link(chance.choice(files), path, follow_symlinks=False)
        elif roll < 0.45 and files:
            run("cp", "-a", chance.choice(files), path)  # alike in everything, and another file
            files.append(path)
        else:
            if roll < 0.5:
                path.symlink_to(f"n{chance.randrange(60)}.nowhere")
            elif roll < 0.53:
                os.mkfifo(path)
            else:
                with path.open("wb") as file:
                    file.seek(chance.choice([0, 0, 0, 0, 70000, 9 * MIB]))
                    file.write(chance.randbytes(chance.choices([0, 30, 70000, 9 * MIB // 2], [2, 6, 4, 1])[0]))
            decorate(path, chance)
            os.utime(path, ns=(0, EPOCH + chance.randrange(3) * 10**9 + 5), follow_symlinks=False)
            files.append(path)
    # Enough work for a kill to fall into.
    for number in range(300):
        (chance.choice(directories) / f"filler{number}").write_bytes(chance.randbytes(100))
    for directory in directories:
        decorate(directory, chance)


def remove(path):
    shutil.rmtree(path) if path.is_dir() and not path.is_symlink() else path.unlink()


@contextlib.contextmanager
def same_time(path):
    mtime = path.lstat().st_mtime_ns
    yield
    os.utime(path, ns=(0, mtime), follow_symlinks=False)


def harm(path, others, chance):
    """Changes one entry, mostly in ways that a glance at its size and time does not show."""
    is_file = is_plain(path) and path.is_file()
    how = chance.choice(["remove", "remove", "rot", "rot", "cut", "split", "merge", "decorate", "strip", "touch",
                         "retype", "extra"])
    if how == "remove":
        remove(path)
    elif how in ("rot", "cut") and is_file and path.stat().st_size > 0:
        with same_time(path), path.open("r+b") as file:
            file.seek(chance.randrange(path.stat().st_size))
            file.write(b"?") if how == "rot" else file.truncate()
    elif how == "split" and is_file:
        run("cp", "-a", path, path.with_name("copy"))
        path.with_name("copy").rename(path)
    elif how == "merge" and is_file:
        twins = [other for other in others if is_plain(other) and other.is_file() and not other.samefile(path)
                 and other.stat().st_size == path.stat().st_size]
        if twins:
            path.unlink()
            os.link(chance.choice(twins), path)
    elif how == "decorate":
        decorate(path, chance)
        if ROOT and is_plain(path):
            os.setxattr(path, "trusted.extra", b"x")
    elif how == "strip":
        for key in os.listxattr(path, follow_symlinks=False):
            os.removexattr(path, key, follow_symlinks=False)
    elif how == "touch":
        shift = chance.choice([-1, 1, -10**10, 10**10])
        os.utime(path, ns=(0, path.lstat().st_mtime_ns + shift), follow_symlinks=False)
    elif how == "retype":
        remove(path)
        chance.choice([path.mkdir, path.touch, lambda: path.symlink_to("elsewhere")])()
    elif how == "extra":
        path.with_name(f"extra{chance.randrange(9)}").write_text("the user's")


def make_target(source, out, chance):
    start = chance.choice(["missing", "empty", "copy", "copy", "copy", "copy"])
    if start == "empty":
        out.mkdir()
        decorate(out, chance)
    if start == "copy":
        run("cp", "-a", source, out)
        paths = sorted(out.rglob("n*"))
        for path in chance.sample(paths, chance.choice([1, 2, 4, 20])):
            if os.path.lexists(path):
                harm(path, paths, chance)


def kill_at_work(repo, command, chance):
    """Whether the kill came before the end."""
    restore, checkpoints = repo.start(*command), chance.randint(1, 7)
    while restore.running() and len(restore.lines("checkpoint")) < checkpoints:
        time.sleep(0.001)
    time.sleep(chance.random() * 0.01)
    restore.kill()
    return restore.process.returncode < 0


def lose_what_is_not_handed_over(out, before, saved, chance):
    paths = sorted(path for path in out.rglob("[nf]*") if ".sheaf-" not in str(path))
    for path in chance.sample(paths, min(5, len(paths))):
        parent = os.path.relpath(path.parent, out)
        if parent not in before and saved[parent].mode != 0o1700 and os.path.lexists(path):
            if stat.S_IMODE(path.parent.stat().st_mode) == 0o1700:
                remove(path)


def rule_keeps(rule, saved, found):
    if saved.kind == found.kind == stat.S_IFDIR:
        return rule == "never"
    return rule == "never" or (rule == "if-newer" and (found.kind == stat.S_IFDIR or found.mtime >= saved.mtime))


def timeless(entry):
    return entry._replace(mtime=0) if entry.kind == stat.S_IFDIR else entry


def assert_success_is_true(rule, source, before, out, kept):
    (saved, saved_inodes), (now, inodes) = survey(source), survey(out)
    for path in kept:
        assert rule_keeps(rule, saved[path], before[path]) and timeless(now[path]) == timeless(before[path]), path
    hidden = tuple(f"{path}/" for path in kept if now[path].kind != stat.S_IFDIR)
    restored = [path for path in saved if path not in kept and not path.startswith(hidden)]
    assert {path: now.get(path) for path in restored} == {path: saved[path] for path in restored}
    pairs = {(saved_inodes[path], inodes[path]) for path in restored}
    assert len(pairs) == len({first for first, _ in pairs}) == len({second for _, second in pairs}), "links differ"
    assert now.keys() - saved.keys() == before.keys() - saved.keys()


def assert_each_difference_is_remarked(source, out, remarked):
    """A remark on a name that is no directory in the target covers all that the snapshot has below it."""
    saved, now = survey(source)[0], survey(out)[0]
    hidden = tuple(f"{path}/" for path in remarked if path not in now or now[path].kind != stat.S_IFDIR)
    plain = [path for path in saved if path not in remarked and not path.startswith(hidden)]
    assert {path: now.get(path) for path in plain} == {path: saved[path] for path in plain}


def has_obstacle(saved, before):
    """A directory is never replaced."""
    return any(before[path].kind == stat.S_IFDIR != saved[path].kind for path in saved.keys() & before.keys())


@pytest.mark.parametrize("seed", SEEDS)
def test_exit_code_0_means_no_difference_but_what_the_rule_keeps(repo, tmp_path, seed):
    chance = random.Random(seed)
    source, out = tmp_path / "source", tmp_path / "out"
    make_tree(source, chance)
    repo.backup(source, "--jobs", 1, "--walkers", 2)
    saved, kills, rounds = survey(source)[0], 0, 0
    while rounds < 2 * len(RULES) or kills == 0:
        rule, with_kills = RULES[rounds % len(RULES)], rounds >= len(RULES)
        chance = random.Random(f"{seed} {rounds}")
        rounds += 1
        shutil.rmtree(out, ignore_errors=True)
        make_target(source, out, chance)
        before = survey(out)[0]
        command = ["restore", "latest", out, *(["--overwrite", rule] if rule else [])]
        if with_kills:
            command += ["--jobs", 1, "--walkers", 2, "--checkpoint-interval", 0.01]
            for _ in range(chance.randint(1, 2)):
                if kill_at_work(repo, command, chance):
                    kills += 1
                    lose_what_is_not_handed_over(out, before, saved, chance)
        result = repo(*command, "--json", code=None)
        print(f"round {rounds}: {rule}, exit code {result.code}, {result.lines('remark')}, {result.stderr}")
        assert result.code in (0, 3)
        if result.code == 0:
            kept = {line["path"] or "." for line in result.lines("remark") if line["kind"] == "kept"}
            assert_success_is_true(rule, source, before, out, kept)
        else:
            assert_each_difference_is_remarked(source, out, {line["path"] or "." for line in result.lines("remark")})
        if result.code == 3 and rule in ("if-changed", "always") and not has_obstacle(saved, before):
            # What is removed while the last directories are handed over can only be reported.
            assert with_kills and {line["kind"] for line in result.lines("remark")} == {"failed"}
            repo(*command)
            assert_success_is_true(rule, source, before, out, set())
        if rule in (None, "never") and len(before) > 1:
            now = survey(out)[0]
            assert {path: timeless(now[path]) for path in before} == {path: timeless(before[path]) for path in before}
