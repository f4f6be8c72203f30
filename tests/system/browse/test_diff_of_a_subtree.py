"""`diff SNAPSHOT:PATH OTHER`."""

import os
import shutil

from trees import write

ONE = ("--jobs", 1, "--walkers", 1)


def differences(repo, *arguments):
    return {(line["change"], line["path"]) for line in repo("diff", *arguments, "--json").lines("difference")}


def test_only_that_subtree_is_compared_with_a_snapshot_or_with_a_live_directory(repo, tmp_path):
    home = tmp_path / "home"
    for path in ("ann/thesis/text", "ann/notes", "ann/one", "bob/mail"):
        write(home / path, b"saved")
    os.link(home / "ann/one", home / "ann/two")
    first = repo.backup(home, *ONE)["snapshot"]
    (home / "ann/thesis/text").rename(home / "ann/thesis/text.locked")
    for path in ("ann/notes", "bob/mail"):
        write(home / path, b"encrypted")
    repo.backup(home, *ONE)
    changes = {("removed", "thesis/text"), ("added", "thesis/text.locked"), ("modified", "notes")}
    for before in (f"{first}:ann", f"{first}:{home}/ann"):
        for other in ("latest", "latest:ann", home / "ann"):
            assert differences(repo, before, other) == changes
    assert differences(repo, f"{first}:bob/mail", "latest") == {("modified", "")}
    assert "no directory" in repo("diff", f"{first}:bob/mail", home / "bob/mail", code=2).stderr
    repo("diff", f"{first}:carl", "latest", code=1)

    shutil.copy2(home / "ann/one", home / "copy")
    (home / "copy").rename(home / "ann/two")
    assert differences(repo, "latest:ann", home / "ann") & {("attributes", "one"), ("attributes", "two")}
    (home / "bob").rename(home / "robert")
    second = repo.json("snapshots")[-1]["id"]
    repo.backup(home, *ONE)
    assert differences(repo, f"{second}:bob", "latest") == {("removed", ""), ("removed", "mail")}
    assert differences(repo, f"{second}:bob", "latest:robert") == set()
