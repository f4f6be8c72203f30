"""Real filesystems that go on without a disk or a server. Each is made with the `owned` fixture."""

import os
import shutil
from pathlib import Path

from mounts import Local, unmount
from programs import Background, run, wait_until


def under_clock(offset: str) -> tuple[str, ...]:
    """A command under which another sees its clock moved, and files' times as they are."""
    return "env", "NO_FAKE_STAT=1", "faketime", "--exclude-monotonic", "-f", offset


class Merged:
    """A mergerfs of any directories."""

    def __init__(self, folder: Path, *branches: Path, path: Path | None = None, name: str = "") -> None:
        self.path = path or folder / "mount"
        for directory in (folder, self.path):
            directory.mkdir(parents=True, exist_ok=True)
        options, joined = "minfreespace=1M,cache.entry=0,cache.attr=0", ":".join(map(str, branches))
        options += f",fsname={name}" if name else ""
        self.daemon = Background(["mergerfs", "-f", "-o", options, joined, self.path], folder / "log")
        wait_until(self.path.is_mount, "mergerfs")

    def stop(self) -> None:
        unmount(self.path)
        self.daemon.kill()


class Union:
    """A mergerfs. Each disk is a tmpfs, mounted on a branch that lies on `system`, which is just as large."""

    def __init__(self, folder: Path, *names: str, path: Path | None = None) -> None:
        self.folder, self.system, self.path = folder, folder / "system", path or folder / "mount"
        for directory in (self.system, self.path):
            directory.mkdir(parents=True)
        self.mounts = [self.system]
        run("mount", "-t", "tmpfs", "-o", "size=16M", "system", self.system)
        for name in names:
            self.plug(name, self.make_disk(name))
        self.merged = Merged(folder, *(self.system / name for name in names), path=self.path)

    def make_disk(self, name: str) -> Path:
        self.mounts.append(self.folder / name)
        (self.folder / name).mkdir()
        run("mount", "-t", "tmpfs", "-o", "size=16M", name, self.folder / name)
        (self.folder / name / name).mkdir()
        return self.disk(name)

    def disk(self, name: str) -> Path:
        """What it holds, also while it is unplugged."""
        return self.folder / name / name

    def plug(self, branch: str, disk: Path) -> None:
        (self.system / branch).mkdir(exist_ok=True)
        run("mount", "--bind", disk, self.system / branch)

    def add(self, name: str) -> None:
        self.plug(name, self.make_disk(name))
        os.setxattr(self.path / ".mergerfs", "user.mergerfs.srcmounts", b"+>" + bytes(self.system / name))

    def mount_again(self, *branches: str, name: str = "") -> None:
        self.merged.stop()
        self.merged = Merged(self.folder / "-".join(branches), *(self.system / each for each in branches),
                             path=self.path, name=name)

    def unplug(self, branch: str) -> None:
        unmount(self.system / branch)

    def stop(self) -> None:
        self.merged.stop()
        for path in self.mounts:
            unmount(path)


def translator(name: str, kind: str, below: list[str], options: dict[str, object] | None = None) -> str:
    lines = [f"volume {name}", f"type {kind}", *(f"option {key} {value}" for key, value in (options or {}).items())]
    return "\n".join([*lines, *(["subvolumes " + " ".join(below)] if below else []), "end-volume", ""])


class Gluster:
    """A GlusterFS of two bricks on Unix sockets, with no glusterd. `path` and `other` are two machines' mounts."""

    BRICKS = (0, 1)

    def __init__(self, folder: Path, acl: bool = True, shards: bool = False, cache_seconds: int = 1) -> None:
        self.folder, self.disk = folder, Local(folder, "xfs", folder / "bricks", "320M")
        self.servers: dict[int, Background] = {}
        self.clients: dict[Path, Background] = {}
        for number in self.BRICKS:
            self.start_brick(number)
        graph = [translator(f"site-client-{number}", "protocol/client", [], {
            "transport-type": "socket", "transport.address-family": "unix", "remote-subvolume": "brick",
            "remote-host": "localhost", "transport.socket.connect-path": f"{number}.socket"}) for number in self.BRICKS]
        below = [f"site-client-{number}" for number in self.BRICKS]
        layers: list[tuple[str, str, dict[str, object]]] = [
            ("site-dht", "cluster/distribute", {}), ("site-shard", "features/shard", {"shard-block-size": "4MB"}),
            ("site-utime", "features/utime", {}),
            ("site-md-cache", "performance/md-cache", {"md-cache-timeout": cache_seconds})]
        for name, kind, options in layers:
            if shards or name != "site-shard":
                graph.append(translator(name, kind, below, options))
                below = [name]
        (folder / "client.vol").write_text("".join(graph))
        self.other, self.path = self.mount("other"), self.mount("mount", acl)

    def launch(self, name: str, *arguments: object) -> Background:
        # A socket's whole path may be too long.
        return Background(["env", "-C", self.folder, *arguments, "--no-daemon", "--log-file", "/dev/stderr"],
                          self.folder / f"{name}.log")

    def start_brick(self, number: int) -> None:
        directory, socket = self.disk.path / str(number), self.folder / f"{number}.socket"
        directory.mkdir(exist_ok=True)
        socket.unlink(missing_ok=True)
        volume = self.folder / f"{number}.vol"
        volume.write_text(
            translator("posix", "storage/posix", [], {"directory": directory})
            + translator("brick", "features/locks", ["posix"])
            + translator("server", "protocol/server", ["brick"], {
                "transport-type": "socket", "transport.address-family": "unix", "auth.addr.brick.allow": "*",
                "transport.socket.listen-path": socket.name}))
        self.servers[number] = self.launch(f"brick{number}", "glusterfsd", "--volfile", volume)
        wait_until(socket.exists, "the brick")
        self.await_state(number, 1)

    def empty_brick(self, number: int) -> None:
        self.stop_brick(number)
        shutil.rmtree(self.disk.path / str(number))
        self.start_brick(number)

    def stop_brick(self, number: int) -> None:
        self.servers.pop(number).kill()
        self.await_state(number, 0)

    def await_state(self, number: int, state: int) -> None:
        for path in self.clients:
            told = path / ".meta/graphs/active/site-dht/private"
            wait_until(lambda: f"subvolume_status[{number}] = {state}" in told.read_text(), "the client to notice")

    def mount(self, name: str, acl: bool = True, under: tuple[str, ...] = ()) -> Path:
        path = self.folder / name
        path.mkdir()
        self.clients[path] = self.launch(name, *under, "glusterfs", *["--acl"] * acl, "--volfile", "client.vol", path)
        wait_until(path.is_mount, "the client")
        for number in self.BRICKS:
            self.await_state(number, 1)
        return path

    def stop(self) -> None:
        for path in self.clients:
            unmount(path)
        for process in (*self.clients.values(), *self.servers.values()):
            process.kill()
        self.disk.stop()
