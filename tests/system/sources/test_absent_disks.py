"""What a server or an automounter cannot show tonight has not been deleted."""

import shutil
import time

import pytest

from mounts import needs_root
from odd_sources import FEW, Quirky, fill, listed, saved
from programs import wait_until
from trees import write

pytestmark = needs_root


def test_a_crossed_export_that_shows_a_bare_mount_point_keeps_its_last_version(repo, owned):
    mock = owned(Quirky, "stable-ids")
    source = (mock.folder, "--cross-mounts", "--exclude", "/shown*", "--exclude", "/log*", *FEW)
    fill(mock.shown)
    repo.backup(*source)
    mock.stop()
    mock.shown.rename(mock.folder / "shown-elsewhere")
    mock.shown.mkdir()
    mock.mount()
    for _ in range(2):
        repo.backup(*source, code=None)
        assert saved(repo, "mount/f0", code=None) == b"shown 0" and b"mount" in listed(repo)


def fill_projects(repo, mock):
    """Nine files, of which two are on the server that goes down."""
    for name in ("quiet/odd", "quiet/other", "busy/odd/file", "busy/goes", "busy/other", "spared/other"):
        write(mock.shown / name, name.encode())
    newest = fill(mock.shown / "spared").stat().st_ctime
    wait_until(lambda: time.time() > newest + 0.1, "a tick of the clock")
    assert repo.backup(mock.path, *FEW)["files"] == 9
    return mock.folder / "shown.down"


@pytest.mark.parametrize("quirks", [["stable-ids"], [], ["union", "shrinks"]], ids=["gluster", "unknown", "mergerfs"])
def test_a_server_that_is_down_with_no_error_loses_no_file(repo, owned, quirks):
    mock = owned(Quirky, "outage", *quirks)
    down = write(fill_projects(repo, mock))
    (mock.shown / "busy/goes").unlink()
    for _ in range(2):
        summary = repo.backup(mock.path, *FEW, code=3)
        assert (summary["verdict"], summary["files"]) == ("partial", 9)
        assert {b"quiet", b"busy"} <= listed(repo) and "down?" in repo("skipped", "latest").stdout
        assert {line["state"] for line in repo("projects", "--json", code=3).lines("project")} == {"in_part"}
    repo("forget", "--keep-last", 1)
    assert saved(repo, "busy/odd/file", code=None) == b"busy/odd/file"
    down.unlink()
    assert repo.backup(mock.path, *FEW)["files"] == 8


def test_the_loss_of_a_server_can_be_accepted(repo, owned):
    mock = owned(Quirky, "outage", "stable-ids", "shrinks")
    write(fill_projects(repo, mock))
    repo.backup(mock.path, *FEW, code=3)
    for options in (["--accept-missing"], []):
        assert repo.backup(mock.path, *FEW, *options)["files"] == 7


def test_a_deletion_that_moves_no_time_of_a_union_is_believed(repo, owned):
    mock = owned(Quirky, "union", "shrinks")
    fill_projects(repo, mock)
    (mock.shown / "busy/goes").unlink()
    assert repo.backup(mock.path, *FEW)["files"] == 8


@pytest.mark.parametrize("project", ["ann", "zed"])
def test_another_share_with_the_same_top_is_refused(repo, owned, project):
    mock = owned(Quirky, "stable-ids", "top-is-1")
    fill(mock.shown / "ann")
    repo.backup(mock.path, *FEW)
    for same_share in (True, False):
        mock.stop()
        if not same_share:
            other = fill(mock.folder / "other" / project).parent
            shutil.rmtree(mock.shown)
            other.rename(mock.shown)
        mock.mount()
        if same_share:
            assert repo.backup(mock.path, *FEW)["mode"] == "rescan"
    assert "not the same filesystem" in repo("backup", mock.path, *FEW, code=1).stderr
    assert repo.backup(mock.path, *FEW, "--accept-new-filesystem")["mode"] == "full"


def test_a_pool_that_has_shrunk_is_doubted_though_every_directory_has_changed(repo, owned):
    mock = owned(Quirky, "outage", "stable-ids", "shrinks")
    write(fill_projects(repo, mock))
    for directory in ("quiet", "busy"):
        (mock.shown / directory).touch()
    assert repo.backup(mock.path, *FEW, code=3)["files"] == 9


def test_a_quota_on_the_source_neither_shows_nor_hides_a_lost_server(repo, owned):
    mock = owned(Quirky, "outage", "stable-ids", "shrinks", "quota")
    site, source = mock.shown / "site", (mock.path / "site", *FEW)
    for name in ("odd", "goes", "stays"):
        write(site / name, name.encode())
    repo.backup(*source)
    (site / "goes").rename(site / ".quota")
    assert repo.backup(*source)["files"] == 3
    write(mock.folder / "shown.down")
    site.touch()
    assert repo.backup(*source, code=3)["files"] == 3
