"""The help, its examples, and what a typo is told."""

import re
import shlex

import pytest


def commands(sheaf):
    return re.findall(r"^  ([a-z-]+)  ", sheaf("--help").stdout.split("Commands:")[1].split("Examples:")[0], re.M)


def test_help_has_no_debris_and_its_examples_parse(sheaf):
    examples = []
    for command in commands(sheaf):
        text = sheaf("help", command).stdout
        assert not re.search(r"UINT|TEXT|FLOAT|Excludes:|Needs:|REQUIRED|Env:|{false}", text), text
        examples += re.findall(r"^  sheaf (.*)", text, re.M)
    assert len(examples) > 20
    for example in examples:
        # The file is read once all arguments have been accepted.
        words = shlex.split(re.sub(r"-c \S+", "", example))
        assert "cannot read the configuration file" in sheaf("-c", "/absent.toml", *words, code=2).stderr, example


@pytest.mark.parametrize("typed, told", [
    ("restor", "unknown command restor; did you mean restore?"),
    ("backup x --exlude y", "unknown option --exlude; did you mean --exclude?"),
    ("key paswd", "did you mean passwd?"),
    ("frobnicate", "unknown command frobnicate; see 'sheaf --help'"),
    ("backup x y", "takes no further argument such as y"),
    ("backup", "SOURCE is required; see 'sheaf backup --help'"),
    ("-r sftp:localhost:/x init", "not an address that Sheaf knows"),
])
def test_a_typo_gets_a_suggestion(sheaf, tmp_path, typed, told):
    assert told in sheaf(*typed.split(), code=2, cwd=tmp_path).stderr


def test_the_manual_page_has_whole_value_names_and_examples(sheaf):
    page = sheaf("generate", "man").stdout
    assert "HH:MM:SS]" in page and "sheaf join \\-\\-wait" in page
    assert "OLD:NEW" in page and "{false}" not in page
