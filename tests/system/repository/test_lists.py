"""The commands on a catalog whose segments lie in lists, as those of billions of files do."""

from programs import simfs

SMALL_TABLES = {"SHEAF_TEST_SEGMENT_BYTES": "2000", "SHEAF_TEST_LIST_LENGTH": "8"}
WIDTH = ("--jobs", 2, "--walkers", 1)


def total(summary, name):
    return sum(stage[name] for stage in summary["stages"])


def test_an_idle_night_asks_for_lists_and_not_for_segments(s3_repo, simfs_up):
    source = simfs_up("--files", 6000, "--sizes", "tiny")
    s3_repo.env.update(SMALL_TABLES)
    full = s3_repo.backup(source, *WIDTH)
    twins = next(stage["writes"] for stage in full["stages"] if stage["name"] == "seal/audit")
    assert full["leads"] >= 1 and twins > 400
    assert total(s3_repo.backup(source, *WIDTH, "--rescan-every", 0), "reads") < twins / 2

    assert len(s3_repo("find", "latest", "--type", "f", "-0").stdout.split("\0")) > 5000
    target = simfs_up("--preset", "empty")
    s3_repo("restore", "latest", target, *WIDTH)
    simfs("diff", source, target)
