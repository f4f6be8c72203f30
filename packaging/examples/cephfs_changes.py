#!/usr/bin/python3
"""Prints the list of changes of a CephFS, for a directory of `.snap`.

    sheaf backup /ceph/projects/.snap/today --name projects --changes-command cephfs_changes.py

It lists what has a late ctime, and descends only where `ceph.dir.rctime` is late. That time is a hint, so keep the
rolling rescan on. No two rctimes are compared, so one that lies in the future or moves in a snapshot only costs time.

A live tree gets a list that starts nowhere, and so a rescan: its rctimes stand still while a job keeps writing through
one handle. To make a snapshot has every client tell of such writes.
"""

import argparse
import collections
import contextlib
import errno
import itertools
import os
import stat
import sys
import threading
import time
from functools import partial
from queue import LifoQueue
from typing import Callable, List, Optional
from urllib.parse import quote

BATCH = 128  # entries in one task
MOST_TASKS = 4096  # beyond so many, a thread examines what it has listed, and does not queue it
FEW_LINKS = 10  # of a directory, which has one for each directory in it
SLOW_SECONDS = 0.5
ROOT_INODE = 1
INODE_BITS = (1 << 48) - 1  # above them, ceph-fuse has a tag for the snapshot


def time_in(path: bytes, name: str) -> Optional[float]:
    try:
        return float(os.getxattr(path, name, follow_symlinks=False).rstrip(b"\0"))
    except OSError as error:
        if error.errno not in (errno.ENODATA, errno.EOPNOTSUPP):
            raise
        return None


def inode_of(path: bytes) -> int:
    return os.lstat(path).st_ino & INODE_BITS


def live_path(view: bytes) -> Optional[bytes]:
    """The path without `.snap/NAME`, if that leads to the same directory."""
    top = view
    while top != b"/" and time_in(os.path.dirname(top), "ceph.snap.btime"):
        top = os.path.dirname(top)
    live = os.path.dirname(os.path.dirname(top)) + view[len(top):]
    # ceph-fuse numbers the top of its mount 1, whatever directory that is.
    return live if os.path.isdir(live) and inode_of(live) in (inode_of(view), ROOT_INODE) else None


class Finder:
    """Paths start at the working directory. `live` is the tree of which that is a snapshot."""

    def __init__(self, live: Optional[bytes], since: float) -> None:
        self.live, self.since = live, since
        self.tasks: "LifoQueue[Callable[[], None]]" = LifoQueue()
        self.asks_live_first = False
        self.output = threading.Lock()
        self.failure: Optional[Exception] = None

    def run(self, threads: int) -> None:
        self.tasks.put(partial(self.examine, [b"."]))
        for _ in range(threads):
            threading.Thread(target=self.work, daemon=True).start()
        self.tasks.join()
        if self.failure:
            raise self.failure

    def work(self) -> None:
        while True:
            task = self.tasks.get()
            try:
                if not self.failure:
                    task()
            except Exception as error:
                self.failure = error
            self.tasks.task_done()

    def say(self, word: str, path: bytes) -> None:
        with self.output:
            print(word, quote(path))

    def status_of(self, path: bytes) -> os.stat_result:
        """In a snapshot, a file that another client has written may take seconds. Not after a look at the live one."""
        if self.live and self.asks_live_first:
            with contextlib.suppress(OSError):
                os.lstat(os.path.join(self.live, path))
        began = time.monotonic()
        status = os.lstat(path)
        if time.monotonic() - began > SLOW_SECONDS:
            self.asks_live_first = True
        return status

    def examine(self, paths: List[bytes]) -> None:
        for path in paths:
            try:
                status = self.status_of(path)
            except OSError:
                self.say("below", path)  # Sheaf finds out what is wrong, and reports it
                continue
            if status.st_ctime >= self.since:
                self.say("look", path)
            if stat.S_ISDIR(status.st_mode):
                self.tasks.put(partial(self.descend, path, status))

    def descend(self, path: bytes, status: os.stat_result) -> None:
        try:
            if status.st_ctime < self.since and not self.has_late_rctime(path, status):
                return
            if self.live and status.st_nlink > FEW_LINKS:
                self.list_live(os.path.join(self.live, path))
            with os.scandir(path) as entries:
                while True:
                    batch = [os.path.join(path, entry.name) for entry in itertools.islice(entries, BATCH)]
                    if not batch:
                        return
                    if self.tasks.qsize() < MOST_TASKS:
                        self.tasks.put(partial(self.examine, batch))
                    else:
                        self.examine(batch)
        except OSError:
            self.say("below", path)

    @staticmethod
    def list_live(directory: bytes) -> None:
        """This spares the client a request to look up each directory in it."""
        with contextlib.suppress(OSError), os.scandir(directory) as entries:
            collections.deque(entries, maxlen=0)

    def has_late_rctime(self, path: bytes, status: os.stat_result) -> bool:
        """The live tree is asked: a write's time climbs for some seconds, and need not reach a snapshot."""
        directory = os.path.join(self.live or b".", path)
        try:
            if self.live and path != b"." and inode_of(directory) != status.st_ino & INODE_BITS:
                return True
            rctime = time_in(directory, "ceph.dir.rctime")
        except OSError:
            return True
        if rctime is None:
            raise OSError(errno.EXDEV, "another filesystem is mounted there")
        return rctime >= self.since


def parse_token(token: str) -> Optional[float]:
    try:
        return float(token)
    except ValueError:
        return None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--margin", type=float, default=900, metavar="SECONDS",
                        help="by how much a client's clock may be behind (default: %(default)s)")
    parser.add_argument("--wait", type=float, default=60, metavar="SECONDS",
                        help="how long a write takes to show in rctime (default: %(default)s)")
    parser.add_argument("--threads", type=int, default=32, help="requests in flight (default: %(default)s)")
    options = parser.parse_args()
    if not (options.margin >= 0 and options.wait >= 0 and options.threads > 0):
        parser.error("no time may be negative, and it takes at least one thread")
    if "SHEAF_SOURCE" not in os.environ:
        parser.error("give this program to `sheaf backup --changes-command`")
    root, token = os.path.realpath(os.environb[b"SHEAF_SOURCE"]), os.environ.get("SHEAF_CHANGES_FROM", "")
    if time_in(root, "ceph.dir.rctime") is None:
        sys.exit(f"{os.fsdecode(root)} is not on a CephFS")
    made = time_in(root, "ceph.snap.btime")
    end, last = made or time.time(), parse_token(token)
    # No time tells what an older snapshot lacks.
    if not made or last is None or not last <= end:
        print("from")
    else:
        print("from", token)
        time.sleep(min(options.wait, max(0, made + options.wait - time.time())))
        os.chdir(root)  # each path through `.snap` costs a request
        Finder(live_path(root), last - options.margin).run(options.threads)
    if made:
        print("exact")
    else:
        print(f"{os.fsdecode(root)} is no snapshot, so its changes cannot be listed", file=sys.stderr)
    # A write's time climbs from only one of a file's links, which may lie anywhere in the filesystem.
    if inode_of(root) != ROOT_INODE:
        print("links")
    print("end", repr(end))


if __name__ == "__main__":
    main()
