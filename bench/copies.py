"""`copy` and `lock` beside other tools. Figures are seconds, with the final sync."""

import base64
import hashlib
import multiprocessing
import os
import shutil
import time
from pathlib import Path
from typing import Callable

from harness import MOST_SECONDS, Bench, Figures, Sheaf, run, simfs, timed
from peers import TOP_DIRECTORIES, make_part
from servers import Minio


def synced(action: Callable[[], object]) -> float:
    os.sync()
    return timed(action) + timed(os.sync)


def make_large(root: Path, size: int, part: int) -> None:
    (root / f"file-{part}").write_bytes(os.urandom(size // TOP_DIRECTORIES))


def beside_peers(bench: Bench, make: Callable[[Path, int, int], None], amount: int) -> Figures:
    """From one directory to another: the first copy, and that of a night in which one file of 64 was rewritten."""
    figures = {}
    with bench.scratch() as tree, bench.scratch() as folder, bench.repository() as origin, bench.repository() as vault:
        def restic(place: str, *arguments: object) -> None:
            env = {"RESTIC_PASSWORD": "x", "RESTIC_FROM_PASSWORD": "x", "RESTIC_CACHE_DIR": str(folder / "cache")}
            run("restic", "-q", "-r", folder / place, *arguments, env=env, timeout=MOST_SECONDS)

        with multiprocessing.Pool() as pool:
            pool.starmap(make, [(tree, bench.scaled(amount), part) for part in range(TOP_DIRECTORIES)])
        restic("first", "init")
        restic("second", "init", "--from-repo", folder / "first", "--copy-chunker-params")
        for turn in ("first", "night"):
            for path in sorted(tree.rglob("file-*"))[::64] if turn == "night" else []:
                path.write_bytes(os.urandom(path.stat().st_size))
            origin.backup(tree, timeout=MOST_SECONDS)
            restic("first", "backup", tree)
            figures[f"{turn}_sheaf"] = synced(lambda: origin("copy", "--to", vault.location, "--vault"))
            figures[f"{turn}_restic"] = synced(lambda: restic("second", "copy", "--from-repo", folder / "first"))
            figures[f"{turn}_rclone"] = synced(lambda: run("rclone", "copy", origin.location, folder / "files"))
        figures["disk"] = origin.kept_bytes() / bench.disk_rate()
        shutil.rmtree(folder / "files")
        vault("restore", "latest", folder / "out")
        run("diff", "-r", tree, folder / "out")
    return figures


def copy_small(bench: Bench) -> Figures:
    """300,000 small files into a vault, beside `restic copy`, and `rclone copy` of Sheaf's objects"""
    return beside_peers(bench, make_part, 300_000)


def copy_large(bench: Bench) -> Figures:
    """The same for 4 GiB of random bytes in 64 files"""
    return beside_peers(bench, make_large, 4 << 30)


def copy_catalog(bench: Bench) -> Figures:
    """10 million tiny files, and a night of 100,000 changes, into a vault and into a plain copy"""
    figures = {}
    with bench.site(10_000_000) as site, bench.repository() as vault, bench.repository() as plain:
        for turn, mode in (("first", "full"), ("night", "log")):
            if turn == "night":
                simfs("churn", site.source, "--files", bench.scaled(100_000))
            site.backup(mode=mode, judge=False)
            figures[f"{turn}_vault"] = synced(lambda: site.repo("copy", "--to", vault.location, "--vault"))
            figures[f"{turn}_plain"] = synced(lambda: site.repo("copy", "--to", plain.location))
        vault("check", "--read-data")
    return figures


def lock_objects(bench: Bench) -> Figures:
    """`lock` of 30,000 objects on one MinIO, without its waits, beside curl sending the same locks"""
    with bench.scratch() as folder:
        minio = Minio(folder / "minio")
        try:
            def put(targets: list[str], *options: object) -> None:
                (folder / "urls").write_text("".join(f'url = "{minio.url}/locked{each}"\n' for each in targets))
                run("curl", "-sSf", "-X", "PUT", "--parallel", "--parallel-max", 64, "--aws-sigv4",
                    "aws:amz:us-east-1:s3", "-u", f"{minio.USER}:{minio.SECRET}", "-H",
                    "x-amz-content-sha256: UNSIGNED-PAYLOAD", *options, "-K", folder / "urls", timeout=MOST_SECONDS)

            def lock(days: int) -> float:
                return timed(lambda: sheaf("lock", "--for", f"{days}d", "--inventories", folder, timeout=MOST_SECONDS))

            put([""], "-H", "x-amz-bucket-object-lock-enabled: true")
            sheaf = Sheaf(folder, f"s3:{minio.url}/locked/repo", minio.env | {"SHEAF_S3_LISTING_LAG": "0"})
            sheaf("init", "--ledger", folder / "ledger")
            sheaf.backup(Path(__file__).parent)
            figures = {"few": lock(1)}
            put([f"/repo/packs/{n // 500:016x}/{n:016x}.bundle" for n in range(bench.scaled(30_000))], "-d", "x")
            figures |= {"first": lock(1), "again": lock(1), "renewal": lock(2)}
            rows = [line.split() for line in max(folder.glob("*.inventory")).read_text().splitlines()[1:]]
            assert len(rows) > bench.scaled(30_000)
            until = time.strftime("%FT%TZ", time.gmtime(time.time() + 9 * 86400))
            body = f"<Retention><Mode>COMPLIANCE</Mode><RetainUntilDate>{until}</RetainUntilDate></Retention>"
            md5 = "Content-MD5: " + base64.b64encode(hashlib.md5(body.encode()).digest()).decode()
            targets = [f"/repo/{row[0]}?retention=&versionId={row[1]}" for row in rows]
            return figures | {"curl": timed(lambda: put(targets, "-d", body, "-H", md5))}
        finally:
            minio.stop()


BENCHMARKS = (copy_small, copy_large, copy_catalog, lock_objects)
