"""Small files whose bytes are as before are not stored again."""

import os

from trees import assert_identical, flip, write

SIZES = (2048, 100000, 3 << 20)


def test_chmod_and_equal_copies_store_nothing_but_full_and_damage_do(repo, tmp_path):
    tree = tmp_path / "tree"
    files = [write(tree / str(size), os.urandom(size), 0o600) for size in SIZES]

    def night(*options):
        snapshot = repo.backup(tree, "--jobs", 1, "--walkers", 1, *options)["snapshot"]
        repo("restore", snapshot, tmp_path / snapshot)
        assert_identical(tree, tmp_path / snapshot)
        return list(repo.path.glob(f"packs/{snapshot}/*"))

    night()
    for file in files:
        file.chmod(0o640)
    assert not night()
    for file in files:
        write(tree / "copy", file.read_bytes()).replace(file)
    assert not night()
    flip(files[0])
    assert 2048 < sum(pack.stat().st_size for pack in night()) < 4096

    stored = night("--full")
    assert sum(pack.stat().st_size for pack in stored) > sum(SIZES)
    flip(max(stored, key=lambda pack: pack.stat().st_size))
    repo("check", "--read-data", code=1)
    for file in files:
        write(tree / "copy", file.read_bytes()).replace(file)
    assert night()
