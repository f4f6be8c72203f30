"""Each folder of src/, and of src/backup/, includes only itself and the folders before it."""

import re
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]
# The files at the top of src/backup/ come last.
BACKUP_FOLDERS = ["run", "walk", "night", "keep", "relist", "catchup", "list", "rolling", "projects", "seal"]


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


def test_each_folder_of_backup_uses_only_those_before_it():
    order = [Path("backup", folder) for folder in BACKUP_FOLDERS]
    assert {path.name for path in (ROOT / "src/backup").iterdir() if path.is_dir()} == set(BACKUP_FOLDERS)
    wrong = [(str(path), included) for place, folder in enumerate(order) for path, included in includes_of(folder)
             if included.startswith("backup/") and Path(included).parent not in order[:place + 1]]
    assert wrong == []


def files_with(pattern):
    sources = (path for path in (ROOT / "src").rglob("*") if path.suffix in (".h", ".cpp"))
    return {str(path.relative_to(ROOT / "src")) for path in sources if re.search(pattern, path.read_text())}


def test_the_state_of_a_backup_is_its_own():
    assert {path.split("/")[0] for path in files_with(r"\bBackupState\b")} == {"backup"}


def test_one_place_sets_a_verdict():
    # The other is the reader of format 1.
    assert files_with(r"(\.|->)verdict = ") == {"format/lack.cpp", "format/schema.cpp"}
