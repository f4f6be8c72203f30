"""A sending of a part that the store has not answered may yet remove that part on MinIO, whenever it is completed."""

import collections
import itertools
import os
import random
import re

import pytest

from event_clock import hurried
from faulty_proxy import FaultyProxy
from programs import Sheaf
from servers import Minio
from stores import test_s3_servers
from stores.test_s3_servers import SMALL, through
from trees import assert_identical, write

proxy, saved = test_s3_servers.proxy, test_s3_servers.saved

UNANSWERED = ["lose", "late", "page", (502, "BadGateway"), (503, ""), (499, "ClientDisconnected")]
REFUSED = [(503, "SlowDown"), (500, "InternalError")]
ONE_BUNDLE = [*SMALL, "--checkpoint-interval", 600]
FIRST_SEED = int(os.environ.get("SHEAF_FIRST_SEED", 0))


class Parts:
    """Spoils the parts for which `draw` gives a fault, and knows what has become of their uploads."""

    def __init__(self, proxy, draw):
        self.proxy, self.draw = proxy, draw
        self.unanswered, self.completed = set(), set()
        self.struck = collections.Counter()
        proxy.spoil_path = self.spoil

    def spoil(self, method, path):
        upload = path.partition("uploadId=")[2]
        if upload and method == "POST":
            self.completed.add(upload)
            self.deliver_late_ones()
        if method != "PUT" or not upload or not (fault := self.draw(path)):
            return None
        self.struck[path.split("/")[2]] += 1
        self.unanswered.update([upload] * (fault in UNANSWERED))
        return fault

    def deliver_late_ones(self):
        for _ in range(len(self.proxy.late)):
            try:
                self.proxy.late.pop()()
            except IndexError:  # another request has passed it on
                return

    def check(self):
        self.deliver_late_ones()
        assert self.unanswered and self.completed and not self.unanswered & self.completed


def fill(tree, seed):
    """More than a pack and a part, so that a copy too sends several parts."""
    for number in range(5):
        write(tree / f"large-{number}", random.Random(f"{seed} {number}").randbytes(6 << 20))


def assert_whole(repo, tree):
    repo("check", "--read-data", *SMALL)
    repo("restore", "latest", tree.parent / "out", *SMALL)
    assert_identical(tree, tree.parent / "out")


@hurried
@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + int(os.environ.get("SHEAF_SEEDS", 3))))
def test_no_command_completes_an_upload_with_a_part_that_came_late_or_twice(owned, minio, proxy, tmp_path, seed):
    server = ["MinIO", "AmazonS3", "nginx"][seed % 3]
    proxy.rewrite = lambda status, headers: (status, {**headers, "server": server})
    env = {**minio.env, "SHEAF_S3_LISTING_LAG": "0"}
    origin, copy = (owned(Sheaf, f"{through(proxy)}/{name}", env) for name in ("origin", "copy"))
    origin.init(tmp_path / "ledger")
    copy.init(tmp_path / "ledger-of-copy")
    drawn = collections.Counter()

    def draw(path):
        """The first part of each number in each folder: one in two, and always the second part of a bundle."""
        place = *path.split("/")[2:4], re.search(r"partNumber=(\d+)", path)[1]
        drawn[place] += 1
        faults = UNANSWERED if place[1:] == ("packs", "2") else UNANSWERED + REFUSED + [None] * 8
        return random.Random(f"{seed} {place}").choice(faults) if drawn[place] == 1 else None

    parts = Parts(proxy, draw)
    fill(tree := tmp_path / "tree", seed)
    assert origin.backup(tree, *ONE_BUNDLE)["verdict"] == "complete"
    origin("copy", "--to", copy.location, *SMALL)
    origin("check", "--read-data", *SMALL)
    assert_whole(copy, tree)
    assert drawn["origin", "packs", "2"] and drawn["copy", "packs", "2"]
    parts.check()


@hurried
@pytest.mark.parametrize("fault", ["lose", "late"])
@pytest.mark.parametrize("numbers", [(1, 1), (2, 2), (3, 2), (4, 1)], ids=str)
def test_each_part_of_a_bundle_may_come_twice_or_late(owned, minio, proxy, tmp_path, fault, numbers):
    """The numbers are those of a part of the backup, which has four, and of the copy, which has at least two."""
    env = {**minio.env, "SHEAF_S3_LISTING_LAG": "0"}
    origin, copy = (owned(Sheaf, f"{through(proxy)}/{name}", env) for name in ("origin", "copy"))
    origin.init(tmp_path / "ledger")
    copy.init(tmp_path / "ledger-of-copy")
    sent = collections.Counter()

    def draw(path):
        if not (number := re.search(r"/packs/.*partNumber=(\d+)", path)):
            return None
        place = path.split("/")[2], int(number[1])
        sent[place] += 1
        return fault if place in zip(("origin", "copy"), numbers) and sent[place] == 1 else None

    parts = Parts(proxy, draw)
    fill(tree := tmp_path / "tree", 0)
    assert origin.backup(tree, *ONE_BUNDLE)["verdict"] == "complete"
    origin("copy", "--to", copy.location, *SMALL)
    assert_whole(copy, tree)
    assert parts.struck == {"origin": 1, "copy": 1}
    parts.check()


