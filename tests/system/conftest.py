"""Fixtures of the whole-system tests. Whatever they start is stopped, and removed, when the test ends."""

import contextlib
import ctypes
import itertools
import os
import shutil
import signal
import tempfile
from pathlib import Path

import pytest

from event_clock import EventClock
from programs import Background, Sheaf, Simfs, run, wait_until
from servers import Etcd, Minio

CLONE_NEWNS = 0x20000

# A script's background job ignores SIGINT, and so would every program that the tests start and interrupt.
# Python's own call needs the main thread, and on a loaded machine a worker of pytest may be in another.
if signal.getsignal(signal.SIGINT) == signal.SIG_IGN:
    ctypes.CDLL(None).signal(signal.SIGINT, None)


def require(program, how):
    if shutil.which(program) is None:
        pytest.skip(f"{program} is not on PATH: {how}")


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    item.failed = (yield).get_result().failed or getattr(item, "failed", False)


@pytest.fixture(autouse=True, scope="session")
def own_mounts():
    """A namespace that another worker's test makes would copy our mounts, and keep them alive past their umount."""
    is_own = os.geteuid() == 0 and ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0
    if is_own:
        run("mount", "--make-rprivate", "/", code=None)
        run("mount", "-t", "tmpfs", "shm", "/dev/shm", code=None)
    return is_own


def mount_new_filesystem(folder):
    image = Path(f"{folder}.image")
    run("mkfs.ext4", "-q", "-m", 0, "-J", "size=64", "-E", "nodiscard,lazy_journal_init", image, "64G")
    run("mount", "-o", "loop,discard,nobarrier,noinit_itable", image, folder, code=None)
    image.unlink()


@pytest.fixture(autouse=True, scope="session")
def own_filesystem(own_mounts, tmp_path_factory):
    """On a shared one, each sync would wait for what others have written, and their changes would fill fanotify's
    queue. What failed tests have left is copied out at the end."""
    base = tmp_path_factory.getbasetemp()
    kept = Path(f"{base}-failed")
    if own_mounts and "PYTEST_XDIST_WORKER" in os.environ:
        mount_new_filesystem(base)
    yield
    if base.is_mount() and any(base.glob("*/*")):
        run("cp", "-a", "--one-file-system", base, kept, code=None)


@pytest.fixture
def clock():
    """Every program that the test or its fixtures start goes by this clock. See docs/testing.md."""
    with contextlib.closing(EventClock()) as clock, pytest.MonkeyPatch.context() as patch:
        for name, value in clock.env.items():
            patch.setenv(name, value)
        patch.setattr("programs.now", clock.now)
        patch.setattr("programs.skip", clock.skip)
        yield clock


@pytest.fixture
def hurried_clock(clock):
    clock.hurry()
    return clock


@pytest.fixture(autouse=True)
def clock_comes_first(request):
    if "clock" in request.fixturenames:
        request.getfixturevalue("clock")


@pytest.fixture(autouse=True)
def remove_files_unless_failed(request, tmp_path):
    yield
    if not request.node.failed:
        run("chmod", "-R", "u+rwx", tmp_path, code=None)
        run("rm", "-rf", "--one-file-system", tmp_path, code=None)


@pytest.fixture
def owned(request, tmp_path):
    """owned(Class, ...) makes Class(a new folder, ...), and stops it after the test."""
    numbers = itertools.count()

    def make(kind, *arguments, **options):
        thing = kind(tmp_path / f"{kind.__name__.lower()}-{next(numbers)}", *arguments, **options)
        request.addfinalizer(thing.stop)
        return thing
    return make


@pytest.fixture
def sheaf(owned, tmp_path):
    """The command, pointed at a directory that holds no repository yet."""
    return owned(Sheaf, tmp_path / "repo")


@pytest.fixture
def repo(sheaf):
    """The command, pointed at a new directory repository."""
    sheaf.init()
    return sheaf


@pytest.fixture
def simfs_up(owned):
    """simfs_up("--files", 1000, ...) starts a cluster."""
    return lambda *options: owned(Simfs, *options)


@pytest.fixture(scope="session")
def open_filesystem(own_mounts):
    with tempfile.TemporaryDirectory() as name:
        os.chmod(name, 0o755)
        if own_mounts:
            mount_new_filesystem(name)
        yield name
        run("umount", "--lazy", name, code=None)


@pytest.fixture
def open_folder(open_filesystem):
    """A folder that other accounts can reach, as they cannot reach tmp_path."""
    with tempfile.TemporaryDirectory(dir=open_filesystem) as name:
        os.chmod(name, 0o755)
        yield Path(name)


@pytest.fixture
def private_network(tmp_path):
    """A command under which others run with loopback alone, and with mounts and a host name of their own."""
    if os.geteuid() != 0:
        pytest.skip("needs root")
    holder = Background(["unshare", "-mnu", "sh", "-ec", "ip link set lo up; echo up; exec sleep 1h"], tmp_path / "net")
    try:
        wait_until(holder.out.read_text, "the namespaces")
        yield ["nsenter", "-m", "-n", "-u", "-t", holder.process.pid]
    finally:
        holder.kill()


@pytest.fixture
def needs_minio():
    require("minio", "./dev installs it from conda-forge if micromamba, mamba or conda is installed")


@pytest.fixture
def needs_etcd():
    require("etcd", "it is in Debian's etcd-server")


@pytest.fixture
def minio(owned, needs_minio):
    return owned(Minio)


@pytest.fixture
def etcd(owned, needs_etcd):
    return owned(Etcd)


@pytest.fixture
def s3_repo(owned, minio, etcd):
    """The command, pointed at a new repository on MinIO, with its ledger in etcd."""
    command = owned(Sheaf, minio.location(), minio.env)
    command.init(etcd.location)
    return command
