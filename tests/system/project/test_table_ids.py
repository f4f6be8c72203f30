"""The tables of a backup are numbered in several headers. Two with one id would mix their rows."""

import re
from collections import defaultdict
from pathlib import Path

SOURCES = Path(__file__).parents[3] / "src"
FOLDERS = ("backup", "catalog", "format", "repository")
# Not tables, but the ends of ranges, and another name for the first two.
MARKERS = re.compile(r"kFirst\w+|kEndOf\w+|kCatalog")


def definitions():
    """Gives each name its expression."""
    found = {}
    for path in (path for folder in FOLDERS for path in (SOURCES / folder).rglob("*") if path.is_file()):
        text = re.sub(r"//.*", "", path.read_text())
        found.update(re.findall(r"constexpr TableId (k\w+) = ([^;]+);", text))
        found.update(re.findall(r"constexpr uint8_t (k\w+Table) = ([^;]+);", text))
        for body in re.findall(r"enum : TableId \{(.*?)\}", text, re.DOTALL):
            last = None
            for name, expression in re.findall(r"(k\w+)(?: = ([^,]+))?,", body):
                found[name], last = expression or f"{last} + 1", name
    return found


def value(expression, names):
    return sum(int(term) if term.isdigit() else value(names[term], names) for term in expression.split(" + "))


def test_no_two_tables_of_a_backup_have_one_id():
    names, tables = definitions(), defaultdict(list)
    for name in names:
        if not MARKERS.fullmatch(name):
            tables[value(name, names)].append(name)
    assert {"kNamesTable", "kUnlookedTable", "kParentsTable", "kPackPlacesTable", "kClaims"} <= set(names)
    assert [each for each in tables.values() if len(each) > 1] == []
    assert max(tables) < 128, "from there on they are the inputs of stages"
