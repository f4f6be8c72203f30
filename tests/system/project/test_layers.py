"""Each folder of src/, and of src/backup/, includes only itself and the folders before it."""

import re
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]
# The files at the top of src/backup/ come last.
BACKUP_FOLDERS = ["run", "walk", "night", "keep", "relist", "catchup", "list", "rolling", "projects", "seal"]
# What these folders offer beside their part.h. Their other headers are private. All of run/ and walk/ is shared.
SHARED_HEADERS = {
    "night": "wind_down long_rescan older_rights order reread turns unconfirmed unplaced_mounts",
    "keep": "lost names tidy",
    "relist": "project_proofs proof tasks",
    "catchup": "catch_up log_watch logs writers",
    "list": "following",
    "rolling": "beside rolling sweep unlogged_opens",
    "projects": "rows sums",
    "seal": "late_loss stored_objects",
}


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


def test_the_parts_of_a_backup_keep_their_headers_to_themselves():
    used = {(header.parent.name, header.stem) for path, included in includes_of("")
            if (header := Path(included)).parent.parent == Path("backup") and path.parent != "src" / header.parent
            and header.parent.name in SHARED_HEADERS and header.stem != "part"}
    assert used == {(folder, name) for folder, names in SHARED_HEADERS.items() for name in names.split()}


def files_with(pattern):
    sources = (path for path in (ROOT / "src").rglob("*") if path.suffix in (".h", ".cpp"))
    return {str(path.relative_to(ROOT / "src")) for path in sources if re.search(pattern, path.read_text())}


def test_the_state_of_a_backup_is_its_own():
    assert {path.split("/")[0] for path in files_with(r"\bBackupState\b")} == {"backup"}


def test_one_place_sets_a_verdict():
    # The other is the reader of format 1.
    assert files_with(r"(\.|->)verdict = ") == {"format/lack.cpp", "format/schema.cpp"}


def test_no_task_asks_for_the_name_of_its_row():
    # These plan, resume or describe a run.
    assert files_with(r"cursor_?\.row\b(?!\()") == {
        "engine/stage_table.h", "backup/program.cpp", "backup/worker.cpp", "restore/stages.cpp",
        "upkeep/filter/stages.cpp"}
