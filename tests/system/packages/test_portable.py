"""The tarball and the RPM, on what imitates RHEL 8: its glibc, its kernel's calls and its Python."""

import os
import re
import shlex
import stat
import sys
from pathlib import Path

import pytest

from kernel import AS_RHEL8, needs_strace
from mounts import Local, needs_root
from programs import BIN, PASSWORD, run
from sample_tree import assert_same, make_tree
from servers import Minio
from trees import write

CHECKOUT = Path(__file__).resolve().parents[3]
TOOLS = CHECKOUT / "build-tools/portable"
VERSION = re.search(r"project\(sheaf VERSION (\S+)", (CHECKOUT / "CMakeLists.txt").read_text())[1]
TARBALL, RPM = (BIN.parent / f"sheaf-{VERSION}-{end}" for end in ("linux-x86_64.tar.gz", "1.x86_64.rpm"))
ONE = ("--jobs", 1, "--walkers", 2, "--listen", "127.0.0.1")
MODULE = "/apps/sheaf 1"
USER = 1234

pytestmark = pytest.mark.skipif(not TARBALL.exists(), reason="./dev makes the tarball if it has micromamba")


@pytest.fixture
def tree(tmp_path):
    (folder := tmp_path / f"root{MODULE}").mkdir(parents=True)
    run("tar", "-xpf", TARBALL, "-C", folder, "--strip-components=1")
    return folder


class OldSystem:
    """A root that holds the unpacked tarball and glibc 2.28, and no other program or library."""

    def __init__(self, root, namespaces):
        self.root, self.namespaces, self.user, self.env = root, namespaces, 0, {}
        write(root / "etc/passwd", f"root:x:0:0::/:\ntester:x:{USER}:{USER}::/home:\n".encode(), 0o644)
        write(root / "etc/hosts", b"127.0.0.1 localhost\n", 0o644)
        for name in ("dev", "home", "lib64", "proc"):
            (root / name).mkdir()
        glibc = TOOLS / "libraries/x86_64-conda-linux-gnu/sysroot/lib64"
        assert (glibc / "libc-2.28.so").exists()
        run(*namespaces, "mount", "--bind", root, root)
        run(*namespaces, "mount", "--bind", "-o", "ro", glibc, root / "lib64")
        run(*namespaces, "mount", "--bind", "/dev/null", write(root / "dev/null"))
        run(*namespaces, "mount", "-t", "proc", "proc", root / "proc")

    def __call__(self, program, *arguments, **options):
        env = {"HOME": "/home", "XDG_CACHE_HOME": "/home/cache", "TMPDIR": "/home", "SHEAF_PASSWORD": PASSWORD,
               "SHEAF_REPOSITORY": "/home/repo", **self.env}
        kernel = AS_RHEL8 if arguments[0] != "up" else []  # whose servers would end with their tracer
        return run(*self.namespaces, *kernel, "chroot", f"--userspec={self.user}:{self.user}", self.root,
                   f"{MODULE}/bin/{program}", *arguments, env=env, **options)

    def save_twice_and_restore(self):
        source = make_tree(self.root / "home/source")
        run("chown", "-hR", f"{self.user}:{self.user}", self.root / "home")
        self("sheaf", "init", "--ledger", "/home/ledger")
        self("sheaf", "backup", "/home/source", *ONE)
        (source / "docs").rename(source / "moved")
        self("sheaf", "backup", "/home/source", *ONE)
        self("sheaf", "restore", "latest", "/home/copy", *ONE)
        assert_same(source, self.root / "home/copy")


@pytest.fixture
def rhel8(tree, tmp_path, private_network):
    return OldSystem(tmp_path / "root", private_network)


def test_a_plain_user_saves_to_a_directory_and_restores(rhel8):
    rhel8.user = USER
    write(rhel8.root / "other-module/libcrypto.so.3", b"not a library", 0o755)
    rhel8.env = {"LD_LIBRARY_PATH": "/other-module"}
    rhel8.save_twice_and_restore()
    assert "moved" in rhel8("sheaf", "find", "latest", "--owner", "tester").stdout


def test_root_saves_to_s3_over_tls_with_the_systems_certificates(rhel8, owned, needs_minio):
    minio = owned(Minio, tls=True, prefix=rhel8.namespaces)
    rhel8.env = {**minio.env, "AWS_CA_BUNDLE": None, "SSL_CERT_FILE": None, "SHEAF_REPOSITORY": minio.location(),
                 "SHEAF_S3_LISTING_LAG": "0"}
    assert "cannot use the S3 store" in rhel8("sheaf", "snapshots", code=1).stderr
    write(rhel8.root / "etc/pki/tls/certs/ca-bundle.crt", Path(minio.env["AWS_CA_BUNDLE"]).read_bytes())
    rhel8.save_twice_and_restore()


def test_simfs_serves_and_judges(rhel8):
    try:
        url = rhel8("simfs", "up", "/home/simfs", "--mds", 1, "--oss", 1, "--files", 200, "--sizes", "tiny").stdout
        rhel8("sheaf", "init")
        assert rhel8("sheaf", "backup", url.split()[-1], *ONE, "--json").summary["files"] == 200
        rhel8("simfs", "judge", url.split()[-1])
    finally:
        rhel8("simfs", "down", "/home/simfs", code=None)


