"""Each folder of src/ includes only itself and the folders before it."""

import re
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]


def includes_of(folder):
    for path in (ROOT / "src" / folder).rglob("*"):
        if path.suffix in (".h", ".cpp"):
            for included in re.findall(r'^#include "(.+)"', path.read_text(), re.M):
                yield path.relative_to(ROOT), included


def test_each_folder_uses_only_those_before_it():
    order = re.search(r"set\(SHEAF_FOLDERS ([^)]+)\)", (ROOT / "CMakeLists.txt").read_text())[1].split()
    assert {path.name for path in (ROOT / "src").iterdir()} <= set(order)
    wrong = [(str(path), included) for place, folder in enumerate(order) for path, included in includes_of(folder)
             if included.split("/")[0] not in order[:place + 1]]
    assert wrong == []
