"""A restore exits 0 only if the target is as the source was at the snapshot's time."""

import os
import shutil

import pytest

from mounts import AS_NOBODY, NOBODY, Local, needs_root
from programs import Sheaf, run
from trees import write


def remarks(result):
    return sorted((line["kind"], line["path"]) for line in result.lines("remark"))


@needs_root
def test_what_an_earlier_night_has_left_in_the_snapshot_is_no_success(owned, open_folder):
    tree = open_folder / "source"
    for path in ("ann/thesis/main.tex", "bob/mail", "bob/notes"):
        write(tree / path, b"draft")
    run("chown", "-R", f"{NOBODY}:{NOBODY}", open_folder)
    sheaf = owned(Sheaf, open_folder / "repo", {"XDG_CACHE_HOME": str(open_folder / "cache")}, AS_NOBODY)
    sheaf.init()
    sheaf.backup(tree)
    for path in ("ann/thesis/main.tex", "bob/mail"):
        write(tree / path, b"the final text")
    for path in ("ann", "bob/mail"):
        (tree / path).chmod(0)
    sheaf.backup(tree, code=3)
    choices = [(("latest:ann/thesis",), ("missing", "ann/thesis")),
               (("latest:ann/thesis/main.tex",), ("missing", "ann/thesis")),
               (("latest", "--path", "ann/thesis"), ("missing", "ann")),
               (("latest:bob",), ("old", "bob/mail"))]
    for number, ((snapshot, *options), remark) in enumerate(choices):
        assert remark in remarks(sheaf("restore", snapshot, open_folder / str(number), *options, "--json", code=3))
    sheaf("restore", "latest:bob/notes", open_folder / "notes")
    said = sheaf("restore", "latest:ann", open_folder / "ann", code=3).stderr
    assert (open_folder / "ann/thesis/main.tex").read_bytes() == b"draft"
    assert "the snapshot lacks" in said and "not restored" not in said


@needs_root
def test_attributes_that_the_backup_had_to_leave_out_are_remarked_on(repo, owned):
    mount = owned(Local, "tmpfs").path
    file = write(mount / "source/file", b"x")
    for number in range(290):
        os.setxattr(file, f"trusted.{number}", bytes(60_000))
    repo.backup(mount / "source", code=None)
    assert remarks(repo("restore", "latest", mount / "out", "--json", code=3)) == [("inexact", "file")]


def test_stripes_on_other_servers_are_no_success_unless_any_will_do(repo, simfs_up):
    repo.backup(simfs_up("--files", 100, "--sizes", "tiny", "--oss", 4))
    target = simfs_up("--preset", "empty", "--oss", 4)
    assert repo("restore", "latest", target, "--any-servers", "--json").summary["placed_anew"] > 0
    result = repo("restore", "latest", target, "--json", code=3)
    assert {(line["kind"], line["cause"]) for line in result.lines("remark")} == {("inexact", "servers")}


@pytest.mark.parametrize("text", [b"", b"# old new\n", b"# old new\r1001 2001\r", b"1 2\n#N/A,2001\n",
                                  b"#REF!,7\n1,2", b'"#DIV/0!";7\n1;2', b"#NAME?\t7\n1\t2", b"#NV;7\n1;2"])
def test_an_id_map_that_would_lose_its_pairs_is_refused(repo, tmp_path, text):
    repo.backup(write(tmp_path / "source/file").parent)
    repo("restore", "latest", tmp_path / "out", "--map-uid", write(tmp_path / "map", text), code=2)
    assert not (tmp_path / "out").exists()


@needs_root
@pytest.mark.parametrize("pair", ["domain users:8001", '"domain users" 8001', "domain users\t8001 # all of them"])
def test_an_id_map_takes_comments_and_names_with_a_blank(repo, tmp_path, pair):
    os.chown(write(tmp_path / "source/file"), 0, 6001)
    repo.backup(tmp_path / "source")
    groups = write(tmp_path / "group", b"domain users:x:6001:\n")
    repo.prefix = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/group && exec "$@"', groups]
    text = f"#OLD,NEW\n#6001,9\n# TO DO!\n####\n{pair}\n"
    repo("restore", "latest", tmp_path / "out", "--map-gid", write(tmp_path / "map", text.encode()))
    assert (tmp_path / "out/file").stat().st_gid == 8001


def test_an_empty_file_that_is_no_link_any_more_is_kept(repo, tmp_path):
    tree = write(tmp_path / "tree/a", b"").parent
    os.link(tree / "a", tree / "b")
    repo.backup(tree)
    (tree / "b").unlink()
    shutil.copy2(tree / "a", tree / "b")
    assert [line["kind"] for line in repo("restore", "latest", tree, "--json", code=3).lines("remark")] == ["kept"]
    assert not (tree / "a").samefile(tree / "b")


@needs_root
def test_a_default_acl_that_shuts_the_owner_out_costs_no_xattr(repo, tmp_path):
    file = write(tmp_path / "tree/archive/file", b"x")
    os.setxattr(file, "user.sum", b"abc")
    run("setfacl", "--default", "--modify", "u::rx", file.parent)
    repo.prefix = ["setpriv", "--bounding-set", "-dac_override", "--inh-caps", "-dac_override"]
    repo.backup(tmp_path / "tree")
    file.unlink()
    repo("restore", "latest", tmp_path / "tree")
    assert os.getxattr(file, "user.sum") == b"abc"


@needs_root
def test_a_dry_run_says_that_the_snapshot_is_partial(repo, tmp_path):
    write(tmp_path / "tree/open", b"x")
    write(tmp_path / "tree/closed", b"x").chmod(0)
    repo.start("backup", tmp_path / "tree", prefix=["setpriv", "--bounding-set=-dac_override,-dac_read_search"]).wait(3)
    assert "the snapshot is partial" in repo("restore", "latest", tmp_path / "out", "--dry-run").stderr