@hurried
def test_a_part_that_the_store_itself_refuses_costs_no_upload(saved, proxy, tmp_path):
    fill(tmp_path / "tree", 0)
    faults = iter(REFUSED)
    parts = Parts(proxy, lambda path: next(faults, None) if "partNumber=2" in path else None)
    proxy.requests.clear()
    saved.backup(tmp_path / "tree", *ONE_BUNDLE)
    begun = {path.partition("uploadId=")[2] for _, path, _ in proxy.requests if ".bundle?partNumber" in path}
    assert parts.struck["packs"] == len(REFUSED) and begun <= parts.completed


@hurried
def test_a_backup_ends_on_a_link_that_breaks_in_every_large_bundle(saved, proxy, tmp_path):
    fill(tmp_path / "tree", 0)
    parts = Parts(proxy, lambda path: "lose" if "partNumber=2" in path else None)
    assert saved.backup(tmp_path / "tree", *ONE_BUNDLE)["verdict"] == "complete"
    parts.check()
    assert_whole(saved, tmp_path / "tree")


@hurried
@pytest.mark.parametrize("command", ["copy", "prune"])
def test_upkeep_ends_on_a_link_that_breaks_in_every_large_bundle(owned, minio, proxy, tmp_path, command):
    env = {**minio.env, "SHEAF_S3_LISTING_LAG": "0"}
    saved = owned(Sheaf, f"{through(proxy)}/origin", env)
    saved.init(tmp_path / "ledger")
    fill(tree := tmp_path / "tree", 0)
    saved.backup(tree, *ONE_BUNDLE)
    if command == "copy":
        written = owned(Sheaf, f"{through(proxy)}/copy", env)
        written.init(tmp_path / "ledger-of-copy")
        options = "--to", written.location
    else:
        (tree / "large-0").unlink()
        saved.backup(tree, *ONE_BUNDLE)
        saved("forget", "--keep-last", 1)
        written, options = saved, ("--max-unused", 0)
    losses = itertools.count(1)
    # The link mends at last, so that a command which never gains fails this test and does not hang it.
    parts = Parts(proxy, lambda path: "lose" if "partNumber=2" in path and next(losses) <= 12 else None)
    saved(command, *options, "--jobs", 1, "--walkers", 1)
    assert 0 < len(parts.unanswered) < 12
    parts.check()
    assert_whole(written, tree)


@hurried
@pytest.mark.parametrize(("command", "part"), [("backup", 1), ("backup", 2), ("backup", 3), ("copy", 2)])
def test_a_part_that_a_balancer_has_sent_twice_costs_no_file(owned, tmp_path, command, part):
    """Sheaf gets only good answers. The proxy plays MinIO's late removal, which the first sending has set off."""
    minio = owned(Minio, drives=4)
    balancer = owned(FaultyProxy, minio.address, lambda *_: None)
    balancer.rewrite = lambda status, headers: (status, {**headers, "server": "nginx"})
    env = {**minio.env, "SHEAF_S3_LISTING_LAG": "0"}
    written = owned(Sheaf, f"{through(balancer)}/repo", env)
    written.init(tmp_path / "ledger")
    removed = []

    def remove_late(answer):
        if b"CompleteMultipartUploadResult" in answer and b".bundle" in answer and not removed:
            removed.extend(tmp_path.glob(f"**/data/sheaf/repo/packs/**/part.{part}"))
            for shard in removed:
                shard.unlink()
        return answer

    balancer.rewrite_body = remove_late
    fill(tree := tmp_path / "tree", 0)
    if command == "backup":
        assert written.backup(tree, *ONE_BUNDLE)["verdict"] == "complete"
    else:
        origin = owned(Sheaf, tmp_path / "origin", env)
        origin.init()
        origin.backup(tree, *ONE_BUNDLE)
        origin("copy", "--to", written.location, *SMALL)
    # A check would take long to give the part up.
    assert removed and not any(shard.parent.exists() for shard in removed)
    assert_whole(written, tree)


@hurried
@pytest.mark.parametrize("drives", [1, 4])
def test_a_bundle_costs_one_read_for_two_parts_and_none_on_a_single_drive(owned, tmp_path, drives):
    minio = owned(Minio, drives=drives)
    balancer = owned(FaultyProxy, minio.address, lambda *_: None)
    repo = owned(Sheaf, through(balancer), {**minio.env, "SHEAF_S3_LISTING_LAG": "0"})
    repo.init(tmp_path / "ledger")
    fill(tmp_path / "tree", 0)
    repo.backup(tmp_path / "tree", *ONE_BUNDLE)
    parts = collections.Counter(path.partition("?")[0] for _, path, _ in balancer.requests if ".bundle?partN" in path)
    reads = collections.Counter(path for method, path, _ in balancer.requests if method == "GET")
    assert max(parts.values()) > 2
    for bundle, count in parts.items():
        # The seal may ask for its last byte.
        assert reads[bundle] - (drives > 1) * ((count + 1) // 2) in (0, 1)


@hurried
def test_the_night_after_a_check_mends_a_bundle_that_lacks_a_part(owned, minio, tmp_path):
    repo = owned(Sheaf, minio.location(), {**minio.env, "SHEAF_S3_LISTING_LAG": "0"})
    repo.init(tmp_path / "ledger")
    fill(tree := tmp_path / "tree", 0)
    repo.backup(tree, *ONE_BUNDLE)
    last = next(tmp_path.glob("**/data/sheaf/repo/packs/**/part.3"))
    last.with_name("part.2").unlink()
    repo("check", *SMALL)
    assert "large-" in repo.start("check", "--read-data", *SMALL).wait(1, 300).stdout
    assert repo.backup(tree, *SMALL)["verdict"] == "complete"
    repo("restore", "latest", tmp_path / "out", *SMALL)
    assert_identical(tree, tmp_path / "out")
