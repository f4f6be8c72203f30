"""The stored size that `backup --dry-run` predicts, against that of the backup."""

import random

import pytest

MIB = 1 << 20


def noise(tree, chance):
    (tree / "noise").write_bytes(chance.randbytes(5 * MIB))


def texts(tree, chance):
    words = [chance.randbytes(4).hex() for _ in range(300)]
    for number in range(1500):
        (tree / f"text{number}").write_text(" ".join(chance.choices(words, k=chance.randrange(1000))))


def names_alone(tree, chance):
    for _ in range(12000):
        (tree / chance.randbytes(20).hex()).touch()


def links_and_holes(tree, chance):
    noise(tree, chance)
    for number in range(3):
        (tree / f"link{number}").hardlink_to(tree / "noise")
    with open(tree / "sparse", "wb") as file:
        file.truncate(100 * MIB)


@pytest.mark.parametrize("fill", [noise, texts, names_alone, links_and_holes])
def test_the_prediction_is_close(repo, tmp_path, fill):
    (tree := tmp_path / "tree").mkdir()
    fill(tree, random.Random(1))
    predicted = repo("backup", tree, "--dry-run", "--json").summary["predicted_bytes_stored"]
    repo.backup(tree)
    stored = sum(path.stat().st_size for folder in ("packs", "segments", "twin")
                 for path in (repo.path / folder).rglob("*") if path.is_file())
    assert predicted == pytest.approx(stored, rel=0.2)


def test_only_a_sample_of_a_large_tree_is_read(repo, simfs_up):
    source = simfs_up("--files", 3000, "--sizes", "real", "--contents", "random")
    summary = repo("backup", source, "--dry-run", "--json").summary
    assert summary["bytes_read"] < summary["bytes"] / 4
    assert summary["predicted_bytes_stored"] == pytest.approx(summary["bytes"], rel=0.15)