def test_no_library_names_a_folder_that_a_user_could_make(tree):
    for file in [*tree.glob("bin/*"), *tree.glob("lib/sheaf/*")]:
        (kind, path), = re.findall(r"\((R\w*PATH)\).*\[(.*)]", run("readelf", "-d", file).stdout)
        assert kind == "RPATH" and Path(path.replace("$ORIGIN", str(file.parent))).resolve() == tree / "lib/sheaf"
        assert b"build-tools/" not in file.read_bytes(), file
    ask = ("import ctypes, sys; about = ctypes.CDLL(sys.argv[1]).OpenSSL_version; about.restype = ctypes.c_char_p; "
           "print(*map(about, range(10)))")
    places = re.findall(r'DIR: "(.*?)"', run(sys.executable, "-c", ask, tree / "lib/sheaf/libcrypto.so.3").stdout)
    assert len(places) == 3 and all(place.startswith("/proc/none/") for place in places)
    assert [path for path in tree.rglob("*") if path.stat().st_mode & (stat.S_IWGRP | stat.S_IWOTH)] == []


@needs_strace
def test_a_command_over_tls_looks_only_where_root_alone_can_write(tree, owned, needs_minio, tmp_path):
    minio = owned(Minio, tls=True)
    run("strace", "-f", "-e", "trace=file", "-o", tmp_path / "trace", tree / "bin/sheaf", "init", "-r",
        minio.location(), "--ledger", tmp_path / "ledger",
        env={**minio.env, "SHEAF_PASSWORD": PASSWORD, "HOME": str(tmp_path), "XDG_CACHE_HOME": str(tmp_path),
             "LD_LIBRARY_PATH": None, "SHEAF_S3_LISTING_LAG": "0"})
    paths = set(re.findall(r'\((?:AT_FDCWD, )?"([^"]+)"', (tmp_path / "trace").read_text()))
    assert "/proc/none/ssl/openssl.cnf" in paths
    assert [path for path in paths if not re.match(r"/dev/null|/(etc|lib|lib64|proc|sys|usr|var/run)/", path)
            and tmp_path not in Path(path).parents and not tmp_path.is_relative_to(path)] == []


def test_the_rpm_has_the_tarballs_files_and_needs_only_glibc(tree):
    def query(*options):
        return run("rpm", "--dbpath", tree.parent / "rpmdb", "-qp", *options, RPM).stdout.splitlines()

    files = {str(path.relative_to(tree)) for path in tree.rglob("*") if path.is_file()}
    listed = query("--qf", "[%{FILEMODES:perms} %{FILEUSERNAME} %{FILENAMES}\n]")
    assert {line.partition(" root /usr/")[2] for line in listed if line[0] != "d"} == files - {
        "lib/systemd/install-units"}
    assert files >= {"bin/simfs", "share/man/man1/sheaf.1.gz", "lib/systemd/system/sheaf-backup@.timer",
                     *(f"share/doc/sheaf/{name}" for name in (
                         "examples/alerts.yml", "licenses/openssl/LICENSE.txt", "licenses/libfuse3-dev/copyright"))}
    assert [line for line in query("--requires", "--provides") if ".so" in line] == ["libc.so.6(GLIBC_2.28)(64bit)"]


def test_installed_units_run_the_program_of_their_tree(tree, tmp_path):
    (units := tmp_path / "units").mkdir()
    run(tree / "lib/systemd/install-units", units)
    assert sorted(os.listdir(units)) == sorted(os.listdir(CHECKOUT / "packaging/systemd"))
    write(tree / "bin/sheaf", b'#!/bin/sh\necho "$1"\n', 0o755)
    commands = [re.search("^ExecStart=(.*)", unit.read_text(), re.M)[1] for unit in sorted(units.glob("*.service"))]
    assert [run(*shlex.split(command.replace("$$", "$"))).stdout.split() for command in commands] == [
        ["backup"], ["lock"], ["backup"], ["forget", "prune", "check", "verify"], ["copy"]]


def test_units_have_only_settings_that_systemd_239_takes(tree):
    """All but the far older User were looked up in its load-fragment-gperf.gperf.m4.
    It passes over OOMPolicy, and acts as `continue`."""
    known = """After Description Documentation Environment EnvironmentFile ExecStart KillSignal Nice OnCalendar
               Persistent Type User WantedBy Wants""".split()
    text = "".join(unit.read_text() for unit in tree.glob("lib/systemd/system/*"))
    assert {line for line, key in re.findall(r"^((\w+)=.*)", text, re.M) if key not in known} == {"OOMPolicy=continue"}


def list_changes(tree, script, source, last, **env):
    return run(TOOLS / "python/bin/python3.6", tree / "share/doc/sheaf/examples" / script,
               env={"SHEAF_SOURCE": str(source), "SHEAF_CHANGES_FROM": last, "LC_ALL": "C", **env}).stdout.splitlines()


@needs_root
def test_the_script_for_btrfs_runs_on_python_3_6(tree, owned):
    mount = owned(Local, "btrfs").path
    run("btrfs", "subvolume", "create", mount / "home")
    token = ""
    for name in ("old", "né"):
        write(mount / "home" / name)
        run("btrfs", "subvolume", "snapshot", "-r", mount / "home", mount / name)
        lines = list_changes(tree, "btrfs_changes.py", mount / name, token)
        token = lines[-1].removeprefix("end ")
    assert lines[1:-1] == ["look .", "look ./n%C3%A9"]


def test_the_script_for_cephfs_loads_on_python_3_6(tree):
    assert "--margin" in run(TOOLS / "python/bin/python3.6", tree / "share/doc/sheaf/examples/cephfs_changes.py",
                             "--help").stdout


def test_the_script_for_storage_scale_runs_on_python_3_6(tree, tmp_path):
    write(tmp_path / "mmapplypolicy", b'#!/bin/sh\necho "1 2 0 -- $1/n%C3%A9" >"$7.list.changed"\n', 0o755)
    lines = list_changes(tree, "storage_scale_changes.py", "/fs", "2026-01-01 00:00:00", PATH=str(tmp_path))
    assert lines[1:-1] == ["look .", "look n%C3%A9"]
