"""A real Ceph of one machine: on loopback, in memory, and without authentication or a manager. It needs root."""

import uuid
from pathlib import Path

from mounts import unmount
from pools import under_clock
from programs import Background, run, wait_until
from servers import free_port

START_SECONDS = 300


class Ceph:
    """`path` and `other` are two clients' mounts of its CephFS."""

    POOLS = ["data", "other"]
    KEYS = {"AWS_ACCESS_KEY_ID": "sheaf-test", "AWS_SECRET_ACCESS_KEY": "sheaf-test-secret"}

    def __init__(self, folder: Path) -> None:
        self.folder, self.path, self.other = folder, folder / "one", folder / "two"
        self.configuration = folder / "ceph.conf"
        self.daemons: list[Background] = []
        for name in ("one", "two", "mon", "osd", "mds", "rgw"):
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
            "keyring": self.folder / "keyring", "mon_data_avail_crit": 0, "ms_mon_client_mode": "crc",
            **{f"auth_{party}_required": "none" for party in ("cluster", "service", "client")},
            **{f"{daemon}_data": self.folder / daemon for daemon in ("mon", "osd", "mds", "rgw")},
            "osd_pool_default_size": 1, "osd_pool_default_pg_num": 1, "osd_pool_default_pgp_num": 1,
            "osd_pool_default_pg_autoscale_mode": "off", "osd_crush_chooseleaf_type": 0,
            "osd_objectstore": "memstore", "memstore_device_bytes": 4 << 30, "rgw_thread_pool_size": 32,
            "client_acl_type": "posix_acl", "fuse_default_permissions": "false",
            # A daemon that waits for a core is not dead.
            "mds_beacon_grace": START_SECONDS, "osd_heartbeat_grace": START_SECONDS,
            # These only shorten waits.
            "paxos_propose_interval": 0.05, "client_caps_release_delay": 1, "mds_tick_interval": 1,
            "mds_scatter_nudge_interval": 1,
        }
        lines = ["[global]", *(f"{name} = {value}" for name, value in settings.items())]
        for daemon in ("osd", "mds"):
            lines += [f"[{daemon}]", "public_addr = 127.0.0.1", "cluster_addr = 127.0.0.1",
                      "ms_bind_port_min = 8100", "ms_bind_port_max = 8900"]
        self.configuration.write_text("\n".join(lines) + "\n")

    def call(self, *command: object) -> str:
        return run(*command, env={"CEPH_CONF": str(self.configuration)}, timeout=START_SECONDS).stdout

    def spawn(self, *command: object) -> None:
        log = self.folder / f"daemon-{len(self.daemons)}"
        self.daemons.append(Background([*command, "-f", "-c", self.configuration], log))

    def start(self) -> None:
        cluster, osd, monitor = uuid.uuid4(), uuid.uuid4(), f"[v2:127.0.0.1:{free_port()}]"
        self.configure(cluster, monitor)
        self.call("monmaptool", "--create", "--fsid", cluster, "--addv", "a", monitor, self.folder / "monmap")
        self.call("ceph-authtool", "--create-keyring", self.folder / "keyring", "--gen-key", "-n", "mon.")
        self.call("ceph-mon", "-i", "a", "--mkfs", "--monmap", self.folder / "monmap")
        self.spawn("ceph-mon", "-i", "a")
        self.call("ceph", "osd", "new", osd)
        self.call("ceph-osd", "-i", 0, "--mkfs", "--osd-uuid", osd)
        self.spawn("ceph-osd", "-i", 0)
        self.spawn("ceph-mds", "-i", "a")
        for pool in ("meta", *self.POOLS):
            self.call("ceph", "osd", "pool", "create", pool)
        self.call("ceph", "fs", "new", "test", "meta", self.POOLS[0])
        self.call("ceph", "fs", "add_data_pool", "test", self.POOLS[1])
        wait_until(lambda: "up:active" in self.call("ceph", "mds", "stat"), "the metadata server", START_SECONDS)
        for mount in (self.path, self.other):
            self.spawn("ceph-fuse", mount)
        wait_until(lambda: self.path.is_mount() and self.other.is_mount(), "the clients", START_SECONDS)

    def mount_behind(self, path: Path) -> Path:
        """As a client whose clock is an hour behind."""
        path.mkdir()
        self.spawn(*under_clock("-1h"), "ceph-fuse", path)
        wait_until(path.is_mount, "the client", START_SECONDS)
        return path

    def start_gateway(self) -> str:
        """Returns the URL of its S3 gateway, which takes KEYS."""
        address = f"127.0.0.1:{free_port()}"
        self.call("radosgw-admin", "user", "create", "--uid", "sheaf", "--display-name", "sheaf",
                  "--access-key", self.KEYS["AWS_ACCESS_KEY_ID"], "--secret", self.KEYS["AWS_SECRET_ACCESS_KEY"])
        self.spawn("radosgw", "--rgw-frontends", f"beast endpoint={address}")
        wait_until(lambda: run("curl", "-fs", "-m", 5, address, code=None).code == 0, "the gateway", START_SECONDS)
        return f"http://{address}"

    def stop(self) -> None:
        for mount in (self.path, self.other):
            unmount(mount)
        for daemon in reversed(self.daemons):
            daemon.kill()
