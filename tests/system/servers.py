"""Real MinIO and etcd servers for tests."""

import json
import random
import socket
from pathlib import Path
from typing import Sequence

from programs import Background, Environment, run, wait_until

# Below the ports of simfs and of outgoing connections, so that one stays free until its server binds it.
PORTS = range(3000, 8000)
MOST_CLAIMS = 100
claims: list[socket.socket] = []


def free_port() -> int:
    """Each port is claimed by the name of an abstract socket, which keeps tests in other processes off it."""
    while True:
        port = random.SystemRandom().choice(PORTS)
        claim = socket.socket(socket.AF_UNIX)
        with socket.socket() as probe:
            try:
                claim.bind(f"\0sheaf-test-port-{port}")
                probe.bind(("127.0.0.1", port))
            except OSError:
                claim.close()
                continue
        claims.append(claim)
        if len(claims) > MOST_CLAIMS:
            claims.pop(0).close()
        return port


def make_certificate(folder: Path, owner: str = "sheaf test") -> tuple[Path, Path]:
    """A self-signed certificate for 127.0.0.1, and its key, under the names that MinIO looks for."""
    folder.mkdir(parents=True)
    certificate, key = folder / "public.crt", folder / "private.key"
    run("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:prime256v1", "-nodes", "-days", 2,
        "-subj", f"/O={owner}", "-addext", "subjectAltName=IP:127.0.0.1", "-out", certificate, "-keyout", key)
    return certificate, key


class Server:
    """A server that can be killed and started again on its data. `prefix` is a command to run it under."""

    def __init__(self, folder: Path, command: Sequence[object], env: Environment, prefix: Sequence[object]) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self._launch = ([*prefix, *command], folder / "log", env)
        self._prefix = prefix
        self.start()

    def start(self) -> None:
        self.background = Background(*self._launch)

    def stop(self) -> None:
        self.background.kill()

    def wait_for_answer(self, *curl_arguments: object) -> None:
        def answered() -> bool:
            assert self.background.running(), self.background.err.read_text() + self.background.out.read_text()
            return run(*self._prefix, "curl", "-fsk", "-m", 5, *curl_arguments, code=None).code == 0
        wait_until(answered, f"an answer to {curl_arguments[-1]}")


class Minio(Server):
    """One MinIO server with the bucket `sheaf`. `env` is what a client needs."""

    USER, SECRET = "sheaf-test", "sheaf-test-secret"

    def __init__(self, folder: Path, host: str = "127.0.0.1", tls: bool = False, prefix: Sequence[object] = (),
                 extra: Environment | None = None, drives: int = 1) -> None:
        self.address = f"{host}:{free_port()}"
        self.url = f"{'https' if tls else 'http'}://{self.address}"
        self.env = {"AWS_ACCESS_KEY_ID": self.USER, "AWS_SECRET_ACCESS_KEY": self.SECRET}
        if tls:
            self.env["AWS_CA_BUNDLE"] = str(make_certificate(folder / "certs")[0])
        paths = [folder / "data", *(folder / f"drive{number}" / "data" for number in range(1, drives))]
        for path in paths:
            (path / "sheaf").mkdir(parents=True)
        command = ["minio", "server", "--quiet", "--address", self.address, "--certs-dir", folder / "certs", *paths]
        settings = {"MINIO_ROOT_USER": self.USER, "MINIO_ROOT_PASSWORD": self.SECRET, "MINIO_UPDATE": "off",
                    "MINIO_BROWSER": "off", "MINIO_CI_CD": "on", "HOME": str(folder)}
        super().__init__(folder, command, {**settings, **(extra or {})}, prefix)
        self.wait_ready()

    def wait_ready(self) -> None:
        self.wait_for_answer(f"{self.url}/minio/health/cluster")

    def location(self, prefix: str = "repo") -> str:
        return f"s3:{self.url}/sheaf/{prefix}"


class SeaweedFs(Server):
    """A second S3 server, in one process, and without the bucket `sheaf`. `env` is what a client needs."""

    def __init__(self, folder: Path) -> None:
        self.env = {"AWS_ACCESS_KEY_ID": Minio.USER, "AWS_SECRET_ACCESS_KEY": Minio.SECRET}
        (folder / "data").mkdir(parents=True)
        keys = [{"accessKey": Minio.USER, "secretKey": Minio.SECRET}]
        (folder / "s3.json").write_text(json.dumps({"identities": [
            {"name": "test", "credentials": keys, "actions": ["Admin", "Read", "Write", "List"]}]}))
        ports = {f"-{part}.port{kind}": free_port() for part in ("master", "volume", "filer", "s3")
                 for kind in ("", ".grpc")}
        self.url = f"http://127.0.0.1:{ports['-s3.port']}"
        command = ["weed", "server", "-s3", f"-dir={folder / 'data'}", f"-s3.config={folder / 's3.json'}",
                   "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-s3.port.iceberg=0",
                   "-master.volumeSizeLimitMB=256", "-volume.max=30", "-volume.minFreeSpace=10MiB",
                   *(f"{option}={port}" for option, port in ports.items())]
        super().__init__(folder, command, {"HOME": str(folder), "TMPDIR": str(folder)}, ())
        self._sockets = [Path(f"/tmp/seaweedfs-{part}-{port}.sock") for port in ports.values()
                         for part in ("filer", "s3", "master-grpc", "volume-grpc", "filer-grpc", "s3-grpc")]
        self.wait_for_answer(f"{self.url}/healthz")

    def stop(self) -> None:
        super().stop()
        for path in self._sockets:
            path.unlink(missing_ok=True)


class Etcd:
    """An etcd cluster with a member on each of `hosts`. `env` is what a client needs."""

    def __init__(self, folder: Path, hosts: Sequence[str] = ("127.0.0.1",), tls: bool = False,
                 prefixes: Sequence[Sequence[object]] | None = None, options: Sequence[object] = ()) -> None:
        self.addresses = [f"{host}:{free_port()}" for host in hosts]
        self.urls = [f"{'https' if tls else 'http'}://{address}" for address in self.addresses]
        self.location = f"{'etcds' if tls else 'etcd'}://{','.join(self.addresses)}"
        self.env: dict[str, str] = {}
        self._curl: list[object] = []
        if tls:
            certificate, key = make_certificate(folder / "certs")
            options = [*options, "--cert-file", certificate, "--key-file", key, "--trusted-ca-file", certificate]
            self.env = {"SHEAF_ETCD_CACERT": str(certificate), "SHEAF_ETCD_CERT": str(certificate),
                        "SHEAF_ETCD_KEY": str(key)}
            self._curl = ["--cert", certificate, "--key", key]
        peers = [f"http://{host}:{free_port()}" for host in hosts]
        cluster = ",".join(f"m{i}={peer}" for i, peer in enumerate(peers))
        self.members = [
            Server(folder / f"m{i}", [
                "etcd", "--name", f"m{i}", "--data-dir", folder / f"m{i}" / "data", "--initial-cluster", cluster,
                "--listen-client-urls", url, "--advertise-client-urls", url,
                "--listen-peer-urls", peers[i], "--initial-advertise-peer-urls", peers[i], *options,
            ], {}, prefixes[i] if prefixes else ())
            for i, url in enumerate(self.urls)
        ]
        try:
            self.wait_ready()
        except BaseException:
            self.stop()
            raise

    def wait_ready(self) -> None:
        for member, url in zip(self.members, self.urls):
            member.wait_for_answer(*self._curl, f"{url}/health")

    def stop(self) -> None:
        for member in self.members:
            member.stop()
