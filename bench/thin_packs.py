#!/usr/bin/python3
"""Lets one machine hold a backup that is larger than its disk, by destroying most of its contents.

A backup never reads a pack back, so it does the same work if packs are emptied after the store has
acknowledged them. The catalog stays whole, and so does one pack in KEEP. The repository is then good
for measuring and for judging by identity, and for nothing else.
"""

import argparse
import time
import zlib
from pathlib import Path


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("packs", type=Path, help="the repository's packs folder on the drive of a one-drive MinIO")
    parser.add_argument("--keep", type=int, default=16)
    parser.add_argument("--spare-while", type=Path, help="keep every pack that appears while this file exists")
    options = parser.parse_args()
    seen: set[Path] = set()
    while True:
        sparing = options.spare_while is not None and options.spare_while.exists()
        for pack in set(options.packs.glob("*/*")) - seen:
            for part in pack.glob("*/part.1"):
                seen.add(pack)
                if not sparing and zlib.crc32(pack.name.encode()) % options.keep != 0:
                    part.write_bytes(b"")
        time.sleep(3)


if __name__ == "__main__":
    main()
