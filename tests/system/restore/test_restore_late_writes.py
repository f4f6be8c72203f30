"""A store may carry out a write long after its restore has ended."""

from restore.scenes import ONE, lift_caps, start_until
from trees import write


def test_the_twin_of_a_pointer_is_a_loss_only_while_its_hold_stands(repo, tmp_path):
    repo.backup(write(tmp_path / "home/file", b"data" * 1000).parent, *ONE)
    restore = start_until(repo, "files", "restore", "latest", tmp_path / "out", "--overwrite", "if-changed")
    [pointer] = repo.path.glob("restores/*/*.held")
    twin = repo.path / "twin" / pointer.relative_to(repo.path)
    pointer.unlink()
    assert "is missing" in repo("check", "--json", code=1).stdout
    lift_caps(repo)
    restore.wait()
    assert not twin.exists()
    write(twin)
    repo("check")
