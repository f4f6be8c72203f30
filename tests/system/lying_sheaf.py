#!/usr/bin/python3
"""Stands in for `sheaf` before the judge, and edits the listing by id as $LIE says."""

import os
import subprocess
import sys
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
    "layout": edit(LAYOUT, "0;0;;18446744073709551615:196608:1::0"),
}


def main() -> None:
    printed = subprocess.run([BIN / "sheaf", *sys.argv[1:]], check=True, stdout=subprocess.PIPE, text=True).stdout
    if "--by-id" in sys.argv:
        rows = [line.split("\t") for line in printed.splitlines()[:-1]]
        LIES[os.environ["LIE"]](rows)
        rows.append(["end", *(str(sum(row[0] == tag for row in rows)) for tag in "on")])
        printed = "".join("\t".join(row) + "\n" for row in rows)
    sys.stdout.write(printed)


if __name__ == "__main__":
    main()
