"""Real filesystems for the tests. Each has `path`, its mount point, and is made with the `owned` fixture."""

import os
import socket
import uuid
from pathlib import Path

import pytest

from programs import Background, Simfs, run, simfs, wait_until

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
LOCAL_KINDS = ["ext4", "xfs", "btrfs", "tmpfs"]
NOBODY = 65534
AS_NOBODY = ["setpriv", f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups"]


def unmount(path: Path) -> None:
    run("umount", "--recursive", "--lazy", path, code=None)


IN_MEMORY = ("tmpfs", "ramfs")


class Local:
    """A new ext4, XFS or btrfs in an image file, or a tmpfs or ramfs."""

    def __init__(self, folder: Path, kind: str, path: Path | None = None, size: str = "2G") -> None:
        self.kind, self.image, self.path = kind, folder / "image", path or folder / "mount"
        folder.mkdir(parents=True)
        self.path.mkdir(parents=True, exist_ok=True)
        if kind not in IN_MEMORY:
            run("truncate", f"--size={size}", self.image)
            run(f"mkfs.{kind}", "-q", self.image)
        if (refusal := self.mount()) is not None:
            pytest.skip(f"this machine cannot mount {kind}: {refusal}")

    def mount(self, device: object = None) -> str | None:
        """Returns why not, if it can't. Every read moves the atime here, unless the reader prevents it."""
        what: list[object] = ["-t", self.kind, self.kind] if self.kind in IN_MEMORY else [device or self.image]
        result = run("mount", "-o", "strictatime", *what, self.path, code=None)
        return result.stderr if result.code else None

    def stop(self) -> None:
        unmount(self.path)


class Overlay:
    """What a container's root is. All of its layers are in `layers`."""

    def __init__(self, folder: Path, layers: Path) -> None:
        self.path = folder
        for directory in (folder, layers / "lower", layers / "upper", layers / "work"):
            directory.mkdir(parents=True, exist_ok=True)
        options = ",".join(f"{name}dir={layers / name}" for name in ("lower", "upper", "work"))
        run("mount", "-t", "overlay", "-o", options, "overlay", folder)

    def stop(self) -> None:
        unmount(self.path)


class Bound:
    """A directory or a file, mounted again elsewhere."""

    def __init__(self, folder: Path, original: Path, path: Path) -> None:
        self.path = path
        run("mount", "--bind", original, path)

    def stop(self) -> None:
        unmount(self.path)


class SimfsMount:
    def __init__(self, folder: Path, cluster: Simfs) -> None:
        self.path = folder
        folder.mkdir(parents=True)
        if not os.access("/dev/fuse", os.W_OK):
            pytest.skip("this machine has no FUSE")
        simfs("mount", cluster, folder)

    def stop(self) -> None:
        run("fusermount3", "-uz", self.path, code=None)


class Ceph:
    """A CephFS of one machine, on loopback and without authentication. `other` is a second client's mount."""

    POOLS = ["data", "other"]

    def __init__(self, folder: Path) -> None:
        self.folder, self.path, self.other = folder, folder / "one", folder / "two"
        self.configuration = folder / "ceph.conf"
        self.daemons: list[Background] = []
        for name in ("one", "two", "mon", "mgr", "osd", "mds", "no-modules"):
            (folder / name).mkdir(parents=True)
        try:
            self.start()
        except BaseException:
            self.stop()
            raise

    def configure(self, cluster: uuid.UUID, monitor: str) -> None:
        settings = {
            "fsid": cluster, "mon_host": monitor, "ms_bind_msgr1": "false", "admin_socket": '""', "log_file": '""',
            "mon_cluster_log_file": '""', "run_dir": self.folder, "crash_dir": self.folder,
            "keyring": self.folder / "keyring", "mon_data_avail_crit": 1,
            **{f"auth_{party}_required": "none" for party in ("cluster", "service", "client")},
            **{f"{daemon}_data": self.folder / daemon for daemon in ("mon", "mgr", "osd", "mds")},
            "mgr_module_path": self.folder / "no-modules",  # so that no telemetry can load
            "osd_pool_default_size": 1, "osd_pool_default_pg_autoscale_mode": "off", "osd_crush_chooseleaf_type": 0,
            "osd_objectstore": "bluestore", "bluestore_block_create": "true", "bluestore_block_size": "10G",
            "client_acl_type": "posix_acl", "fuse_default_permissions": "false",
        }
        lines = ["[global]", *(f"{name} = {value}" for name, value in settings.items())]
        for daemon in ("mgr", "osd", "mds"):
            lines += [f"[{daemon}]", "public_addr = 127.0.0.1", "cluster_addr = 127.0.0.1"]
        self.configuration.write_text("\n".join(lines) + "\n")

    def call(self, *command: object) -> str:
        return run(*command, env={"CEPH_CONF": str(self.configuration)}, timeout=60).stdout

    def spawn(self, *command: object) -> None:
        log = self.folder / f"daemon-{len(self.daemons)}"
        self.daemons.append(Background([*command, "-f", "-c", self.configuration], log))

    def start(self) -> None:
        with socket.create_server(("127.0.0.1", 0)) as probe:
            monitor = f"[v2:127.0.0.1:{probe.getsockname()[1]}]"
        cluster, osd = uuid.uuid4(), uuid.uuid4()
        self.configure(cluster, monitor)
        self.call("monmaptool", "--create", "--fsid", cluster, "--addv", "a", monitor, self.folder / "monmap")
        self.call("ceph-authtool", "--create-keyring", self.folder / "keyring", "--gen-key", "-n", "mon.")
        self.call("ceph-mon", "-i", "a", "--mkfs", "--monmap", self.folder / "monmap")
        self.spawn("ceph-mon", "-i", "a")
        self.call("ceph", "osd", "new", osd)
        self.call("ceph-osd", "-i", 0, "--mkfs", "--osd-uuid", osd)
        for daemon, name in (("osd", "0"), ("mgr", "a"), ("mds", "a")):
            self.spawn(f"ceph-{daemon}", "-i", name)
        for pool in ("meta", *self.POOLS):
            self.call("ceph", "osd", "pool", "create", pool, 8)
        self.call("ceph", "fs", "new", "test", "meta", self.POOLS[0])
        self.call("ceph", "fs", "add_data_pool", "test", self.POOLS[1])
        wait_until(lambda: "up:active" in self.call("ceph", "mds", "stat"), "the metadata server")
        for mount in (self.path, self.other):
            self.spawn("ceph-fuse", mount)
            wait_until(mount.is_mount, f"a client at {mount}")

    def stop(self) -> None:
        for mount in (self.path, self.other):
            unmount(mount)
        for daemon in reversed(self.daemons):
            daemon.kill()
