#!/usr/bin/python3
"""Prints a list of changes from a policy scan of IBM Storage Scale. It needs root.

    sheaf backup /gpfs/fs1/projects --changes-command storage_scale_changes.py

UNTRIED: it follows the manual of release 5.2, and has never run on Storage Scale. Compare a night with --rescan first.

It selects by change time, directories included. Sheaf learns of deletions by listing those again.
"""

import os
import subprocess
import tempfile
from datetime import datetime, timedelta, timezone
from pathlib import Path
from urllib.parse import quote, unquote_to_bytes

# For clocks that differ, and for change times that nodes have not yet written back.
MARGIN = timedelta(minutes=15)
TIME_FORMAT = "%Y-%m-%d %H:%M:%S"
POLICY = """RULE EXTERNAL LIST 'changed' EXEC '' ESCAPE '%/'
RULE 'since' LIST 'changed' DIRECTORIES_PLUS WHERE CHANGE_TIME >= TIMESTAMP('{since}')
"""


def print_changes(source: str, since: datetime) -> None:
    with tempfile.TemporaryDirectory() as folder:
        policy, found = Path(folder, "policy"), Path(folder, "found.list.changed")
        policy.write_text(POLICY.format(since=since.strftime(TIME_FORMAT)))
        subprocess.run(["mmapplypolicy", source, "-P", str(policy), "-I", "defer", "-f", f"{folder}/found", "-L", "0"],
                       check=True, stdout=subprocess.DEVNULL)
        print("look .")
        found.touch()  # an empty list is not written
        with found.open("rb") as lines:
            for line in lines:
                path = unquote_to_bytes(line.rstrip(b"\n").split(b" -- ", 1)[1])
                print("look", quote(os.path.relpath(path, os.fsencode(source))))


def main() -> None:
    began, last = datetime.now(timezone.utc), os.environ["SHEAF_CHANGES_FROM"]
    print("from", last)
    if last:
        print_changes(os.environ["SHEAF_SOURCE"], datetime.strptime(last, TIME_FORMAT) - MARGIN)
    print("end", began.strftime(TIME_FORMAT))


if __name__ == "__main__":
    main()
