"""Makes trees with everything that a filesystem can hold, and compares trees with other people's tools."""

import os
import random
import stat
from pathlib import Path

import programs
from programs import run, time_of_day
from sample_tree import assert_same

MIB = 1 << 20
ODD_NAMES = [b"caf\xe9", b"line\nbreak", b"\x1b[31mred", b" ", b"-rf", b"back\\slash", b"*", b"x" * 255, "日本".encode()]


def write(path: Path, data: bytes = b"", mode: int | None = None) -> Path:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(data)
    if mode is not None:
        path.chmod(mode)
    return path


def write_sparse(path: Path, size: int, offsets: list[int]) -> None:
    with path.open("wb") as file:
        for offset in offsets:
            file.seek(offset)
            file.write(random.Random(offset).randbytes(65536))
        file.truncate(size)


def rewrite_keeping_times(path: Path) -> None:
    """Other bytes of the same size, so that only a reading tells the two versions apart."""
    status = path.stat()
    path.write_bytes(bytes(byte ^ 1 for byte in path.read_bytes()))
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


def settle(root: Path) -> None:
    """Waits until the files that a disk has now are clean and so old that one reading proves them. On a test's
    clock that takes no time."""
    run("sync", "--file-system", root)
    newest = max(map(float, run("find", root, "-printf", "%C@ ").stdout.split()))
    programs.skip(max(0, newest + 10.1 - time_of_day()))


def make_plain_tree(root: Path, files: int = 300) -> None:
    """What any user can make on any filesystem."""
    chance = random.Random(1)
    for i in range(files):
        write(root / f"d{i % 7}" / f"e{i % 3}" / f"f{i}", chance.randbytes(chance.choice([0, 1, 500, 4096, 70000])))
    for odd in ODD_NAMES:
        write(root / "names" / os.fsdecode(odd) / os.fsdecode(odd), odd)
    write(root / "large", chance.randbytes(13 * MIB + 1))
    write_sparse(root / "sparse", 64 * MIB + 5, [MIB, 40 * MIB])
    write_sparse(root / "small-sparse", 200000, [65536])
    write_sparse(root / "all-hole", 20 * MIB, [])
    (root / "empty").mkdir()
    for name, target in (("relative", "d0/e0"), ("dangling", "/no/such\udcff"), ("long", "y" * 1000)):
        (root / name).symlink_to(target)
    os.mkfifo(root / "pipe")
    for i in range(7):
        os.link(root / "d1/e1/f1", root / f"d{i}" / "linked")
    for name in ("large", "pipe", "relative"):
        os.link(root / name, root / "d6" / f"{name}-again", follow_symlinks=False)
    write(root / "read-only/inner/file", b"x", 0o444)
    for path in ("read-only/inner", "read-only"):
        (root / path).chmod(0o555)
    for i, name in enumerate(("relative", "pipe", "large", "empty")):
        os.utime(root / name, ns=(0, 1_234_567_890_123_456_789 + i), follow_symlinks=False)


def make_rich_tree(root: Path, projects: bool = False) -> None:
    """Needs root."""
    make_plain_tree(root)
    os.mknod(root / "character", stat.S_IFCHR | 0o640, os.makedev(1, 3))
    os.mknod(root / "block", stat.S_IFBLK | 0o600, os.makedev(400, 70000))
    os.mknod(root / "socket", stat.S_IFSOCK | 0o755)
    for name, mode in (("setuid", 0o4755), ("setgid", 0o2750), ("closed", 0)):
        os.chown(write(root / name, name.encode()), 1234, 4_000_000_000)
        (root / name).chmod(mode)
    for name, mode in (("d1", 0o2775), ("d2", 0o1777), ("d3/e0", 0), ("d4/e1", 0o1700)):
        os.chown(root / name, 77, 88)
        (root / name).chmod(mode)
    os.chown(root / "dangling", 5, 6, follow_symlinks=False)
    for name in ("large", "setuid", "d5", "."):
        os.setxattr(root / name, b"user.caf\xe9", b"\0binary\xff" * 150)
        os.setxattr(root / name, "user.empty", b"")
    for name in ("relative", "pipe", "closed"):
        os.setxattr(root / name, "trusted.note", b"kept", follow_symlinks=False)
    os.setxattr(root / "setgid", "security.capability", bytes.fromhex("0100000200200000" + "00" * 12))
    run("setfacl", "-m", "u:1001:rw,g:1002:r,m::r", root / "d0/e0/f0", root / "pipe", root / "large", root / "d5")
    run("setfacl", "-d", "-m", "u:1003:rwx", root / "d0")
    if projects:
        run("chattr", "-p", 42, root / "large", root / "setuid")
        run("chattr", "-p", 43, "+P", root / "d6")


def describe(root: Path, *tool: object) -> list[bytes]:
    """What a tool says of every entry, in the order of their names."""
    paths = sorted(run("find", ".", "-print0", cwd=root).out.split(b"\0")[:-1])
    return run("xargs", "-0", *tool, input=b"\0".join(paths), cwd=root, code=None).out.splitlines()


def assert_identical(original: Path, copy: Path, projects: bool = False) -> None:
    assert_same(original, copy)
    tools: list[list[object]] = [
        ["stat", "--format=%n %f %u %g %y %t:%T"],
        ["getfacl", "--numeric", "--physical"],
        ["getfattr", "--no-dereference", "--dump", "--match=-", "--encoding=hex"],
    ]
    for tool in tools + ([["lsattr", "-dp"]] if projects else []):
        before, after = describe(original, *tool), describe(copy, *tool)
        assert before == after, f"{tool[0]} differs: {[pair for pair in zip(before, after) if pair[0] != pair[1]][:5]}"


def allocated(path: Path) -> int:
    return path.stat().st_blocks * 512


def flip(path: Path, offset: int | None = None) -> None:
    """Flips one bit, by default in the middle. In a bundle that may be the header of the second of two equal packs,
    which no reader needs. So there it goes by the golden ratio, which is far from every simple fraction."""
    data = bytearray(path.read_bytes())
    share = 0.618 if "packs" in path.parts else 0.5
    data[int(len(data) * share) if offset is None else offset] ^= 1
    path.unlink()
    path.write_bytes(data)


def make_stub(path: Path) -> Path:
    """A file as a tiered system leaves it once its contents are on tape. It takes root."""
    os.truncate(write(path), 8192)
    os.setxattr(path, "trusted.SGI_DMI_DMFATTR", b"offline")
    return path
