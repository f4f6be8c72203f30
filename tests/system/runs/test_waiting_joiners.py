"""Which runs `join --wait` follows, and whose verdict it exits with."""

from event_clock import hurried
from mounts import needs_root
from programs import wait_until
from runs.test_abort_in_the_last_stages import WITHOUT_PRIVILEGE
from runs.test_joiners import ONE, fill
from trees import write

pytestmark = hurried


@needs_root
def test_a_late_joiner_of_two_sources_exits_with_the_worse_code(repo, tmp_path, clock):
    repo.prefix = WITHOUT_PRIVILEGE
    for name in "ab":
        fill(tmp_path / name, 100)
    (tmp_path / "a/closed").mkdir(0)
    tables = "".join(f"[[source]]\nname = '{name}'\npath = '{tmp_path / name}'\n" for name in "ab")
    config = ("-c", write(tmp_path / "site.toml", tables.encode()))
    first = repo.start("backup", "a", *config, *ONE, "--max-ops", 1)
    first.wait_for("progress")
    first.kill()
    clock.skip(900)
    helper = repo.start("join", "--wait", *config, *ONE)
    helper.wait_for("joined")
    repo("limit", "a", *config, "--max-ops", 0)
    helper.wait_for("summary", lambda line: line["verdict"] == "partial")
    second = repo.start("backup", "b", *config, *ONE, "--max-ops", 1)
    wait_until(lambda: len(helper.lines("joined")) == 2, "the helper")
    repo("limit", "b", *config, "--max-ops", 0)
    second.wait()
    helper.wait(code=3)


def test_a_machine_that_waits_goes_on_after_another_commands_deadline(repo, simfs_up):
    source = simfs_up("--mds", 1, "--oss", 1, "--files", 10000, "--sizes", "tiny")
    backup = ("backup", source, *ONE, "--max-ops", 20)
    repo.start(*backup, "--stop-at", "8h").wait_for("checkpoint", lambda line: line["saved"] > 0)
    helper = repo.start("join", "--wait", *ONE)
    helper.wait_for("joined")
    repo(*backup, "--stop-at", "5s", code=4)
    wait_until(lambda: not helper.running() or len(helper.lines("joined")) > 1, "its next step")
    assert helper.running()
