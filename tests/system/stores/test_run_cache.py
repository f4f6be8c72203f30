"""What a night reads of its catalog from S3."""

from collections import Counter

from programs import simfs
from stores import test_s3_servers

proxy, saved = test_s3_servers.proxy, test_s3_servers.saved
WIDTH = ("--jobs", 1, "--walkers", 4)


def test_the_walkers_of_a_rescan_share_their_reads(saved, proxy, simfs_up):
    # Without a disk, a catalog of this size lies in memory.
    saved.env.update(SHEAF_TEST_SEGMENT_BYTES="32768", TMPDIR="/nowhere")
    source = simfs_up("--files", 20_000, "--sizes", "tiny")
    base = saved.backup(source, *WIDTH)["snapshot"]
    simfs("churn", source, "--files", 1000, "--seed", 1)
    proxy.requests.clear()
    assert saved.backup(source, "--rescan", *WIDTH)["verdict"] == "complete"
    reads = Counter(path for method, path, _ in proxy.requests if method == "GET" and f"/segments/{base}/" in path)
    assert len(reads) > 20 and reads.total() < 1.5 * len(reads), reads
