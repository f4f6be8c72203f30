"""unity.py SOURCE...: prints groups of sources that can be compiled as one, a line for each. See unity.cmake.

Sources of one group must not declare the same name, nor one that another's headers declare. clang-format puts what a
namespace declares in the first column, and that is how it is found here. A clash that this misses fails to compile.
"""

import functools
import re
import sys
from dataclasses import dataclass, field
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
# A larger group saves little more, and holds up the end of a build.
MOST_BYTES = 80_000

TYPE = re.compile(r"^(?:struct|class|enum class|enum|union|concept|using) (\w+)[ ;]", re.MULTILINE)
OTHER = re.compile(r"^(?!using |namespace )[\w\[][^(={;\n]*?[ *&](\w+)(?: =|[({\[;])", re.MULTILINE)
ENUMERATORS = re.compile(r"^enum (?!class)[^{;]*\{([^}]*)", re.MULTILINE)
# These reach into the sources that follow.
LEAKS = re.compile(r"^(#define|using namespace|template <>)", re.MULTILINE)


@functools.cache
def declared(path: Path) -> frozenset[str]:
    text = re.sub(r"//.*", "", path.read_text())
    for _ in range(4):
        text = re.sub(r"(?<=\w)<[^<>\n]*>", "", text)
    enumerators = re.findall(r"\bk[A-Z]\w*", " ".join(ENUMERATORS.findall(text)))
    return frozenset(TYPE.findall(text) + OTHER.findall(text) + enumerators)


@functools.cache
def headers(path: Path) -> frozenset[Path]:
    names = re.findall(r'^#include "(.*)"', path.read_text(), re.MULTILINE)
    direct = [found for name in names for folder in ("src", "tests") if (found := ROOT / folder / name).exists()]
    return frozenset(direct).union(*map(headers, direct))


@dataclass
class Group:
    sources: list[Path] = field(default_factory=list)
    size: int = 0
    own: set[str] = field(default_factory=set)  # the names that no header declares for its sources
    included: set[str] = field(default_factory=set)

    def take(self, source: Path) -> bool:
        included = set[str]().union(*map(declared, headers(source)))
        size = self.size + source.stat().st_size
        clashes = declared(source) & self.own or (declared(source) - included) & self.included or included & self.own
        if self.sources and (size > MOST_BYTES or clashes):
            return False
        self.sources.append(source)
        self.size = size
        self.own |= declared(source) - included
        self.included |= included
        return True


def main() -> None:
    groups: list[Group] = []
    for source in map(Path, sys.argv[1:]):
        if not LEAKS.search(source.read_text()) and not any(group.take(source) for group in groups):
            groups.append(Group())
            groups[-1].take(source)
    for group in groups:
        print(*group.sources, sep="|")


if __name__ == "__main__":
    main()
