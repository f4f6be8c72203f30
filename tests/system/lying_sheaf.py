#!/usr/bin/python3
"""Stands in for `sheaf` before the judge, and edits its answers as $LIE says."""

import errno
import json
import os
import subprocess
import sys
from pathlib import Path
from typing import Callable

from programs import BIN

Row = list[str]
ID, TYPE, STATE, MODE, LINKS, VERSION, LAYOUT = 1, 2, 3, 4, 7, 13, 16
PARENT = 2


def plain_file(rows: list[Row]) -> int:
    """The index of a regular file's row. Its only name follows."""
    files = [i for i, row in enumerate(rows) if row[0] == "o" and row[TYPE] == "f" and row[LINKS] == "1"]
    return files[len(files) // 2]


def lose_file(rows: list[Row]) -> None:
    at = plain_file(rows)
    del rows[at:at + 2]


def lose_all(rows: list[Row]) -> None:
    del rows[1:]


def lose_link(rows: list[Row]) -> None:
    del rows[next(i for i, row in enumerate(rows) if row[0] == "n" and rows[i - 1][0] == "n")]


def double_object(rows: list[Row]) -> None:
    at = plain_file(rows)
    rows[at:at] = rows[at:at + 2]


def double_name(rows: list[Row]) -> None:
    at = plain_file(rows) + 1
    rows.insert(at, [*rows[at][:-1], "again"])


def edit(field: int, value: str, offset: int = 0) -> Callable[[list[Row]], None]:
    def change(rows: list[Row]) -> None:
        rows[plain_file(rows) + offset][field] = value or rows[0][ID]
    return change


def stand_in(rows: list[Row]) -> int:
    return next(i for i, row in enumerate(rows) if row[0] == "o" and row[ID].startswith("f" * 10))


def edit_stand_in(rows: list[Row]) -> None:
    rows[stand_in(rows)][MODE] = "7777"


def double_stand_in(rows: list[Row]) -> None:
    at = stand_in(rows)
    rows[at:at] = rows[at:at + 2]


LIES = {
    "lose_file": lose_file,
    "lose_all": lose_all,
    "lose_link": lose_link,
    "double_object": double_object,
    "double_name": double_name,
    "misplace": edit(PARENT, "", offset=1),
    "hide": edit(STATE, "missing"),
    "version": edit(VERSION, "12345"),
    "mode": edit(MODE, "7777"),
    "closed": edit(MODE, "600"),
    "stand_in": edit_stand_in,
    "double_stand_in": double_stand_in,
    "layout": edit(LAYOUT, "0;0;;18446744073709551615:196608:1::0"),
}


def claim_an_unreadable(directory: str, number: int = errno.EIO) -> str:
    excuse = {"type": "skipped", "reason": "unlisted", "error": True, "errno": number, "id": directory,
              "parent": "0" * 32}
    return json.dumps(excuse) + "\n"


def claim_a_guard(reason: str, guarded: str) -> str:
    number = errno.EBUSY if reason == "lacks_attributes" else 0
    excuse = {"type": "skipped", "reason": reason, "error": False, "errno": number, "id": guarded, "parent": "0" * 32}
    return json.dumps(excuse) + "\n"


def flip_a_byte(target: Path) -> None:
    file = next(path for path in target.rglob("*") if path.is_file() and not path.is_symlink() and path.stat().st_size)
    contents = file.read_bytes()
    file.chmod(0o600)
    file.write_bytes(bytes([contents[0] ^ 1]) + contents[1:])


def ask(*arguments: str) -> str:
    return subprocess.run([BIN / "sheaf", *arguments], check=False, stdout=subprocess.PIPE, text=True).stdout


def main() -> None:
    lie, command = os.environ["LIE"], sys.argv[1]
    hides_lost = lie == "no_lost" and os.environ["LIE_ABOUT"] in sys.argv
    printed = ask(*(word for word in sys.argv[1:] if not (hides_lost and word == "--with-lost")))
    if command == "ls" and lie in LIES and os.environ.get("LIE_ABOUT", "") in " ".join(sys.argv):
        rows = [line.split("\t") for line in printed.splitlines()[:-1]]
        LIES[lie](rows)
        rows.append(["end", *(str(sum(row[0] == tag for row in rows)) for tag in "on")])
        printed = "".join("\t".join(row) + "\n" for row in rows)
    elif command == "ls" and lie in ("listed_closed", "older_rights"):
        rows = [line.split("\t") for line in printed.splitlines()]
        for row in rows:
            if row[:2] == ["o", os.environ["LIE_ABOUT"]]:
                row[MODE] = "700" if row[TYPE] == "d" else "600"
        printed = "".join("\t".join(row) + "\n" for row in rows)
    elif command == "skipped" and lie in ("excuse", "outage"):
        root = ask("ls", sys.argv[2], "--by-id").split("\t")[1]
        printed = claim_an_unreadable(root, errno.EIO if lie == "excuse" else errno.EHOSTDOWN)
    elif (command, lie) == ("skipped", "unlisted"):
        printed += claim_an_unreadable(os.environ["LIE_ABOUT"])
    elif command == "skipped" and lie in ("busy", "lacks_attributes", "listed_closed"):
        printed += claim_a_guard(lie.removeprefix("listed_"), os.environ["LIE_ABOUT"])
    elif (command, lie) == ("skipped", "older_rights"):
        printed += claim_a_guard(lie, os.environ["LIE_ABOUT"]) + claim_a_guard("pending", os.environ["LIE_PENDING"])
    elif (command, lie) == ("skipped", "lookup"):
        printed += json.dumps({"type": "skipped", "reason": "lookup_failed", "error": True, "errno": errno.EHOSTDOWN,
                               "id": "0" * 32, "parent": os.environ["LIE_ABOUT"],
                               "name": os.environ["LIE_NAME"]}) + "\n"
    elif (command, lie) == ("skipped", "silence"):
        printed = "".join(line for line in printed.splitlines(True) if os.environ["LIE_ABOUT"] not in line)
    elif (command, lie) == ("snapshots", "proof"):
        printed = printed.replace('"proof":"log"', '"proof":"relisting"')
    elif (command, lie) == ("restore", "bytes"):
        flip_a_byte(Path(sys.argv[3]))
    sys.stdout.write(printed)


if __name__ == "__main__":
    main()
